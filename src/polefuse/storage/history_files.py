"""Long-term storage of decided outcomes, in segments that are addressed by frame number.

A segment is a data file of checksummed records in arrival order, and an index file of fixed-size
rows. Entries of more than one frame go to one extra segment, so an outage of any length takes one
record. Nothing is cached, so memory and start-up time do not depend on the stored history.

A record with LOST_OUTCOME applies only to the frames for which no other record has an outcome.
"""

import struct
from collections import defaultdict
from collections.abc import Iterator
from typing import Final

import numpy as np

from polefuse.storage.frame_set import FrameSet
from polefuse.storage.framing import RECORD_HEADER_BYTES
from polefuse.storage.limits import (
    BULK_BATCH_BYTES,
    MAX_FRAME,
    MAX_READ_BYTES,
    MAX_READ_ENTRIES,
    SEGMENT_FRAMES,
)
from polefuse.storage.replica_directory import STAGED_PREFIX, STAGED_SUFFIX, ReplicaDirectory
from polefuse.storage.requests import InstallSegment
from polefuse.storage.values import LOST_OUTCOME, HistoryEntry

_SEGMENT_PREFIX: Final = "history-"
_OUTAGE_SEGMENT: Final = "outages"
_ENTRY_HEADER: Final = struct.Struct("<qq")  # start, stop
_LOSS_RECORD_BYTES: Final = RECORD_HEADER_BYTES + _ENTRY_HEADER.size + len(LOST_OUTCOME)
_INDEX_ROW: Final = np.dtype(
    [("start", "<i8"), ("stop", "<i8"), ("offset", "<u8"), ("size", "<u4")]
)
_Row = tuple[int, int, int, int]
# Rows on either side of a frame's position in a segment that was written in order.
_PROBE_ROW_COUNT: Final = 32
# A read converts the index rows of this many frames at a time, as max_bytes may end it early.
_READ_WINDOW_FRAMES: Final = 64
# Bounds on what a corrupt index row can make a reader request.
_MAX_RECORD_BYTES: Final = 2**24
_MAX_OFFSET: Final = 2**40
# History writes wait for a batch of deletions, and one file can take 55 ms on a busy disk.
_MAX_DELETED_FILE_COUNT: Final = 8


