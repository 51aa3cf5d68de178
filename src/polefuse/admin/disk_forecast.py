"""When a node's disk will be full, and how much history a shorter retention period deletes."""

from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Final

from polefuse.config.site import SECONDS_PER_DAY, Site
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.node_api.status import HostedSectorStatus, NodeStatus
from polefuse.replication.interface import ReplicaStatus

_FRAMES_PER_DAY: Final = SECONDS_PER_DAY * FRAMES_PER_SECOND
_WARNING_DAYS: Final = 7
_WARNING_PERCENT: Final = 90


def _compute_frame_bytes(sector: HostedSectorStatus) -> float:
    return sector.serving.outcome_bytes / max(1, sum(sector.serving.latency_counts))


def count_retained_frames(replica: ReplicaStatus) -> int:
    """Return how many frames lie between the oldest and the newest of replica."""
    return max(0, (replica.newest_decided_frame or 0) - replica.first_retained_frame)


def estimate_days_until_full(node: NodeStatus, retention_days: float) -> float | None:
    """Return the time until history fills node's disk, or None if expiry will prevent that."""
    free_bytes = float(node.disk.free_bytes)
    growths = []  # the number of frames until expiry begins, and the bytes of each frame
    for sector in node.sectors:
        frame_bytes = _compute_frame_bytes(sector)
        free_bytes -= sector.replication.missing_frame_count * frame_bytes
        frame_count = retention_days * _FRAMES_PER_DAY - count_retained_frames(sector.replication)
        growths.append((max(0.0, frame_count), frame_bytes))
    if free_bytes <= 0:
        return 0.0
    total_frame_bytes = sum(frame_bytes for _, frame_bytes in growths)
    for frame_count, frame_bytes in sorted(growths):
        if frame_count * total_frame_bytes > free_bytes:
            return free_bytes / total_frame_bytes / _FRAMES_PER_DAY
        free_bytes -= frame_count * frame_bytes
        total_frame_bytes -= frame_bytes
    return None


def describe_disk_problem(node: NodeStatus, retention_days: float) -> str | None:
    """Return a warning if node's disk is nearly full, or will be within a week."""
    days = estimate_days_until_full(node, retention_days)
    problem = f"the disk is {node.disk.used_percent}% full"
    if node.disk.free_bytes and days is not None and days < _WARNING_DAYS:
        return f"{problem}, and history will fill it in {days:.1f} days"
    return problem if node.disk.used_percent >= _WARNING_PERCENT else None


def describe_deletion(
    current: Site, target: Site, nodes: Iterable[NodeStatus], now: datetime
) -> str | None:
    """Return which history the retention period of target deletes at once, if any."""
    sectors = [sector for node in nodes for sector in node.sectors]
    # The clock of the administrator's machine may be behind.
    newest_frame = max(
        [int(now.timestamp() * FRAMES_PER_SECOND)]
        + [sector.replication.newest_decided_frame or 0 for sector in sectors]
    )
    stop = newest_frame - target.retention_frames
    start = min((item.replication.first_retained_frame for item in sectors), default=0)
    start = max(start, current.first_frame)
    if target.retention_days >= current.retention_days or stop <= start:
        return None
    byte_count = sum(
        _compute_frame_bytes(sector)
        * max(0, stop - max(start, sector.replication.first_retained_frame))
        for sector in sectors
    )
    stop_time = datetime.fromtimestamp(stop // FRAMES_PER_SECOND, UTC)
    size = f", about {byte_count / 1e9:.3g} GB on all nodes" if byte_count else ""
    return (
        f"retention_days = {target.retention_days:g} permanently deletes "
        f"{(stop - start) / _FRAMES_PER_DAY:.3g} days of results{size}: "
        f"everything before {stop_time.isoformat()}"
    )
