"""Reports the owner's pole calibration."""

import math

import numpy as np
from msgspec.structs import replace

from polefuse.config.site import Sector
from polefuse.fusion.interface import PoleHealth
from polefuse.sector.pipeline import SectorPipeline
from polefuse.sector.status import LatencyCorrection, PoseCorrection, SectorStatus


def _describe_evidence(health: PoleHealth, row: int) -> str:
    if health.is_knocked[row] and not health.has_proposal[row]:
        return "its own view jumped"
    witnesses = f"{health.witness_counts[row]} other pole(s)"
    if user_count := health.road_user_counts[row]:
        return f"it then agrees with {witnesses}, first on {user_count} road user(s)"
    return f"it then agrees with {witnesses}"


def add_calibration_faults(
    status: SectorStatus, pipeline: SectorPipeline, sector: Sector
) -> SectorStatus:
    """Return the owner's status with the faults that pipeline, which fuses sector, has found."""
    if not status.is_owner:
        return status
    pole_ids, health = pipeline.layout.pole_ids, pipeline.fusion.pole_health
    poles_by_id = {pole.id: pole for pole in sector.poles}
    poses, latencies = [], []
    for row in np.flatnonzero(health.is_misaligned | health.is_stale).tolist():
        pole, evidence = poles_by_id[pipeline.pole_ids[row]], _describe_evidence(health, row)
        is_ambiguous = bool(health.is_ambiguous[row])
        if health.is_misaligned[row]:
            correction = PoseCorrection(
                pole=pole.id,
                east_m=round(float(health.offset_xy_m[row, 0]), 2),
                north_m=round(float(health.offset_xy_m[row, 1]), 2),
                heading_deg=round(-math.degrees(health.heading_error_rad[row]), 2),
                is_ambiguous=is_ambiguous,
                surveyed_pose=(pole.latitude, pole.longitude, pole.heading_deg),
                is_provisional=bool(health.is_knocked[row] and not health.has_proposal[row]),
                evidence=evidence,
            )
            poses.append(correction)
        if health.is_stale[row]:
            change_ms = round(1000 * health.latency_s[row])
            latency_ms = max(pole.latency_ms + change_ms, 0)
            latencies.append(
                LatencyCorrection(pole.id, latency_ms, change_ms, is_ambiguous, evidence)
            )
    is_frozen = health.is_frozen | pipeline.views.find_frozen_poles()
    return replace(
        status,
        weak_sensors=pipeline.describe_weak_sensors(),
        frozen_poles=tuple(pole_ids[is_frozen].tolist()),
        misaligned_poles=tuple(item.pole for item in poses),
        pose_corrections=tuple(poses),
        stale_poles=tuple(item.pole for item in latencies),
        latency_corrections=tuple(latencies),
        inconsistent_poles=tuple(pole_ids[health.is_inconsistent].tolist()),
        excluded_poles=tuple(pole_ids[health.weights == 0].tolist()),
        doubtful_poles=tuple(pole_ids[health.is_doubtful].tolist()),
        unverified_poles=tuple(pole_ids[health.witness_counts == 0].tolist()),
    )
