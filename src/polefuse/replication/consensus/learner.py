"""Tracks the decided frames of one replica, and moves them into the history files."""

import math
from collections.abc import Iterable

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, PLAN_HORIZON_FRAMES
from polefuse.replication.clock.group_clock import MAX_STEP_NS
from polefuse.replication.clock.host_clock import HostClock
from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.vote_writer import VoteWriter
from polefuse.replication.history.retention import ServiceRecord
from polefuse.replication.interface import Decision
from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import (
    CACHED_FRAMES,
    CHECKPOINT_SLACK_NS,
    EPOCH_HORIZON_FRAMES,
    EPOCH_LEAD_FRAMES,
    LIVE_FRAMES,
    MAX_UNSAVED_FRAMES,
    MAX_UNSTORED_SPANS,
    MIN_RETENTION_FRAMES,
    NEVER_NS,
    PEER_CONTACT_TIMEOUT_NS,
    RECOVERY_FLUSH_INTERVAL_NS,
    UNLOGGED_FLUSH_INTERVAL_NS,
)
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import Decided, DecisionRequest, Summary
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.fence import Fence
from polefuse.replication.recovery.rollbacks import RollbackRecord
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.history_files import update_lost_frames
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.requests import (
    DeleteHistory,
    EpochsRecord,
    ManifestRecord,
    WriteHistory,
)
from polefuse.storage.values import (
    LOST_OUTCOME,
    NO_FRAME,
    Configuration,
    Epoch,
    HistoryEntry,
    Span,
    Value,
)


