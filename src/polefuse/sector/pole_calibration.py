"""Reports the owner's pole calibration, and copies it to the standbys for a takeover."""

import math
from typing import Final

import numpy as np
from msgspec.structs import replace

from polefuse.config.site import Sector
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.replication.interface import PeerMessage
from polefuse.sector.pipeline import SectorPipeline
from polefuse.sector.status import PoseCorrection, SectorStatus

# A relay begins with one such byte, followed by MessagePack, in which the byte is never used.
SNAPSHOT_PREFIX: Final = b"\xc1\xc1"
_SNAPSHOT_PERIOD_FRAMES: Final = 3 * FRAMES_PER_SECOND


def build_snapshot_messages(
    pipeline: SectorPipeline, frame: int, standby_nodes: set[int]
) -> list[PeerMessage]:
    """Return the messages that are due when the owner's own outcome for frame is decided."""
    if (frame + pipeline.layout.sector) % _SNAPSHOT_PERIOD_FRAMES:
        return []
    payload = SNAPSHOT_PREFIX + pipeline.fusion.calibration.pack_snapshot()
    return [PeerMessage(node, payload, is_bulk=True) for node in sorted(standby_nodes)]


def add_calibration_faults(
    status: SectorStatus, pipeline: SectorPipeline, sector: Sector
) -> SectorStatus:
    """Return the owner's status with the faults that pipeline, which fuses sector, has found."""
    if not status.is_owner:
        return status
    pole_ids, health = pipeline.layout.pole_ids, pipeline.fusion.pole_health
    is_ambiguous = pipeline.fusion.calibration.find_ambiguous_poles()
    # Where the correction is ambiguous, a pole without one may be the displaced pole.
    group_rows = pipeline.layout.pole_intersection_rows
    is_suspect = is_ambiguous & np.isin(group_rows, group_rows[health.is_misaligned])
    poses = {pole.id: (pole.latitude, pole.longitude, pole.heading_deg) for pole in sector.poles}
    corrections = tuple(
        PoseCorrection(
            pole=pipeline.pole_ids[row],
            east_m=round(float(health.offset_xy_m[row, 0]), 2),
            north_m=round(float(health.offset_xy_m[row, 1]), 2),
            heading_deg=round(-math.degrees(health.heading_error_rad[row]), 2),
            is_ambiguous=bool(is_ambiguous[row]),
            surveyed_pose=poses[pipeline.pole_ids[row]],
        )
        for row in np.flatnonzero(health.is_misaligned | is_suspect).tolist()
    )
    is_frozen = health.is_frozen | pipeline.views.find_frozen_poles()
    return replace(
        status,
        weak_sensors=pipeline.describe_weak_sensors(),
        frozen_poles=tuple(pole_ids[is_frozen].tolist()),
        misaligned_poles=tuple(item.pole for item in corrections),
        pose_corrections=corrections,
        stale_poles=tuple(pole_ids[health.is_stale].tolist()),
        unreported_latencies_ms=tuple(map(round, 1000 * health.latency_s[health.is_stale])),
        inconsistent_poles=tuple(pole_ids[health.is_inconsistent].tolist()),
        excluded_poles=tuple(pole_ids[health.weights == 0].tolist()),
    )
