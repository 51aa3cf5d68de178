"""Tracks the decided frames of one replica, and where their values are."""

from collections.abc import Iterable

from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.history.service_record import ServiceRecord
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import CACHED_FRAMES, MAX_UNSTORED_SPANS
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Decided, DecisionRequest
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.history_files import update_lost_frames
from polefuse.storage.requests import NO_PLAN, ManifestRecord, PlanRecord
from polefuse.storage.values import LOST_OUTCOME, NO_FRAME, HistoryEntry, Span


class Learner:
    """stored holds the frames in the history files and the expired ones; known adds the cache."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        writer: VoteWriter,
    ) -> None:
        self.known = FrameSet()
        self.stored = FrameSet()
        self.damaged = FrameSet()  # decided and once stored, but unreadable
        self.logged = FrameSet()  # decided with the value of this replica's vote, and not stored
        self.lost = FrameSet()  # stored with LOST_OUTCOME, as far as writes and reads have shown
        self.unlisted = FrameSet()  # not stored, but an earlier process wrote their outcomes
        self.cache: dict[int, Span] = {}  # by start: unstored spans and the newest stored ones
        self.newest_frame = NO_FRAME  # learned by this incarnation
        self.newest_plan = NO_PLAN
        self.expiry_frame = 0
        self.service = ServiceRecord()
        self.history_error: str | None = None  # of the latest write to the history files
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._writer = writer
        self._saved_logged_bounds: list[int] = []  # of the latest manifest

    @property
    def is_backlogged(self) -> bool:
        """Whether history writes fail or lag so far that the replica must not take on more."""
        return self.history_error is not None or len(self.cache) >= MAX_UNSTORED_SPANS

    @property
    def write_error(self) -> str | None:
        """Why writes to the vote log or the history fail or stall, if they do."""
        is_stalled = not self._writer.can_vote or self._writer.is_stalled or self.is_backlogged
        return self._writer.error or self.history_error or ("stalled" if is_stalled else None)

    @property
    def durable_manifest(self) -> ManifestRecord:
        return self._writer.durable_manifest

    def load_manifest(self, manifest: ManifestRecord) -> None:
        """Adopt the manifest of the vote log."""
        self.stored = FrameSet(manifest.stored_bounds)
        self.known = FrameSet(manifest.stored_bounds)
        self.logged = FrameSet(manifest.logged_bounds)
        self.lost = FrameSet(manifest.lost_bounds)
        self.expiry_frame = manifest.expiry_frame
        served_bounds = manifest.served_bounds
        self.service = ServiceRecord(
            self.stored.bounds if served_bounds is None else served_bounds, manifest.skipped_bounds
        )
        self._raise_highest_frame()

    def load_spans(self, accepted_spans: list[Span]) -> None:
        """Learn again those of the accepted_spans of the vote log that its manifest lists."""
        for span in accepted_spans:
            if span.start in self.logged and span.start not in self.known:
                self.cache[span.start] = span
                self.known.add_range(span.start, span.stop)

    def build_manifest(self) -> ManifestRecord:
        """Return the record from which load_manifest rebuilds this state."""
        # Damaged frames stay listed, so that they still count as decided after a restart.
        frames = FrameSet(self.stored.bounds)
        for start, stop in self.damaged.list_ranges():
            frames.add_range(start, stop)
        self._saved_logged_bounds = self.logged.bounds.copy()
        return ManifestRecord(
            frames.bounds,
            self.expiry_frame,
            self.service.frames.bounds.copy(),
            self._saved_logged_bounds,
            self.lost.bounds.copy(),
            skipped_bounds=self.service.skipped.bounds.copy(),
        )

    def learn_span(self, span: Span, is_logged: bool = False) -> None:
        """Record a decided span. With is_logged, this replica's newest vote holds its value."""
        if self.known.covers(span.start, span.stop):
            for old in self.list_cached_spans(span.start, span.stop):
                # A round may have declared a value lost whose announcement was still in transit.
                is_lost = LOST_OUTCOME in (old.value.outcome, span.value.outcome)
                if old.value != span.value and not is_lost:
                    fail_invariant(f"frame {max(old.start, span.start)} is decided twice")
        else:
            if span.value.author is not None:
                self.service.frames.add_range(span.start, span.stop)
            if span.value.plan and span.start > self.newest_plan.frame:
                self.newest_plan = PlanRecord(span.start, span.value.plan)
            self.cache[span.start] = span
            self.known.add_range(span.start, span.stop)
            if span.stop > self.newest_frame:
                self.newest_frame = span.stop - 1
            self._fence.observe_frame(span.stop - 1)
        if is_logged:
            self.logged.add_range(span.start, span.stop)
            if self.logged.bounds != self._saved_logged_bounds:
                self._writer.defer_manifest(self.build_manifest())

    def receive_decision_request(self, node: int, message: DecisionRequest) -> None:
        """Send node those of the requested values that are cached."""
        spans = filter(None, map(self.find_cached_span, message.frames))
        self.send_spans((node,), [*{span.start: span for span in spans}.values()])

    def send_spans(self, nodes: Iterable[int], spans: list[Span], is_bulk: bool = False) -> None:
        """Announce the decided spans, if there are any, to nodes."""
        if spans:
            epochs = self._membership.epochs
            decided = Decided(len(epochs.items), epochs.checksum, spans)
            self._outbox.send_message(nodes, decided, is_bulk)

    def list_cached_spans(self, start: int, stop: int) -> list[Span]:
        """Return the cached spans that overlap [start, stop)."""
        if stop == start + 1 and start in self.cache:
            return [self.cache[start]]
        return [span for span in self.cache.values() if span.start < stop and start < span.stop]

    def find_cached_span(self, frame: int) -> Span | None:
        """Return the cached span that includes frame."""
        spans = self.list_cached_spans(frame, frame + 1) if frame in self.known else ()
        return spans[0] if spans else None

    def find_missing_frames(self) -> FrameSet:
        """Return the unknown frames that are retained and no longer live."""
        epochs, stop = self._membership.epochs.items, self._timeline.get_first_live_frame()
        if epochs and (start := self.known.find_absent(epochs[0].first_frame)) < stop:
            return FrameSet((start, stop)).subtract(self.known)
        return FrameSet()

    def find_undecided_frames(self) -> FrameSet:
        """Return the missing frames that no reachable peer knows either."""
        frames = self.find_missing_frames()
        for summary in self._membership.get_current_summaries().values() if frames.bounds else ():
            frames = frames.subtract(FrameSet(summary.known_bounds))
        return frames

    def track_lost_frames(self, entries: list[HistoryEntry]) -> None:
        """Update lost from entries, which were written to or read from the history files."""
        previous = FrameSet(self.lost.bounds)
        update_lost_frames(self.lost, entries)
        self.lost = self.lost.subtract(self.unlisted)  # An outcome takes precedence in the files.
        # A cached loss would hide the outcomes that have replaced it.
        for start, stop in previous.subtract(self.lost).list_ranges():
            for span in self.list_cached_spans(start, stop):
                if span.value.outcome == LOST_OUTCOME and self.stored.covers(span.start, span.stop):
                    del self.cache[span.start]

    def add_stored_ranges(self, ranges: list[tuple[int, int]]) -> None:
        """Record that the history files durably hold each (start, stop) of ranges."""
        for start, stop in ranges:
            self.stored.add_range(start, stop)
        self.logged = self.logged.subtract(self.stored)
        self._adopt_stored_frames()
        self.trim_cache()
        self._writer.defer_manifest(self.build_manifest())

    def discard_damaged_frames(self, start: int, stop: int) -> None:
        """Drop [start, stop), whose stored records are corrupt, so that they are repaired."""
        self.stored.remove_range(start, stop)
        self.lost.remove_range(start, stop)
        self.damaged.add_range(start, stop)
        self._rebuild_known()

    def expire_frames(self, expiry_frame: int) -> None:
        """Count the frames before expiry_frame as stored, so that none is decided again."""
        self.expiry_frame = expiry_frame
        self.stored.add_range(0, expiry_frame)
        self.lost.remove_range(0, expiry_frame)
        self._membership.epochs.stale_frames.remove_range(0, expiry_frame)
        self._adopt_stored_frames()

    def trim_cache(self) -> None:
        """Evict the older stored spans, and unstored ones above MAX_UNSTORED_SPANS."""
        has_evicted_unstored = False
        for span in list(self.cache.values())[:-CACHED_FRAMES]:
            is_stored = self.stored.covers(span.start, span.stop)
            # Evicting an unstored span is safe: the acceptor keeps its votes until it is stored.
            if is_stored or len(self.cache) > MAX_UNSTORED_SPANS:
                del self.cache[span.start]
                has_evicted_unstored |= not is_stored
        if has_evicted_unstored:
            self._rebuild_known()
            # The frames may get other votes again, and the first of those carries this manifest.
            self.logged = self.logged.subtract(self.logged.subtract(self.known))
            self._writer.defer_manifest(self.build_manifest())

    def _adopt_stored_frames(self) -> None:
        if self.unlisted.bounds:
            self.unlisted = self.unlisted.subtract(self.stored)
        for start, stop in self.stored.list_ranges():
            self.known.add_range(start, stop)
            if self.damaged.bounds:
                self.damaged.remove_range(start, stop)
        self._raise_highest_frame()

    def _raise_highest_frame(self) -> None:
        if self.known.bounds:
            self._fence.observe_frame(self.known.bounds[-1] - 1)

    def _rebuild_known(self) -> None:
        self.known = FrameSet(self.stored.bounds)
        for span in self.cache.values():
            self.known.add_range(span.start, span.stop)
