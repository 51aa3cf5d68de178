"""Node statuses for tests of what the administrator's commands conclude from them."""

from datetime import UTC, datetime, timedelta

from msgspec.structs import replace

from polefuse.node_api.status import (
    CredentialStatus,
    DiskUsage,
    HostedSectorStatus,
    NodeStatus,
    ProcessUsage,
    ServingStatus,
    WorkerStatus,
)
from polefuse.replication.interface import PeerStatus, ReplicaStatus
from polefuse.sector.status import SectorCounters, SectorStatus


def build_replica_status(node, members, unreachable_ids=(), **changes):
    """Return the status of a healthy replica on node, with changes applied."""
    peers = [PeerStatus(item, item not in unreachable_ids, 0) for item in members if item != node]
    status = ReplicaStatus(
        is_ready=True,
        unready_reason=None,
        is_retired=False,
        owner_node=members[0],
        members=members,
        revision=1,
        is_reconfiguring=False,
        newest_decided_frame=1,
        first_retained_frame=0,
        missing_frame_count=0,
        clock_offset_ns=0,
        peers=tuple(peers),
        disk_error=None,
        takeover_count=0,
        corrupt_record_count=0,
    )
    return replace(status, **changes)


def build_node_status(node, replica):
    """Return the status of an idle node whose only replica, unless it is None, is of sector 0."""
    sectors = []
    if replica:
        is_owner = replica.owner_node == node.id
        state = SectorStatus(replica, is_owner, 1, 0, (), 0, SectorCounters(), (), (), ())
        sectors.append(HostedSectorStatus(0, 0, state, ServingStatus(0, 0, 0, 0, 0, [0], 0, 0)))
    return NodeStatus(
        node=node.id,
        name=node.name,
        is_ready=not replica or replica.is_ready,
        site_revision=1,
        access_revision=1,
        configuration_checksum="00",
        version="1",
        credentials=CredentialStatus(b"", datetime.now(UTC) + timedelta(days=999), None),
        disk=DiskUsage(100, 100),
        model_hash="00",
        uptime_seconds=1,
        cpu_seconds=0,
        peak_memory_bytes=0,
        worker_restart_count=0,
        workers=[WorkerStatus(0, 1, True, ProcessUsage(0, 0), 0, 0, 0)],
        sectors=sectors,
    )
