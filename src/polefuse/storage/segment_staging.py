"""Copies a segment into staged files. It blocks, so a node runs it in a history process."""

from collections.abc import Callable, Sequence

from polefuse.storage.history_files import HistoryFiles
from polefuse.storage.limits import BULK_BATCH_BYTES, SEGMENT_FRAMES
from polefuse.storage.requests import FetchSegment, StorageCompletion
from polefuse.storage.values import HistoryEntry

# Given a node and a frame, returns that node's consecutive entries from there, or raises OSError.
FetchBatch = Callable[[int, int], list[HistoryEntry]]


def read_batch(
    files: HistoryFiles, start: int, stop: int, max_bytes: int = BULK_BATCH_BYTES
) -> list[HistoryEntry]:
    """Return consecutive entries of the segment of start. An outage may outlast it, up to stop."""
    segment_stop = start - start % SEGMENT_FRAMES + SEGMENT_FRAMES
    entries = files.read_entries(start, min(stop, segment_stop), max_bytes)
    if entries and entries[-1].stop == segment_stop:
        entries[-1:] = files.read_entries(entries[-1].start, stop, max_bytes=0)
    return entries


def stage_segment(
    files: HistoryFiles,
    request: FetchSegment,
    fetch_batch: FetchBatch,
    throttle_read: Callable[[int], None] = lambda _: None,
) -> StorageCompletion:
    """Execute request. Where one source fails or has a corrupt record, the next one continues.

    A segment that files already has is only verified. throttle_read gets the bytes of each batch.
    """
    if request.is_first:
        files.delete_staged_files()
    if files.has_segment(request.start):
        return _verify_segment(files, request, throttle_read)
    frame, segment_stop = request.start, request.start + SEGMENT_FRAMES
    outages: list[HistoryEntry] = []
    nodes, errors = list(request.nodes), list[str]()
    try:
        while frame < segment_stop and len(errors) < len(nodes):
            try:
                entries = fetch_batch(nodes[0], frame)
                _check_batch(entries, frame, request)
            except OSError as error:
                errors.append(f"node {nodes[0]}: {error}")
                nodes.append(nodes.pop(0))
                continue
            files.stage_entries(request.copy_id, [e for e in entries if e.stop == e.start + 1])
            outages += [entry for entry in entries if entry.stop > entry.start + 1]
            frame, errors = entries[-1].stop, []
    except OSError:
        files.delete_staged_files(request.copy_id)
        raise
    if frame == request.start:
        return StorageCompletion(request, "; ".join(errors))
    return StorageCompletion(request, entries=outages, intact_stop=frame)


def _verify_segment(
    files: HistoryFiles, request: FetchSegment, throttle_read: Callable[[int], None]
) -> StorageCompletion:
    frame, outages = request.start, list[HistoryEntry]()
    while frame < request.start + SEGMENT_FRAMES:
        if not (entries := read_batch(files, frame, request.stop)):
            break
        outages += [entry for entry in entries if entry.stop > entry.start + 1]
        frame = entries[-1].stop
        throttle_read(sum(len(entry.outcome) for entry in entries))
    if frame == request.start:
        raise FileExistsError(f"the segment of frame {frame} exists, and lacks that frame")
    return StorageCompletion(request, entries=outages, intact_stop=frame, is_present=True)


def _check_batch(entries: Sequence[HistoryEntry], frame: int, request: FetchSegment) -> None:
    if not entries:
        raise OSError(f"frame {frame} is absent or corrupt")
    for entry in entries:
        is_in_range = entry.start < request.start + SEGMENT_FRAMES and entry.stop <= request.stop
        if not (frame == entry.start < entry.stop and is_in_range):
            raise OSError(f"expected frame {frame}, got frames {entry.start} to {entry.stop}")
        frame = entry.stop
