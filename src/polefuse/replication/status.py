"""Describes a replica's state to operators."""

from datetime import UTC, datetime

from polefuse.constants import FRAMES_PER_SECOND, SECOND_NS
from polefuse.replication.disk_losses import DiskLosses
from polefuse.replication.group import Group
from polefuse.replication.group_clock import MAX_STEP_NS
from polefuse.replication.history_sources import HistorySources
from polefuse.replication.interface import PeerStatus, ReplicaStatus
from polefuse.replication.learner import Learner
from polefuse.replication.limits import LIVE_FRAMES, MAX_FRAME
from polefuse.replication.ownership import Ownership
from polefuse.replication.reconfiguration import is_retired
from polefuse.replication.vote_writer import VoteWriter


def build_status(
    group: Group,
    learner: Learner,
    writer: VoteWriter,
    ownership: Ownership,
    sources: HistorySources,
    losses: DiskLosses,
    is_ready: bool,
) -> ReplicaStatus:
    """Return the status at group.now."""
    epoch = group.epochs.get_epoch(group.get_current_frame())
    revision = epoch.configuration.revision if epoch else 0
    first_frames = [item.first_frame for item in group.epochs.items[:1]]
    is_stalled = writer.is_stalled or learner.is_backlogged
    wait_reason = None if is_ready else _describe_wait(group, losses)
    unready_reason = _describe_clock_fault(group) or wait_reason
    disk_error = writer.error or learner.error or sources.misplaced_file_error
    return ReplicaStatus(
        is_ready=unready_reason is None,
        unready_reason=unready_reason,
        is_retired=is_retired(group),
        owner_node=ownership.owner_node,
        members=epoch.configuration.members if epoch else (),
        revision=revision,
        is_reconfiguring=revision < group.target.revision,
        newest_decided_frame=learner.newest_frame if learner.newest_frame >= 0 else None,
        first_retained_frame=max([learner.expiry_frame, *first_frames]),
        missing_frame_count=learner.find_missing_frames().count_frames(),
        clock_offset_ns=group.now.wall_ns - group.now.monotonic_ns - group.clock.offset_ns,
        peers=tuple(
            PeerStatus(node, group.is_reachable(node), group.clock.get_peer_offset_ns(node))
            for node in group.list_contacts()
        ),
        disk_error=disk_error or ("stalled" if is_stalled else None),
        takeover_count=ownership.takeover_count,
        corrupt_record_count=sources.corrupt_record_count,
        history_id=f"{group.epochs.history_id:016x}" if group.epochs.items else None,
        uncertain_frame_count=losses.count_uncertain_frames(learner.find_undecided_frames()),
    )


def _describe_clock_fault(group: Group) -> str | None:
    if step_ns := group.clock.compute_refused_step_ns(group.now):
        remedy = "correct them; if they are right, the service follows them shortly"
        if abs(step_ns) > MAX_STEP_NS:
            remedy = "correct them; if they are right, stop all nodes, then start them again"
        return (
            f"most clocks are {step_ns / SECOND_NS:+.1f} s from the time by which frames are "
            f"served: {remedy}"
        )
    lead_frame_count = group.highest_frame - group.get_current_frame()
    if group.clock.is_synchronized and lead_frame_count >= LIVE_FRAMES:
        newest_time = datetime.fromtimestamp(group.highest_frame // FRAMES_PER_SECOND, UTC)
        return (
            f"the clocks are behind the newest saved frame, of {newest_time:%Y-%m-%d %H:%M:%S} "
            "UTC; results resume when they pass it"
        )
    return None


def _describe_wait(group: Group, losses: DiskLosses) -> str:
    members = group.epochs.get_members(MAX_FRAME) or group.target.members
    silent_nodes = [node for node in members if not group.is_reachable(node)]
    if not group.epochs.items:
        return (
            f"the data directory is empty; waiting for a replica with data (unreachable: "
            f"{silent_nodes}) or, if the sector is new, for `polefuse site bootstrap`"
        )
    if group.foreign_nodes:
        return (
            f"nodes {sorted(group.foreign_nodes)} hold another history than this node's, "
            f"{group.epochs.history_id:016x}; give each node its right data directory"
        )
    if not losses.is_confirmed:
        return (
            "the data directory is a copy or was empty; waiting for a replica with its original "
            f"one (unreachable: {silent_nodes}), or for `polefuse site restore`"
        )
    return (
        f"nodes {silent_nodes} are unreachable" if silent_nodes else "no current frame is decided"
    )
