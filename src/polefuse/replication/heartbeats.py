"""Exchanges the summaries from which replicas derive clock, fence, epochs and owner."""

from polefuse.replication.acceptor import Acceptor
from polefuse.replication.disk_losses import DiskLosses
from polefuse.replication.fence import Fence
from polefuse.replication.group import Group, Peer
from polefuse.replication.learner import Learner
from polefuse.replication.limits import LIVE_FRAMES, MAX_FRAME, NEVER_NS
from polefuse.replication.messages import Echo, Heartbeat, Summary
from polefuse.replication.ownership import Ownership
from polefuse.replication.reconfiguration import Reconfigurer


class Heartbeats:
    """Sends this replica's summary to its peers, and applies theirs."""

    def __init__(
        self,
        group: Group,
        fence: Fence,
        learner: Learner,
        acceptor: Acceptor,
        ownership: Ownership,
        reconfigurer: Reconfigurer,
        losses: DiskLosses,
    ) -> None:
        self._group = group
        self._fence = fence
        self._learner = learner
        self._acceptor = acceptor
        self._ownership = ownership
        self._reconfigurer = reconfigurer
        self._losses = losses

    @property
    def is_ready(self) -> bool:
        newest_frame = self._learner.newest_frame
        is_live = abs(self._group.get_current_frame() - newest_frame) < LIVE_FRAMES
        return is_live and newest_frame > self._fence.frame

    def send_heartbeats(self) -> None:
        """Send the summary to all contacts, each with an echo of its latest heartbeat."""
        group, summary = self._group, self._build_summary()
        for node in group.list_contacts():
            echo = None
            if peer := group.peers.get(node):
                held_ns = group.now.monotonic_ns - peer.received_ns
                echo = Echo(peer.summary.incarnation, peer.summary.monotonic_ns, held_ns)
            group.send_message((node,), Heartbeat(summary, echo))

    def receive_heartbeat(self, node: int, message: Heartbeat) -> None:
        """Update the view of the group from node's summary."""
        group, summary, echo = self._group, message.summary, message.echo
        # Safeguard "fresh report": the echo proves that summary is newer than this incarnation.
        is_fresh = echo is not None and echo.incarnation == group.identity.incarnation
        now_ns = group.now.monotonic_ns
        round_trip_ns = echo.compute_round_trip_ns(now_ns) if echo and is_fresh else NEVER_NS
        group.peers[node] = Peer(summary, now_ns, is_fresh, round_trip_ns)
        if not group.epochs.items:
            self._reconfigurer.found_sector()
        elif summary.epoch_checksum != group.epochs.checksum:
            self._reconfigurer.send_epochs(node)
        if group.epochs.items:  # Until then, node may hold another history.
            self._losses.merge_summary(summary)
        if echo is not None and is_fresh:
            group.clock.add_sample(group.now, node, summary, echo)
            # Safeguard "unanimous first decision": without fences it takes three votes, so all
            # three disks hold the founding epoch, and the sector cannot be founded again.
            if summary.known_bounds or self._learner.known.bounds:
                self._fence.add_report(node, summary)
                if summary.is_confirmed and self._is_current_member(node, summary):
                    self._losses.confirm_disk()

    def _is_current_member(self, node: int, summary: Summary) -> bool:
        epochs = self._group.epochs
        return summary.epoch_checksum == epochs.checksum and node in epochs.get_members(MAX_FRAME)

    def _build_summary(self) -> Summary:
        group, now, clock = self._group, self._group.now, self._group.clock
        return Summary(
            incarnation=group.identity.incarnation,
            monotonic_ns=now.monotonic_ns,
            wall_ns=now.wall_ns,
            group_ns=now.monotonic_ns + clock.offset_ns if clock.is_synchronized else None,
            epoch_checksum=group.epochs.checksum,
            target_checksum=self._reconfigurer.target_checksum,
            highest_frame=group.highest_frame,
            fence_frame=self._fence.frame,
            sealed_frame=self._acceptor.get_sealed_frame(),
            known_bounds=self._learner.known.bounds,
            manifest_bounds=self._learner.durable_manifest.stored_bounds,
            expiry_frame=self._learner.expiry_frame,
            health=self._ownership.build_health(group.get_current_frame(), self.is_ready),
            is_confirmed=self._losses.is_confirmed,
            loss_frames=self._losses.loss_frames,
            cpu_share=group.worker_load.cpu_share,
            held_back_ns=clock.get_held_back_ns(now),
            sealed_members=self._acceptor.get_sealed_members(),
            served_bounds=self._learner.service.frames.bounds,
        )
