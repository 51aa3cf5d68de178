"""Copies missing history from peers, throttled, and scrubs the stored history for corruption."""

from polefuse.replication.frame_set import FrameSet
from polefuse.replication.group import Group
from polefuse.replication.history_sources import HistorySources
from polefuse.replication.learner import Learner
from polefuse.replication.limits import (
    COPY_PAUSE_FACTOR,
    COPY_PAUSE_RANGE_NS,
    MAX_FRAME,
    MAX_SCRUB_BYTES,
    MAX_SCRUB_FRAMES,
    NEVER_NS,
    PEER_TIMEOUT_NS,
    SCRUB_PAUSE_PER_FRAME_NS,
)
from polefuse.replication.storage_requests import WriteHistory
from polefuse.replication.values import HistoryEntry


class HistoryCopier:
    """Keeps one batch in flight: it is fetched, written, and followed by a pause."""

    def __init__(self, group: Group, learner: Learner, sources: HistorySources) -> None:
        self.deadline_ns = NEVER_NS
        self._group = group
        self._learner = learner
        self._sources = sources
        self._is_writing = False
        self._batch_count = 0
        self._batch_start_ns = 0
        self._is_source_busy = False

    def resume_copy(self) -> None:
        """Look for missing history, unless a batch is in flight."""
        if self.deadline_ns == NEVER_NS and not self._is_writing:
            self.copy_batch()

    def copy_batch(self) -> None:
        """Request the oldest missing frames. The peers that hold them take turns."""
        self.deadline_ns = NEVER_NS
        missing = self._learner.find_missing_frames()
        if not missing.bounds or self._learner.is_backlogged:
            return
        self._batch_start_ns = self._group.now.monotonic_ns
        offers = []
        for node, summary in self._group.get_current_summaries().items():
            available = missing.subtract(missing.subtract(FrameSet(summary.known_bounds)))
            offers += [(node, start, stop) for start, stop in available.list_ranges()[:1]]
        if offers:
            self._batch_count += 1
            node, start, stop = offers[self._batch_count % len(offers)]
            self._is_source_busy = self._group.peers[node].summary.health.is_busy
            self.deadline_ns = self._group.now.monotonic_ns + PEER_TIMEOUT_NS
            self._sources.fetch_entries(node, start, stop, self._write_batch)
        else:
            self._salvage_batch(missing.list_ranges())

    def _salvage_batch(self, ranges: list[tuple[int, int]]) -> None:
        """Try the local files, which outlive a lost manifest, for frames that no peer offers."""
        group = self._group
        checksums = {summary.epoch_checksum for summary in group.get_current_summaries().values()}
        # Safeguard "epochs before values": both peers must confirm that no epoch is unknown.
        if len(group.get_current_summaries()) >= 2 and checksums == {group.epochs.checksum}:
            self._batch_count += 1
            start, stop = ranges[self._batch_count % len(ranges)]
            self._sources.salvage_entries(start, stop, self._write_batch)

    def complete_write(self) -> None:
        """Schedule the next batch."""
        self._is_writing = False
        now_ns, (shortest_ns, longest_ns) = self._group.now.monotonic_ns, COPY_PAUSE_RANGE_NS
        pause_ns = COPY_PAUSE_FACTOR * (now_ns - self._batch_start_ns)
        if self._is_source_busy:
            pause_ns = longest_ns
        self.deadline_ns = now_ns + min(max(pause_ns, shortest_ns), longest_ns)

    def _write_batch(self, entries: list[HistoryEntry]) -> None:
        if self._is_writing:
            return
        self.deadline_ns = NEVER_NS
        if entries:
            self._is_writing = True
            self._group.effects.storage_requests.append(WriteHistory(entries, is_copy=True))


class Scrubber:
    """Reads the stored history in a cycle. HistorySources marks what is corrupt as missing."""

    def __init__(self, group: Group, learner: Learner, sources: HistorySources) -> None:
        self._group = group
        self._learner = learner
        self._sources = sources
        self._frame: int | None = None
        # A cycle leaves out the frames that are decided during it, which would never run out.
        self._cycle_stop = MAX_FRAME
        self._scrub_ns = group.now.monotonic_ns

    def scrub_batch(self) -> None:
        """Read the next stored frames when that is due."""
        group = self._group
        if group.now.monotonic_ns < self._scrub_ns:
            return
        remaining = FrameSet(self._learner.stored.bounds)
        remaining.remove_range(0, max(self._learner.expiry_frame, self._frame or 0))
        remaining.remove_range(self._cycle_stop, MAX_FRAME)
        if not remaining.bounds:
            self._frame, self._cycle_stop = 0, group.get_current_frame()
            return
        start, stop = remaining.list_ranges()[0]
        if self._frame is None:
            # A random start lets a node that restarts often cover its whole history.
            start += group.identity.incarnation % (stop - start)
            self._cycle_stop = group.get_current_frame()
        self._frame, self._scrub_ns = start + 1, NEVER_NS
        stop = min(stop, start + MAX_SCRUB_FRAMES)
        self._sources.fetch_entries(
            group.node, start, stop, self._advance_cursor, MAX_SCRUB_BYTES, is_deferrable=True
        )

    def _advance_cursor(self, entries: list[HistoryEntry]) -> None:
        self._scrub_ns = self._group.now.monotonic_ns
        if entries:
            self._frame = entries[-1].stop
            self._scrub_ns += len(entries) * SCRUB_PAUSE_PER_FRAME_NS
