"""The calibration of one sector's poles, as fusion and the server use it."""

import functools
import math
import mmap
import weakref
from collections.abc import Mapping
from typing import Any, Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.calibration.agreement import INITIAL_MATCH_RATE
from polefuse.fusion.calibration.applied_poses import apply_estimates
from polefuse.fusion.calibration.collection import MIN_COVERAGE
from polefuse.fusion.calibration.comparison import COMPARISON_PERIOD_FRAMES, observe_groups
from polefuse.fusion.calibration.health import INITIAL_DETECTION_RATE
from polefuse.fusion.calibration.priors import read_pole_priors
from polefuse.fusion.calibration.proposals.monitor import ProposalMonitor
from polefuse.fusion.calibration.snapshot import SnapshotCodec
from polefuse.fusion.calibration.state import (
    ERROR_COUNT,
    GROUP_DTYPE,
    HEADING,
    LATENCY,
    LOG_LENGTH,
    MAX_MEMBERS,
    MONITOR_DTYPE,
    POINT_DTYPE,
    POSE_COUNT,
    REVIEW_DTYPE,
    SCENE_DTYPE,
    SECTOR_DTYPE,
    SENSOR_BIN_COUNT,
    SIGHTING_DTYPE,
    TRACK_DTYPE,
    TRIAL_DTYPE,
    TRIALS_PER_POLE,
    WEDGE_COUNT,
    CalibrationState,
    X,
    Y,
)
from polefuse.fusion.calibration.turned_sensors import estimate_turns_rad
from polefuse.fusion.interface import Coverage, PoleHealth
from polefuse.fusion.slots import RecordArray
from polefuse.simd.reference import Reference, create_reference

# Smaller errors are not reported. A good survey leaves a fifth of these.
MISALIGNED_RAD: Final = math.radians(2.5)
MISALIGNED_M: Final = 1.5
STALE_S: Final = 0.12


