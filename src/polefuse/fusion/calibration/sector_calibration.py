"""The calibration of one sector's poles, as fusion and the server use it."""

import math
from collections.abc import Mapping
from typing import Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.calibration.health import INITIAL_DETECTION_RATE, INITIAL_MATCH_RATE
from polefuse.fusion.calibration.priors import read_pole_priors
from polefuse.fusion.calibration.scheduling import (
    MAX_SEARCH_CREDIT,
    calibrate_frame,
    publish_groups,
)
from polefuse.fusion.calibration.search import SEARCH_DTYPE
from polefuse.fusion.calibration.snapshot import SnapshotCodec
from polefuse.fusion.calibration.state import (
    ERROR_COUNT,
    GROUP_DTYPE,
    HEADING,
    HISTORY_LENGTH,
    LATENCY,
    MAX_MEMBERS,
    MONITOR_DTYPE,
    REVIEW_DTYPE,
    SAMPLE_DTYPE,
    SCENE_DTYPE,
    SECTOR_DTYPE,
    SIGHTING_DTYPE,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.interface import Coverage, PoleHealth
from polefuse.fusion.slots import RecordArray
from polefuse.simd.reference import Reference, create_reference

# Smaller errors are corrected without a report. A good survey leaves a fifth of these.
MISALIGNED_RAD: Final = math.radians(2.5)
MISALIGNED_M: Final = 1.5
STALE_S: Final = 0.12
_MAX_NEIGHBOUR_DISTANCE_M: Final = 115.0
_MIN_COVERAGE: Final = 0.9


def _list_neighbours(groups: RecordArray, layout: SectorLayout, members: NDArray[np.int64]) -> None:
    """Give each group the nearest pole of each nearby intersection, then further ones."""
    group_rows = layout.pole_intersection_rows
    for row, group in enumerate(groups):
        distances_m = np.hypot(*(layout.pole_xy_m - layout.intersection_xy_m[row]).T)
        order = distances_m.argsort(kind="stable")
        order = order[(distances_m[order] < _MAX_NEIGHBOUR_DISTANCE_M) & (group_rows[order] != row)]
        nearest = np.sort(np.unique(group_rows[order], return_index=True)[1])
        neighbours = np.append(order[nearest], np.delete(order, nearest))
        pole_rows = np.append(np.flatnonzero(group_rows == row), neighbours)[:MAX_MEMBERS]
        group["neighbour_count"] = len(pole_rows) - group["member_count"]
        group["bridge_groups"][: len(pole_rows)] = group_rows[pole_rows]
        group["bridge_members"][: len(pole_rows)] = members[pole_rows]


class SectorCalibration:
    """Maintains the pose, latency, biases, noise, field of view and weight in each pole record."""

    def __init__(
        self,
        layout: SectorLayout,
        section: Mapping[str, Any],
        poles: RecordArray,
        origin_xy_m: NDArray[np.float64],
    ) -> None:
        """section is the bundle's `calibration`. The positions in poles are from origin_xy_m."""
        self._poles = poles
        priors = read_pole_priors(section, layout.pole_ids.tolist())
        prior_values = np.array([msgspec.structs.astuple(prior) for prior in priors])
        groups: RecordArray = np.zeros(layout.intersection_count, GROUP_DTYPE)
        members = np.zeros(layout.pole_count, np.int64)
        for pole_row, group_row in enumerate(layout.pole_intersection_rows):
            members[pole_row] = groups["member_count"][group_row]
            groups["member_count"][group_row] += 1
        self._pole_index = layout.pole_intersection_rows, members
        groups["pole_rows"][self._pole_index] = np.arange(layout.pole_count)
        groups["origins_m"][self._pole_index] = (layout.pole_xy_m - origin_xy_m) @ [1, 1j]
        groups["centre_m"] = (layout.intersection_xy_m - origin_xy_m) @ [1, 1j]
        groups["priors"][self._pole_index] = prior_values[:, :ERROR_COUNT]
        groups["current"]["errors"] = groups["priors"]
        _list_neighbours(groups, layout, members)
        self._state = CalibrationState(
            sector=np.zeros(1, SECTOR_DTYPE),
            groups=groups,
            monitors=np.zeros(layout.pole_count, MONITOR_DTYPE),
            sightings=np.zeros((layout.pole_count, TOKENS_PER_POLE), SIGHTING_DTYPE),
            landmarks=np.zeros((layout.pole_count + 1, TOKENS_PER_POLE), SIGHTING_DTYPE),
            history=np.zeros((layout.pole_count, HISTORY_LENGTH), SAMPLE_DTYPE),
            variance_priors=prior_values[:, ERROR_COUNT].copy(),
            has_jumped=np.zeros(layout.pole_count, np.bool_),
            scene=np.zeros(1, SCENE_DTYPE),
            review=np.zeros(1, REVIEW_DTYPE),
            bridge=np.zeros(1, GROUP_DTYPE),
            search=np.zeros(1, SEARCH_DTYPE),
        )
        self._state.monitors["axis"] = np.exp(1j * layout.pole_heading_rad)
        self._state.sector["search_credit"] = MAX_SEARCH_CREDIT
        self._state.sector["match_rate"] = INITIAL_MATCH_RATE
        self._state.sector["detection_rate"] = INITIAL_DETECTION_RATE
        self._reference = create_reference(self._state)
        self._codec = SnapshotCodec(self._state, layout, members, prior_values)
        publish_groups(self._state, poles)

    def record_coverage(self, frame: int, coverage: Coverage) -> None:
        """Record which poles would have sent any new candidate of a working sensor in frame."""
        self._state.monitors["covered_frame"][coverage.new_candidates > _MIN_COVERAGE] = frame

    def observe_frame(self, frame: int, fusion: Reference, coverage: Coverage) -> None:
        """Learn from the tokens of frame in the Workspace fusion, once they are fused."""
        self.record_coverage(frame, coverage)
        calibrate_frame(self._reference, frame, fusion, coverage)

    def get_health(self) -> PoleHealth:
        """Return each pole's faults, and its errors beyond those that the bundle declares."""
        groups, monitors = self._state.groups, self._state.monitors
        errors = (groups["current"]["errors"] - groups["priors"])[self._pole_index]
        heading_rad = np.angle(np.exp(1j * errors[:, HEADING]))
        is_displaced = np.hypot(errors[:, X], errors[:, Y]) > MISALIGNED_M
        is_reconciled = ~(monitors["is_frozen"] | monitors["is_inconsistent"])
        return PoleHealth(
            weights=self._poles["weight"].copy(),
            is_frozen=monitors["is_frozen"].copy(),
            is_inconsistent=monitors["is_inconsistent"] & ~monitors["is_frozen"],
            is_misaligned=is_reconciled & (is_displaced | (abs(heading_rad) > MISALIGNED_RAD)),
            is_stale=is_reconciled & (errors[:, LATENCY] > STALE_S),
            offset_xy_m=errors[:, [X, Y]],
            heading_error_rad=heading_rad,
            latency_s=errors[:, LATENCY],
            visibilities=self._poles["visibilities"].copy(),
        )

    def find_ambiguous_poles(self) -> NDArray[np.bool_]:
        """Return by pole row whether it is unknown which poles of its intersection have moved."""
        return np.asarray(self._state.groups["is_ambiguous"][self._pole_index[0]], np.bool_)

    def find_doubtful_poles(self) -> NDArray[np.bool_]:
        """Return by pole row whether the pole is fused, although its objects may be misplaced."""
        return self.find_ambiguous_poles() & (self._poles["weight"] > 0)

    def pack_snapshot(self) -> bytes:
        """Return what a standby, or the fusion of a changed layout, needs to continue."""
        return self._codec.pack_state()

    def restore_snapshot(self, snapshot: bytes) -> None:
        """Continue from a snapshot, for each pole whose survey and prior are unchanged."""
        self._codec.restore_state(snapshot)
        publish_groups(self._state, self._poles)