class Learner:
    """stored holds the frames in the history files and the expired ones; known adds the cache."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        writer: VoteWriter,
        host_clock: HostClock,
    ) -> None:
        self.known = FrameSet()
        self.stored = FrameSet()
        self.damaged = FrameSet()  # decided and once stored, but unreadable
        self.logged = FrameSet()  # decided with the value of this replica's vote, and not stored
        self.cache: dict[int, Span] = {}  # by start: unstored spans and the newest stored ones
        self.newest_frame = NO_FRAME  # learned by this incarnation
        self.lost = FrameSet()  # stored with LOST_OUTCOME, as far as writes and reads have shown
        self.expiry_frame = 0
        self.joined_ns = -NEVER_NS  # when a replica with an empty disk learned its first epoch
        self.service = ServiceRecord()
        self.rollbacks = RollbackRecord()
        self.error: str | None = None
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._writer = writer
        self._host_clock = host_clock
        self._boot_clock = "", 0  # ManifestRecord.boot_clock, if it is of this boot
        self.stream_frame = NO_FRAME
        # Since this frame, the stream has no gap and no value whose author lacked an epoch.
        self.verified_frame = NO_FRAME
        self._saved_logged_bounds: list[int] = []  # of the latest manifest
        self._is_flushing = False
        self._flushed_ns: int | None = None  # None if the next flush is due at once
        self._deleted_segment = 0
        self._host_expiry_frames: dict[int, int] = {}  # by history ID
        self.restored_stop_frame = 0  # of the service record of the vote log
        # The service record includes a confirmed peer's, as it was after this monotonic time.
        self._reported_ns = -NEVER_NS
        self._loaded_ns = -NEVER_NS  # the monotonic time of restore_manifest

    @property
    def is_backlogged(self) -> bool:
        """Whether history writes fail or lag so far that the replica must not take on more."""
        return self.error is not None or len(self.cache) >= MAX_UNSTORED_SPANS

    @property
    def write_error(self) -> str | None:
        """Why writes to the vote log or the history fail or stall, if they do."""
        is_stalled = not self._writer.can_vote or self._writer.is_stalled or self.is_backlogged
        return self._writer.error or self.error or ("stalled" if is_stalled else None)

    @property
    def durable_manifest(self) -> ManifestRecord:
        return self._writer.durable_manifest

    @property
    def host_expiry_frame(self) -> int:
        """The highest expiry of this history in the HostRecord of this replica or of a peer."""
        return self._host_expiry_frames.get(self._membership.epochs.history_id, 0)

    @property
    def is_peer_report_pending(self) -> bool:
        """Whether a peer may yet report a retention period that was set during the downtime."""
        if self._timeline.now.monotonic_ns >= self._loaded_ns + PEER_CONTACT_TIMEOUT_NS:
            return False
        summaries = self._membership.list_reachable_summaries()
        return not any(summary.losses.is_confirmed for summary in summaries)

    def restore_epochs(self, record: EpochsRecord) -> None:
        """Adopt record, which lists all epochs. A merge would restore a dropped founding epoch."""
        self.discard_founding_epoch()
        self._membership.epochs.merge_epochs(record.epochs)
        self._membership.epochs.paused_frame = record.paused_frame
        self._membership.epochs.restored_target = record.restored_target
        self.merge_stale_frames(record.stale_bounds)

    def record_restore(self, target: Configuration) -> None:
        """Note that a restore resumes service with target. It is durable before any later vote."""
        if (epochs := self._membership.epochs).restored_target != target:
            epochs.restored_target = target
            self._writer.write_record(epochs.build_record(self.known))

    def merge_restore(self, revision: int) -> None:
        """Adopt a peer's pending restore with revision, once the target is at least as new.

        A target that follows the restore's own epoch is an ordinary change.
        """
        target, epochs = self._membership.target, self._membership.epochs
        restored = epochs.restored_target
        if not (restored.revision if restored else 0) < revision <= target.revision:
            return
        revisions = [epoch.configuration.revision for epoch in epochs.items]
        if revisions and not any(revision <= item < target.revision for item in revisions):
            self.record_restore(target)

    def merge_stale_frames(self, bounds: list[int]) -> None:
        """Add the unexpired frames of bounds to EpochList.stale_frames."""
        for start, stop in FrameSet(bounds).list_ranges():
            self._membership.epochs.stale_frames.add_range(max(start, self.expiry_frame), stop)

    def discard_founding_epoch(self) -> None:
        """Forget the epochs, so that those of another founding can replace them."""
        self._membership.epochs.clear_epochs()

    def restore_manifest(self, manifest: ManifestRecord) -> None:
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
        self.restored_stop_frame = self.service.stop_frame
        self._loaded_ns = self._timeline.now.monotonic_ns
        self.rollbacks.restore_manifest(manifest, self.service.stop_frame)
        boot_id, offset_ns = manifest.boot_clock
        boot_frame = self._timeline.get_frame_at(self._timeline.now.monotonic_ns + offset_ns)
        # A time namespace restarts the monotonic clock under the same boot ID.
        if boot_id == self._host_clock.boot_id and self._follows_loaded_frames(boot_frame):
            self._boot_clock = manifest.boot_clock
        self._raise_highest_frame()

    def restore_expiry(self, history_id: int, expiry_frame: int) -> None:
        """Adopt the expiry that a HostRecord holds for history_id, which the disks may predate."""
        if expiry_frame <= self._timeline.get_current_frame():
            frames = self._host_expiry_frames
            frames[history_id] = max(frames.get(history_id, 0), expiry_frame)

    def restore_spans(self, accepted_spans: list[Span]) -> None:
        """Learn again those of the accepted_spans of the vote log that its manifest lists."""
        for span in accepted_spans:
            if span.start in self.logged and span.start not in self.known:
                self.cache[span.start] = span
                self.known.add_range(span.start, span.stop)

    def save_logged_frames(self) -> None:
        """Write logged if no vote carries it.

        After a power failure of all members, any two can then read the frames that it lists.
        """
        self._writer.flush_manifest()

    def build_manifest(self) -> ManifestRecord:
        """Return the record from which restore_manifest rebuilds this state."""
        # Damaged frames stay listed, so that they still count as decided after a restart.
        frames = FrameSet(self.stored.bounds)
        for start, stop in self.damaged.list_ranges():
            frames.add_range(start, stop)
        served_bounds = self.service.frames.bounds.copy()
        self._saved_logged_bounds = logged_bounds = self.logged.bounds.copy()
        if self._host_clock.boot_id and self._timeline.clock.is_confirmed:
            self._boot_clock = self._host_clock.boot_id, self._timeline.clock.offset_ns
        return ManifestRecord(
            frames.bounds,
            self.expiry_frame,
            served_bounds,
            logged_bounds,
            self.lost.bounds.copy(),
            self.rollbacks.peer_frames,
            self.rollbacks.stop_frames,
            self.rollbacks.restart_gaps.bounds.copy(),
            self._boot_clock,
            self.service.skipped.bounds.copy(),
        )

    def learn_epochs(self, epochs: Iterable[Epoch]) -> None:
        """Adopt decided epochs. They reach the vote log before any vote that depends on them.

        An epoch may have started while this replica still served the previous one. It then casts no
        live vote up to paused_frame, so that the grants and centres of the two never overlap.
        """
        known, frame = self._membership.epochs, self._fence.highest_frame
        if not known.items:
            self.joined_ns = self._timeline.now.monotonic_ns
        frames = frame - PLAN_HORIZON_FRAMES, frame  # They plan frame and the last granted one.
        revisions, previous = [*map(known.get_plan_revision, frames)], known.items
        if known.merge_epochs(epochs):
            known.mark_missed_epochs(previous, max(self.known.bounds, default=0))
            if all(revisions) and revisions != [*map(known.get_plan_revision, frames)]:
                known.paused_frame = frame + EPOCH_HORIZON_FRAMES
            self._writer.write_record(known.build_record(self.known))

    def learn_span(self, span: Span) -> None:
        """Record a decided span."""
        if self.known.covers(span.start, span.stop):
            for old in self.list_cached_spans(span.start, span.stop):
                if old.value != span.value:
                    fail_invariant(f"frame {max(old.start, span.start)} is decided twice")
            return
        if span.value.author is not None:
            self.service.frames.add_range(span.start, span.stop)
        if (epoch := span.value.next_epoch) is not None:
            if epoch.first_frame < span.start + EPOCH_LEAD_FRAMES:
                fail_invariant(f"no seal of frame {span.start} covers frame {epoch.first_frame}")
            self.learn_epochs([epoch])
        epochs = self._membership.epochs
        assumed = epochs.find_assumed_epoch(span)
        if assumed and assumed is not epochs.get_epoch(span.start):
            previous = [item for item in epochs.items if item.first_frame <= assumed.first_frame]
            epochs.mark_missed_epochs(previous, span.stop)
        self.cache[span.start] = span
        self.known.add_range(span.start, span.stop)
        if span.stop > self.newest_frame:
            self.newest_frame = span.stop - 1
        self._fence.observe_frame(span.stop - 1)

    def advance_stream(self) -> list[Decision]:
        """Return the next decisions in frame order. A missing frame blocks only while live."""
        if self.logged.bounds != self._saved_logged_bounds:
            self._writer.defer_manifest(self.build_manifest())  # The next vote records them.
        if self.stream_frame == NO_FRAME:
            if self.newest_frame < self._timeline.get_first_live_frame():
                return []
            self.stream_frame = self.verified_frame = self.newest_frame
        decisions = []
        while (frame := self.stream_frame) <= self.newest_frame:
            span = self.cache.get(frame)
            if span is not None:
                decisions.append(self._build_decision(frame, span.value))
                self.stream_frame += 1
            elif frame < (first_live_frame := self._timeline.get_first_live_frame()):
                later_starts = (start for start in self.cache if start > frame)
                self.stream_frame = min([first_live_frame, *later_starts])
            elif self.is_left_to_copy(frame):
                self.stream_frame += 1
            else:
                break
            if span is None:
                self.verified_frame = max(self.verified_frame, self.stream_frame)
        return decisions

    def is_left_to_copy(self, frame: int) -> bool:
        """Return whether the unknown frame extends a gap, and a peer has already streamed it.

        A returning replica would otherwise fetch every live frame from both peers at once.
        """
        if frame >= self.stream_frame and frame - 1 in self.cache:
            return False
        summaries = self._membership.get_current_summaries().values()
        return any(frame in FrameSet(summary.known_bounds) for summary in summaries)

    def request_missed_decisions(self) -> None:
        """Ask the peers for the frames that block the stream.

        Their proposer may never have learned them, and then only its voters can announce them.
        """
        if NO_FRAME < (start := self.stream_frame) < (stop := self.newest_frame):
            frames = range(max(start, stop - LIVE_FRAMES), stop)
            request = DecisionRequest([frame for frame in frames if frame not in self.cache])
            self._outbox.send_message(self._membership.list_reachable_peers(), request)

    def receive_decision_request(self, node: int, message: DecisionRequest) -> None:
        """Send node those of the requested values that are cached."""
        self.send_spans((node,), [self.cache[key] for key in message.frames if key in self.cache])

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

    def flush_history(self) -> None:
        """Write the unstored spans when a flush is due."""
        if len(self.cache) > MAX_UNSTORED_SPANS:
            self._trim_cache()
        if self._is_flushing or self._has_flushed_within(RECOVERY_FLUSH_INTERVAL_NS):
            return
        unstored = self.known.subtract(self.stored)
        is_checkpoint_near = (
            self._timeline.now.monotonic_ns >= self._writer.checkpoint_ns - CHECKPOINT_SLACK_NS
        )
        # Frames on which this replica has not voted are only in its memory.
        is_unlogged_due = bool(
            not self._has_flushed_within(UNLOGGED_FLUSH_INTERVAL_NS)
            and unstored.subtract(self.logged).bounds
        )
        if not (is_checkpoint_near or is_unlogged_due or self._is_recovering(unstored)):
            return
        entries = [
            HistoryEntry(span.start, span.stop, span.value.outcome)
            for span in self.cache.values()
            if unstored.overlaps(span.start, span.stop)
        ]
        if not entries:
            self.error = None
            self._trim_cache()
            return
        self._is_flushing = True
        # One entry is enough to probe a failing disk.
        request = WriteHistory(entries[:1] if self.error else entries, is_deferrable=True)
        self._outbox.effects.storage_requests.append(request)

    def complete_write(self, request: WriteHistory, error: str | None) -> None:
        """Mark the entries of request as stored."""
        if not request.is_copy:
            has_recovered = self.error is not None and error is None
            self._is_flushing = False
            self._flushed_ns = None if has_recovered else self._timeline.now.monotonic_ns
        self.error = error
        if error is None:
            self.track_lost_frames(request.entries)
            self.add_stored_ranges([(entry.start, entry.stop) for entry in request.entries])

    def track_lost_frames(self, entries: list[HistoryEntry]) -> None:
        """Update lost from entries, which were written to or read from the history files."""
        previous = FrameSet(self.lost.bounds)
        update_lost_frames(self.lost, entries)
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
        self._trim_cache()
        self._writer.defer_manifest(self.build_manifest())

    def discard_damaged_frames(self, start: int, stop: int) -> None:
        """Drop [start, stop), whose stored records are corrupt, so that they are repaired."""
        self.stored.remove_range(start, stop)
        self.lost.remove_range(start, stop)
        self.damaged.add_range(start, stop)
        self._rebuild_known()

    def record_clock_step(self, step_ns: int) -> bool:
        """Exempt from retention the frames that step_ns has skipped; return whether any is new."""
        stop = self._timeline.get_current_frame() + 1
        # A step above MAX_STEP_NS follows a suspension, during which the peers may have served.
        start = stop - math.ceil(min(step_ns, MAX_STEP_NS) / FRAME_PERIOD_NS)
        is_new = not self.service.skipped.covers(start, stop)
        self.service.skipped.add_range(start, stop)
        return is_new

    def advance_expiry(self) -> None:
        """Expire the frames that a full retention period of served frames follows."""
        expiry_frame = max(self.expiry_frame, self._membership.epochs.expiry_frame)
        for node, summary in self._membership.get_current_summaries().items():
            expiry_frame = max(expiry_frame, summary.expiry_frame)
            self.service.merge_bounds(summary.served_bounds, summary.skipped_bounds)
            if summary.losses.is_confirmed:
                self._reported_ns = max(self._reported_ns, self._membership.peers[node].alive_ns)
        expiry_frame = self._apply_host_expiry(expiry_frame)
        # Full disks cannot decide an epoch, so a lower retention applies without one.
        if retention_frames := self._find_retention(self._membership.is_target_shared):
            service, frame = self.service, self._timeline.get_current_frame()
            expiry_frame = service.advance_expiry(expiry_frame, retention_frames, self.known, frame)
        self.expiry_frame = expiry_frame
        self.stored.add_range(0, expiry_frame)
        self.lost.remove_range(0, expiry_frame)
        self._membership.epochs.stale_frames.remove_range(0, expiry_frame)
        self._adopt_stored_frames()

    def may_have_expired(self, frame: int) -> bool:
        """Return whether frame has expired, or another member may have said so."""
        summaries = self._membership.list_reachable_summaries()
        peer_expiry_frames = [item.expiry_frame for item in summaries if frame < item.expiry_frame]
        if peer_expiry_frames or frame < self.host_expiry_frame or not self._has_group_time():
            self.advance_expiry()
        if (current_frame := self.find_latest_frame()) is None:
            return True
        # advance_expiry ignores a peer with other epochs. A future expiry stems from wrong clocks.
        if any(expiry_frame <= current_frame for expiry_frame in peer_expiry_frames):
            return True
        # After a backward step, the clock precedes frames that already count towards retention.
        served_stops = [max(item.served_bounds, default=0) for item in summaries]
        newest_frame = max(current_frame + 1, self.service.stop_frame, *served_stops) - 1
        retention_frames = self._find_read_retention(summaries)
        if retention_frames and frame < newest_frame - retention_frames:
            self.advance_expiry()
            ranges = self._list_unreported_ranges(current_frame) + self._list_unshared_skips()
            if frame < self.service.compute_expiry(retention_frames, *ranges):
                return True
        return frame < max(self.expiry_frame, self.host_expiry_frame)

    def find_latest_frame(self) -> int | None:
        """Return the newest frame that the peers can have served; None if nothing limits it.

        The local wall clock alone does not, because it may be behind by any part of the downtime.
        """
        timeline = self._timeline
        if self._has_group_time():
            return timeline.get_current_frame()
        boot_id, offset_ns = self._boot_clock
        boot_ns = timeline.now.monotonic_ns + offset_ns if boot_id else None
        times_ns = boot_ns, self._host_clock.read_latest_unix_ns()
        frames = [timeline.get_frame_at(time_ns) for time_ns in times_ns if time_ns is not None]
        if not any(map(self._follows_loaded_frames, frames)):
            return None
        # The monotonic clock omits a suspension, which the wall clock includes.
        return max(*frames, timeline.get_frame_at(timeline.now.wall_ns))

    def _has_group_time(self) -> bool:
        """Return whether a confirmed peer has reported, or the group clock is confirmed."""
        return self._reported_ns > -NEVER_NS or self._timeline.clock.is_confirmed

    def _follows_loaded_frames(self, frame: int) -> bool:
        """Return whether a clock at frame can be the one by which the vote log was written."""
        return frame + LIVE_FRAMES >= self.restored_stop_frame

    def _list_unshared_skips(self) -> list[tuple[int, int]]:
        """Return the skipped ranges that a reachable peer may still count as served."""
        ranges = []
        for summary in self._membership.get_current_summaries().values():
            ranges += self.service.skipped.subtract(FrameSet(summary.skipped_bounds)).list_ranges()
        return ranges

    def _list_unreported_ranges(self, current_frame: int) -> list[tuple[int, int]]:
        """Return the frame ranges that the peers may have served without this replica's knowledge.

        Each frame is served by two members, so one of any two knows of it. A peer's summary thus
        completes the record up to the time of its production, which may long precede its arrival.
        """
        timeline, start = self._timeline, self.restored_stop_frame
        stop_frame = self.service.stop_frame
        undue_frame_count = DEADLINE_NS // FRAME_PERIOD_NS
        if self._reported_ns > -NEVER_NS:
            reported_frame = timeline.get_frame_at(self._reported_ns + timeline.clock.offset_ns)
            start = reported_frame - undue_frame_count
        due_stop = max(stop_frame, current_frame - undue_frame_count)
        has_gap = self.service.frames.find_absent(start) < due_stop
        if stop_frame > current_frame - (LIVE_FRAMES - 1) and not has_gap:
            return []
        unsaved_stop = min(current_frame, stop_frame + MAX_UNSAVED_FRAMES)
        # Those peers may not know of the skipped frames either.
        skipped_ranges = self.service.skipped.list_ranges()
        return [(stop_frame, unsaved_stop), (start, current_frame + 1), *skipped_ranges]

    def delete_expired_history(self) -> None:
        """Delete the segments below the watermark that is already in the vote log."""
        durable_expiry_frame = self.durable_manifest.expiry_frame
        if durable_expiry_frame > self.expiry_frame:
            fail_invariant(f"the expiry fell from {durable_expiry_frame} to {self.expiry_frame}")
        if durable_expiry_frame // SEGMENT_FRAMES > self._deleted_segment:
            self._deleted_segment = durable_expiry_frame // SEGMENT_FRAMES
            self._outbox.effects.storage_requests.append(DeleteHistory(durable_expiry_frame))

    def _apply_host_expiry(self, expiry_frame: int) -> int:
        """Return expiry_frame, raised over the known frames that precede host_expiry_frame.

        An unknown frame may decide an epoch, so it must not count as known by expiring.
        """
        if self.host_expiry_frame <= expiry_frame or not self._timeline.clock.is_synchronized:
            return expiry_frame
        if self.host_expiry_frame > self._timeline.get_current_frame():
            self._host_expiry_frames.clear()  # It stems from a run with clocks ahead.
        first_frame = max(expiry_frame, self._membership.epochs.items[0].first_frame)
        return max(expiry_frame, min(self.host_expiry_frame, self.known.find_absent(first_frame)))

    def _find_retention(self, trusts_target: bool) -> int | None:
        """Return the retention period in frames; None before the first served frame."""
        if (epoch := self._membership.epochs.get_epoch(self.service.stop_frame - 1)) is None:
            return None
        target, applied = self._membership.target, epoch.configuration
        if trusts_target and target.revision > applied.revision:
            applied = target
        # A restore, a blocked change or a late site file must not expire what a later one keeps.
        summaries = (peer.summary for peer in self._membership.peers.values())
        periods = [(item.target_revision, item.target_retention_frames) for item in summaries]
        periods.append((target.revision, target.retention_frames))
        later = [frame_count for revision, frame_count in periods if revision > applied.revision]
        return max(applied.retention_frames, MIN_RETENTION_FRAMES, *later)

    def _find_read_retention(self, summaries: list[Summary]) -> int | None:
        """Return the retention period in frames, or the shorter one of a peer's later site file."""
        if (retention_frames := self._find_retention(trusts_target=True)) is None:
            return None
        applied = self._membership.epochs.items[-1].configuration
        lowest_revision = max(self._membership.target.revision + 1, applied.revision)
        later = [
            max(item.target_retention_frames, MIN_RETENTION_FRAMES)
            for item in summaries
            if item.target_revision >= lowest_revision
        ]
        return min([retention_frames, *later])

    def _is_recovering(self, unstored: FrameSet) -> bool:
        """Return whether a disk error, a restart, an outage or a new epoch affects unstored."""
        first_frames = [epoch.first_frame for epoch in self._membership.epochs.items[-1:]]
        return bool(
            self.error
            or self._writer.is_stalled
            or unstored.overlaps(0, max([self._fence.frame, *first_frames]) + LIVE_FRAMES)
            or unstored.subtract(self.service.frames).bounds
        )

    def _has_flushed_within(self, interval_ns: int) -> bool:
        now_ns = self._timeline.now.monotonic_ns
        return self._flushed_ns is not None and now_ns < self._flushed_ns + interval_ns

    def _build_decision(self, frame: int, value: Value) -> Decision:
        # An author that missed an epoch planned with the old budget.
        epochs = self._membership.epochs
        is_current = value.plan_revision == epochs.get_plan_revision(frame)
        is_current &= value.revision in (0, epochs.get_revision(frame))
        if not is_current and value.author is not None:
            self.verified_frame = frame + EPOCH_HORIZON_FRAMES
        plan = value.plan if is_current else b""
        return Decision(frame, value.outcome, plan, value.next_owner, value.author)

    def _adopt_stored_frames(self) -> None:
        for start, stop in self.stored.list_ranges():
            self.known.add_range(start, stop)
            if self.damaged.bounds:
                self.damaged.remove_range(start, stop)
        self._raise_highest_frame()

    def _raise_highest_frame(self) -> None:
        if self.known.bounds:
            self._fence.observe_frame(self.known.bounds[-1] - 1)

    def _trim_cache(self) -> None:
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

    def _rebuild_known(self) -> None:
        self.known = FrameSet(self.stored.bounds)
        for span in self.cache.values():
            self.known.add_range(span.start, span.stop)