class SectorCalibration:
    """Maintains the pose, latency, biases, noise, field of view and weight in each pole record.

    Attributes:
        monitor: Computes the proposals. Between frames, call its run_step while it has_step.
    """

    def __init__(
        self,
        layout: SectorLayout,
        section: Mapping[str, Any],
        poles: RecordArray,
        fusion: Reference,
        origin_xy_m: NDArray[np.float64],
    ) -> None:
        """section is the bundle's `calibration`, and poles are those of the Workspace fusion."""
        self._poles, self._fusion, self._frame = poles, fusion, 0
        priors = read_pole_priors(section, layout.pole_ids.tolist())
        prior_values = np.array([msgspec.structs.astuple(prior) for prior in priors])
        prior_values[:, LATENCY] += layout.pole_latency_s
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
        groups["estimate"]["errors"] = groups["priors"]
        groups["period"] = COMPARISON_PERIOD_FRAMES
        groups["pairs"]["match_rates"] = INITIAL_MATCH_RATE
        # Anonymous pages take no memory until they are written. A standby has one per pole.
        log_bytes = layout.pole_count * LOG_LENGTH * POINT_DTYPE.itemsize
        log_memory = mmap.mmap(-1, log_bytes, mmap.MAP_PRIVATE)
        self._state = CalibrationState(
            sector=np.zeros(1, SECTOR_DTYPE),
            groups=groups,
            monitors=np.zeros(layout.pole_count, MONITOR_DTYPE),
            sightings=np.zeros((layout.pole_count, TOKENS_PER_POLE), SIGHTING_DTYPE),
            tracks=np.zeros((layout.pole_count, TOKENS_PER_POLE), TRACK_DTYPE),
            trials=np.zeros((layout.pole_count, TRIALS_PER_POLE), TRIAL_DTYPE),
            logs=np.frombuffer(log_memory, POINT_DTYPE).reshape(-1, LOG_LENGTH),
            reviews=np.zeros(layout.pole_count, REVIEW_DTYPE),
            turn_sums=np.zeros((layout.pole_count, WEDGE_COUNT, SENSOR_BIN_COUNT), np.float32),
            variance_priors=prior_values[:, ERROR_COUNT].copy(),
            scene=np.zeros(1, SCENE_DTYPE),
        )
        self._survey_statuses = groups["survey_status"]
        self._state.monitors["axis"] = np.exp(1j * layout.pole_heading_rad)
        self._state.sector["detection_rate"] = INITIAL_DETECTION_RATE
        self._reference = create_reference(self._state)
        self._codec = SnapshotCodec(self._state, layout, members, poles)
        self._faults, self._fault_revision = b"", 0
        self._pose_errors, self._pose_revision = np.zeros(0), -1
        # A cycle would keep a replaced Workspace until the next full garbage collection.
        apply_groups = functools.partial(SectorCalibration._apply_groups, weakref.proxy(self))
        self.monitor = ProposalMonitor(self._state, self._reference, apply_groups)
        self._apply_groups(list(range(len(groups))))

    def list_working_arrays(self) -> list[RecordArray]:
        """Return the large arrays that the first frames write."""
        state = self._state
        first_points = [log[:1] for log in state.logs]  # Each lies in a page of its own.
        return [state.groups, state.sightings, state.tracks, state.trials, *first_points]

    def record_coverage(self, frame: int, coverage: Coverage) -> None:
        """Record which poles would have sent any new candidate of a working sensor in frame."""
        self._state.monitors["covered_frame"][coverage.new_candidates > MIN_COVERAGE] = frame

    def observe_frame(self, frame: int, coverage: Coverage) -> None:
        """Learn from the tokens of frame, once they are fused."""
        self._frame = frame
        has_work = observe_groups(self._reference, frame, self._fusion, *coverage)
        self.monitor.start_frame(frame, has_work)

    def get_health(self) -> PoleHealth:
        """Return each pole's faults, and its estimated errors beyond the accepted values."""
        groups, monitors = self._state.groups, self._state.monitors
        errors = (groups["estimate"]["errors"] - groups["priors"])[self._pole_index]
        heading_rad = np.angle(np.exp(1j * errors[:, HEADING]))
        is_verified = groups["pairs"]["is_verified"].reshape(-1, MAX_MEMBERS, MAX_MEMBERS)
        witness_counts = is_verified[self._pole_index].sum(axis=1)
        has_proposal = monitors["has_proposal"].copy()
        is_knocked = np.asarray(monitors["knock"].any(axis=1))
        is_inconsistent = monitors["is_distorted"] | monitors["is_inconsistent"] & ~has_proposal
        is_reported = has_proposal | (witness_counts > 0)
        is_reported &= ~(monitors["is_frozen"] | is_inconsistent)
        is_misaligned = np.hypot(errors[:, X], errors[:, Y]) > MISALIGNED_M
        is_misaligned |= abs(heading_rad) > MISALIGNED_RAD
        # Without a third pole, either of two discordant ones may be the wrong one.
        is_suspect = monitors["is_discordant"] & ~(is_misaligned | has_proposal)
        is_misaligned |= is_suspect
        is_stale = is_reported & (abs(errors[:, LATENCY]) > STALE_S)
        return PoleHealth(
            weights=self._poles["weight"].copy(),
            is_frozen=monitors["is_frozen"].copy(),
            is_inconsistent=is_inconsistent & ~monitors["is_frozen"],
            is_misaligned=is_knocked | is_reported & (is_misaligned | has_proposal & ~is_stale),
            is_stale=is_stale,
            is_knocked=is_knocked,
            has_proposal=has_proposal,
            is_ambiguous=monitors["is_ambiguous"] | is_suspect,
            is_doubtful=self.find_doubtful_poles(),
            witness_counts=witness_counts,
            road_user_counts=monitors["road_user_count"].copy(),
            offset_xy_m=errors[:, [X, Y]],
            heading_error_rad=heading_rad,
            latency_s=errors[:, LATENCY],
            visibilities=self._poles["visibilities"].copy(),
        )

    def find_doubtful_poles(self) -> NDArray[np.bool_]:
        """Return by pole row whether the pole is fused, although its objects may be misplaced."""
        return np.asarray(self._poles["is_doubtful"], np.bool_)

    def get_pose_errors(self) -> NDArray[np.float64]:
        """Return [pole, POSE_COUNT]: its prior and its knock. A change replaces the array."""
        revision = self._state.sector["fault_revision"].item()
        if revision != self._pose_revision:
            priors = self._state.groups["priors"][self._pole_index][:, :POSE_COUNT]
            self._pose_errors, self._pose_revision = (
                priors + self._state.monitors["knock"],
                revision,
            )
        return self._pose_errors

    def list_proposals(self) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
        """Return errors [pole, 2, ERROR_COUNT], and whether they locate an excluded pole's tokens.

        A rejected pole has its estimate twice. One with a turned sensor has the accepted values and
        its knock for its other sensors, and then those with that sensor's turn.
        """
        groups, monitors = self._state.groups, self._state.monitors
        errors = groups["estimate"]["errors"][self._pole_index][:, None].repeat(2, axis=1)
        is_turned = monitors["has_turned_sensor"] & ~monitors["is_rejected"]
        if is_turned.any():
            errors[is_turned] = groups["priors"][self._pole_index][is_turned, None]
            errors[is_turned, :, :POSE_COUNT] += monitors["knock"][is_turned, None]
            errors[is_turned, 1, HEADING] -= estimate_turns_rad(self._state.turn_sums[is_turned])
        return errors, np.asarray(monitors["is_rejected"] | is_turned)

    def list_survey_statuses(self) -> NDArray[np.uint8]:
        """Return the SurveyStatus of each intersection."""
        return np.array(self._survey_statuses)

    def pack_faults(self) -> bytes:
        """Return the knocks, proposals and exclusions, which no new owner may lack."""
        revision = self._state.sector["fault_revision"].item()
        if revision != self._fault_revision:
            self._faults, self._fault_revision = self._codec.pack_faults(), revision
        return self._faults

    def restore_faults(self, content: bytes) -> None:
        """Continue from another owner's pack_faults, after any restore_snapshot."""
        if content != self.pack_faults():
            self._apply_groups(self._codec.restore_faults(content))

    def pack_snapshot(self) -> bytes:
        """Return what a standby, or the fusion of a changed layout, needs to continue."""
        return self._codec.pack_state()

    def restore_snapshot(self, snapshot: bytes) -> None:
        """Continue from a snapshot, for each pole whose survey and prior are unchanged."""
        self._apply_groups(self._codec.restore_state(snapshot))

    def _apply_groups(self, group_rows: list[int]) -> None:
        self._state.groups["is_changed"][group_rows] = True
        apply_estimates(self._reference, self._frame, self._fusion)
