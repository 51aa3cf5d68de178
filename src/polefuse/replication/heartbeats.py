"""Exchanges the summaries from which replicas derive clock, fence, epochs and owner."""

from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.acceptor import Acceptor
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.ownership import Ownership
from polefuse.replication.history.retention import Retention
from polefuse.replication.limits import LIVE_FRAMES
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.membership.epoch_log import EpochLog
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.membership.reconfiguration import Reconfigurer
from polefuse.replication.messages import Echo, Heartbeat, Summary
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.disk_losses import DiskLosses
from polefuse.replication.recovery.fence import Fence


class Heartbeats:
    """Sends this replica's summary to its peers, and applies theirs."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        worker_load: WorkerLoad,
        fence: Fence,
        learner: Learner,
        acceptor: Acceptor,
        ownership: Ownership,
        reconfigurer: Reconfigurer,
        losses: DiskLosses,
        epoch_log: EpochLog,
        retention: Retention,
    ) -> None:
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._worker_load = worker_load
        self._fence = fence
        self._learner = learner
        self._acceptor = acceptor
        self._ownership = ownership
        self._reconfigurer = reconfigurer
        self._losses = losses
        self._epoch_log = epoch_log
        self._retention = retention
        self._was_busy = self._lacked_cpu = False  # in the latest summary

    @property
    def is_ready(self) -> bool:
        newest_frame = self._learner.newest_frame
        is_live = abs(self._timeline.get_current_frame() - newest_frame) < LIVE_FRAMES
        return is_live and newest_frame > self._fence.frame

    def send_heartbeats(self) -> None:
        """Send the summary to all contacts, each with an echo of its latest heartbeat."""
        summary = self._build_summary()
        self._was_busy, self._lacked_cpu = summary.health.is_busy, summary.health.lacks_cpu
        for node in self._membership.list_contacts():
            echo = None
            if peer := self._membership.peers.get(node):
                held_ns = self._timeline.now.monotonic_ns - peer.received_ns
                echo = Echo(peer.summary.incarnation, peer.summary.monotonic_ns, held_ns)
            self._outbox.send_message((node,), Heartbeat(summary, echo))

    def announce_load(self) -> None:
        """Tell the peers at once when this worker becomes busy or slow, so that they avoid it."""
        load = self._worker_load
        if load.is_busy > self._was_busy or load.lacks_cpu > self._lacked_cpu:
            self.send_heartbeats()

    def receive_heartbeat(self, node: int, message: Heartbeat) -> None:
        """Update the view of the group from node's summary."""
        summary, echo = message.summary, message.echo
        is_fresh = self._membership.peers[node].is_fresh
        if not self._membership.epochs.items:
            self._reconfigurer.bootstrap_sector()
        elif summary.epoch_checksum != self._membership.epochs.checksum:
            self._reconfigurer.send_epochs(node)
        if self._membership.epochs.items:  # Until then, node may hold another history.
            self._epoch_log.merge_restore(summary.restored_revision)
            was_confirmed = self._losses.is_confirmed
            self._losses.merge_confirmations(summary.losses)
            if was_confirmed and not self._losses.is_confirmed:
                self._fence.discard_reports()  # Another disk votes as this member.
            self._losses.clear_repaired_losses()
            self._epoch_log.merge_stale_frames(summary.stale_bounds)
        if echo is not None and is_fresh:
            self._timeline.clock.add_sample(self._timeline.now, node, summary, echo)
            self._fence.update_witness_frame()
            if step_ns := self._timeline.clock.take_forward_step_ns():
                self._retention.record_clock_step(step_ns)
            # The first decision takes three fenced votes, so all three disks hold the bootstrap
            # epoch, and the sector cannot be bootstrapped again.
            if summary.known_bounds or self._learner.known.bounds:
                if summary.losses.is_confirmed and self._membership.is_current_member(
                    node, summary
                ):
                    self._losses.confirm_disk(node)
                # Until then, no member may be able to tell a returning disk about this one's votes.
                if self._losses.is_confirmed:
                    self._fence.add_report(node, summary)
                confirmed_frame = self._losses.record.find_confirmed_frame(self._membership.node)
                self._fence.cover_lost_frame(confirmed_frame - 1)

    def _build_summary(self) -> Summary:
        now, clock = self._timeline.now, self._timeline.clock
        restored = self._membership.epochs.find_pending_restore(self._learner.known)
        return Summary(
            incarnation=self._membership.identity.incarnation,
            monotonic_ns=now.monotonic_ns,
            wall_ns=now.wall_ns,
            group_ns=now.monotonic_ns + clock.offset_ns if clock.is_synchronized else None,
            epoch_checksum=self._membership.epochs.checksum,
            target_checksum=self._reconfigurer.target_checksum,
            highest_frame=max(self._fence.highest_frame, self._membership.epochs.paused_frame),
            fence_frame=self._fence.frame,
            sealed_frame=self._acceptor.get_sealed_frame(),
            known_bounds=self._learner.known.bounds,
            manifest_bounds=self._learner.durable_manifest.stored_bounds,
            expiry_frame=self._learner.expiry_frame,
            health=self._ownership.build_health(self._timeline.get_current_frame(), self.is_ready),
            losses=self._losses.reported_record,
            are_losses_durable=self._losses.is_durable,
            copy_share=self._worker_load.copy_share,
            held_back_ns=clock.get_held_back_ns(now),
            sealed_members=self._acceptor.get_sealed_members(),
            served_bounds=self._learner.service.frames.bounds,
            lost_bounds=self._learner.lost.bounds,
            target_revision=self._membership.target.revision,
            target_retention_frames=self._membership.target.retention_frames,
            stale_bounds=self._membership.epochs.stale_frames.bounds,
            restored_revision=restored.revision if restored else 0,
            skipped_bounds=self._learner.service.skipped.bounds,
        )