class HistoryFiles:
    """Reads and writes the history of one sector replica. Reads may run during a write."""

    def __init__(self, directory: ReplicaDirectory) -> None:
        self._directory = directory
        self._open_segment = _OUTAGE_SEGMENT
        self._expired_names: list[str] = []  # that delete_segment_batch has yet to delete

    def write_entries(self, entries: list[HistoryEntry], skip_existing: bool = False) -> None:
        """Store entries durably. skip_existing keeps a lost manifest from doubling the files."""
        entries_by_segment = defaultdict(list)
        for entry in entries:
            is_outage = entry.stop - entry.start > 1
            segment = _OUTAGE_SEGMENT if is_outage else _get_segment(entry.start)
            entries_by_segment[segment].append(entry)
        for segment, segment_entries in entries_by_segment.items():
            self._append_to_segment(segment, segment_entries, skip_existing)

    def read_entries(
        self, start: int, stop: int, max_bytes: int = MAX_READ_BYTES
    ) -> list[HistoryEntry]:
        """Return consecutive entries from start, up to stop, max_bytes or a damaged record."""
        entry = self._probe_entry(start) if stop == start + 1 else None
        if entry and entry.outcome != LOST_OUTCOME:
            return [entry]
        entries: list[HistoryEntry] = []
        previous_start = repeated_start = None
        while start != previous_start:
            previous_start = start
            for segment in (_get_segment(start), _OUTAGE_SEGMENT):
                window_stop = min(stop, start + _READ_WINDOW_FRAMES)
                for entry in self._iterate_entries(segment, start, window_stop, max_bytes):
                    if entry.start > start:
                        break
                    entry_stop = min(entry.stop, stop)
                    if entry_stop > start and entry.outcome == LOST_OUTCOME:
                        entry_stop = self._find_loss_stop(start, entry_stop)
                        # A concurrent write may have added the outcome after its segment was read.
                        if entry_stop == start != repeated_start:
                            previous_start, repeated_start = None, start
                    if entry_stop > start:
                        entries.append(HistoryEntry(start, entry_stop, entry.outcome))
                        start = entry_stop
                        max_bytes -= len(entry.outcome)
                        if start >= stop or max_bytes <= 0 or len(entries) == MAX_READ_ENTRIES:
                            return entries
        return entries

    def verify_frames(self, start: int, stop: int) -> tuple[int, int]:
        """Return the end of the intact frames from start, at most stop, and their size in bytes."""
        byte_count = 0
        while start < stop and (entries := self.read_entries(start, stop, BULK_BATCH_BYTES)):
            start = entries[-1].stop
            byte_count += sum([len(entry.outcome) for entry in entries])
        return start, byte_count

    def find_outcomes(self, frames: FrameSet) -> FrameSet:
        """Return those of frames whose index rows name an outcome. Only a read verifies it."""
        found = FrameSet()
        for name in self._directory.list_files(_SEGMENT_PREFIX):
            segment, _, extension = name.partition(".")
            held = find_file_frames(name)
            if extension == "index" and held and frames.overlaps(held.start, held.stop):
                for start, stop, _, size in self._load_rows(segment, held.start, held.stop):
                    if stop == start + 1 and size > _LOSS_RECORD_BYTES:
                        found.add_range(start, stop)
        rows = self._load_rows(_OUTAGE_SEGMENT, 0, MAX_FRAME)
        rows = [row for row in rows if frames.overlaps(*row[:2])]
        for entry in self._read_rows(_OUTAGE_SEGMENT, rows, 0):
            if entry.outcome != LOST_OUTCOME:
                found.add_range(entry.start, entry.stop)
        return found.subtract(found.subtract(frames))

    def has_segment(self, frame: int) -> bool:
        """Return whether the segment of frame has records, which nothing may replace."""
        return self._directory.get_size(f"{_get_segment(frame)}.data") > 0

    def stage_entries(self, copy_id: str, entries: list[HistoryEntry]) -> None:
        """Append entries of one frame each durably to the staged files of copy_id."""
        if entries:
            self._append_to_segment(STAGED_PREFIX + copy_id, entries, False, STAGED_SUFFIX)

    def install_segment(self, request: InstallSegment) -> None:
        """Execute request. Its staged files are gone afterwards, also if it fails."""
        outage_frame_count = sum(entry.stop - entry.start for entry in request.outages)
        segment = _get_segment(request.start)
        try:
            if request.is_present:
                # After a failed fsync, also in an earlier process, the rows are only cached.
                self._select_segment(segment)
                rows = self._load_rows(segment, request.start, request.stop)
                self._append_rows(f"{segment}.index", sorted(set(rows)))
            elif outage_frame_count < request.stop - request.start:
                if self.has_segment(request.start):
                    raise FileExistsError(f"{segment}.data exists")
                # As in an append, a record is durable before its index row.
                for extension in (".data", ".index"):
                    name = f"{STAGED_PREFIX}{request.copy_id}{extension}{STAGED_SUFFIX}"
                    self._directory.rename(name, segment + extension)
            self.write_entries(request.outages, skip_existing=True)
        except OSError:
            self.delete_staged_files(request.copy_id)
            raise

    def delete_staged_files(self, copy_id: str = "") -> None:
        """Delete the staged files of copy_id, or all of them."""
        for name in self._directory.list_files(STAGED_PREFIX + copy_id):
            self._directory.delete(name)

    def find_damage_stop(self, start: int) -> int:
        """Return the first intact frame after start, or the end of the segment of start."""
        stop = start - start % SEGMENT_FRAMES + SEGMENT_FRAMES
        for segment in (_get_segment(start), _OUTAGE_SEGMENT):
            self._directory.verify_file(f"{segment}.data")  # A misplaced file is not damage.
            entries = self._iterate_entries(segment, start, stop)
            stop = next((entry.start for entry in entries if entry.start > start), stop)
        return stop

    def delete_segments(self, expiry_frame: int) -> None:
        """Delete the segments that lie entirely below expiry_frame."""
        for name in self._list_expired_files(expiry_frame):
            self._directory.delete(name)

    def delete_segment_batch(self, expiry_frame: int) -> bool:
        """Do a bounded part of delete_segments, and return whether another call must follow."""
        # A listing visits every file, so the following batches reuse it. A last one confirms it.
        is_continued = bool(self._expired_names)
        names, self._expired_names = self._expired_names, []  # An error discards the listing.
        names = names or self._list_expired_files(expiry_frame)
        for name in names[:_MAX_DELETED_FILE_COUNT]:
            self._directory.delete(name)
        self._expired_names = names[_MAX_DELETED_FILE_COUNT:]
        return is_continued or bool(self._expired_names)

    def _list_expired_files(self, expiry_frame: int) -> list[str]:
        first_retained_segment = _get_segment(expiry_frame)
        names = self._directory.list_files(_SEGMENT_PREFIX)
        return sorted(name for name in names if name < first_retained_segment)

    def _find_loss_stop(self, start: int, stop: int) -> int:
        """Return the first frame of [start, stop) for which a record has an outcome, or stop."""
        segments = [_get_segment(start)]
        if _get_segment(stop - 1) != segments[0]:
            names = self._directory.list_files(_SEGMENT_PREFIX)
            segments = sorted({name.partition(".")[0] for name in names})
        for segment in (*segments, _OUTAGE_SEGMENT):
            frames = find_file_frames(f"{segment}.data")
            if max(start, frames.start) < min(stop, frames.stop):
                entries = self._iterate_entries(segment, start, stop)
                stop = next((item.start for item in entries if item.outcome != LOST_OUTCOME), stop)
        return max(start, stop)

    def _find_stored_rows(
        self, segment: str, entries: list[HistoryEntry]
    ) -> dict[HistoryEntry, _Row]:
        rows = self._load_rows(segment, entries[0].start, entries[-1].stop)
        return {entry: row for row in rows for entry in self._read_rows(segment, [row], 0)}

    def _select_segment(self, segment: str) -> None:
        """Close the files of the segment that was written before segment."""
        if segment != self._open_segment:
            self._directory.close(f"{self._open_segment}.data")
            self._directory.close(f"{self._open_segment}.index")
            self._open_segment = segment

    def _append_to_segment(
        self, segment: str, entries: list[HistoryEntry], skip_existing: bool, suffix: str = ""
    ) -> None:
        self._select_segment(segment)
        data_name, index_name = f"{segment}.data{suffix}", f"{segment}.index{suffix}"
        offset = self._directory.get_size(data_name)
        record_format = self._directory.get_record_format(data_name)
        records, rows = [], []
        stored_rows = self._find_stored_rows(segment, entries) if skip_existing else {}
        for entry in entries:
            if stored_rows and entry in stored_rows:
                # A row is appended after its record is durable, so the record needs no copy. The
                # row does: after a failed fsync, also in an earlier process, it is only cached.
                rows.append(stored_rows[entry])
                continue
            record = record_format.encode_record(
                _ENTRY_HEADER.pack(entry.start, entry.stop) + entry.outcome
            )
            records.append(record)
            rows.append((entry.start, entry.stop, offset, len(record)))
            offset += len(record)
        self._directory.append(data_name, b"".join(records))
        self._directory.sync(data_name)
        self._append_rows(index_name, rows)

    def _append_rows(self, index_name: str, rows: list[_Row]) -> None:
        torn_row_padding = bytes(-self._directory.get_size(index_name) % _INDEX_ROW.itemsize)
        self._directory.append(index_name, torn_row_padding + np.array(rows, _INDEX_ROW).tobytes())
        self._directory.sync(index_name)

    def _probe_entry(self, frame: int) -> HistoryEntry | None:
        """Return frame if its index row is near the expected position, which spares a scan."""
        segment, row_bytes = _get_segment(frame), _INDEX_ROW.itemsize
        offset = max(frame % SEGMENT_FRAMES - _PROBE_ROW_COUNT, 0) * row_bytes
        data = self._directory.read(f"{segment}.index", offset, 2 * _PROBE_ROW_COUNT * row_bytes)
        position = data.find(_ENTRY_HEADER.pack(frame, frame + 1))
        if not 0 <= position <= len(data) - row_bytes:
            return None
        rows = np.frombuffer(data, _INDEX_ROW, 1, position).tolist()
        return next(self._read_rows(segment, rows, 0), None)

    def _load_rows(self, segment: str, start: int, stop: int) -> list[_Row]:
        """Return the index rows of segment that overlap [start, stop), in frame order."""
        name = f"{segment}.index"
        data = self._directory.read(name, 0, self._directory.get_size(name))
        index = np.frombuffer(data, _INDEX_ROW, len(data) // _INDEX_ROW.itemsize)
        return sorted(index[(index["start"] < stop) & (start < index["stop"])].tolist())

    def _iterate_entries(
        self, segment: str, start: int, stop: int, read_ahead_bytes: int = 0
    ) -> Iterator[HistoryEntry]:
        """Yield the intact entries of segment that overlap [start, stop), in frame order."""
        return self._read_rows(segment, self._load_rows(segment, start, stop), read_ahead_bytes)

    def _read_rows(
        self, segment: str, rows: list[_Row], read_ahead_bytes: int
    ) -> Iterator[HistoryEntry]:
        if not rows:
            return
        record_format = self._directory.get_record_format(f"{segment}.data")
        read_ahead_bytes = min(read_ahead_bytes, MAX_READ_BYTES, sum([row[-1] for row in rows]))
        data, data_offset = b"", 0
        for row_start, row_stop, offset, size in rows:
            if not data_offset <= offset <= data_offset + len(data) - size:
                if size > _MAX_RECORD_BYTES or offset > _MAX_OFFSET:
                    continue
                data_offset, byte_count = offset, max(size, read_ahead_bytes)
                data = self._directory.read(f"{segment}.data", offset, byte_count)
            # A row is only a hint; its record is verified.
            payload = record_format.decode_record(data, offset - data_offset)
            if payload is not None and _ENTRY_HEADER.unpack_from(payload) == (row_start, row_stop):
                yield HistoryEntry(row_start, row_stop, bytes(payload[_ENTRY_HEADER.size :]))


def update_lost_frames(lost: FrameSet, entries: list[HistoryEntry]) -> None:
    """Add to lost the frames of entries that have LOST_OUTCOME, and remove the others."""
    for entry in entries:
        if entry.outcome == LOST_OUTCOME:
            lost.add_range(entry.start, entry.stop)
        elif lost.bounds:
            lost.remove_range(entry.start, entry.stop)


def find_file_frames(name: str) -> range:
    """Return the frames that the file name can hold. Only a history file holds any."""
    segment, _, extension = name.partition(".")
    start = segment.removeprefix(_SEGMENT_PREFIX)
    if extension in ("data", "index") and segment == _OUTAGE_SEGMENT:
        return range(MAX_FRAME)
    if extension in ("data", "index") and start != segment and start.isdecimal():
        return range(int(start), int(start) + SEGMENT_FRAMES)
    return range(0)


def _get_segment(frame: int) -> str:
    return f"{_SEGMENT_PREFIX}{frame - frame % SEGMENT_FRAMES:014d}"
