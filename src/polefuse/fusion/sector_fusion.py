"""Fuses one sector's tokens into objects and hazards, frame by frame."""

from collections.abc import Generator, Sequence
from typing import Any, Final, TypeVar, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import require_array
from polefuse.codec.measurements import Measurements
from polefuse.config.layout import SectorLayout
from polefuse.constants import TOKENS_PER_POLE
from polefuse.fusion.calibration.sector_calibration import SectorCalibration
from polefuse.fusion.existence.fields import DeclaredFields
from polefuse.fusion.existence.model import update_beliefs, update_scores
from polefuse.fusion.existence.parameters import read_existence_parameters
from polefuse.fusion.existence.state import allocate_state
from polefuse.fusion.interface import Coverage, FusedFrame, PoleHealth, SlotView
from polefuse.fusion.learned_sensors import LearnedSensors
from polefuse.fusion.lifecycle import advance_slots
from polefuse.fusion.networks import decode_networks
from polefuse.fusion.object_ids import ObjectIds
from polefuse.fusion.pair_features import PAIR_FEATURE_DTYPE
from polefuse.fusion.pair_history import MAX_HISTORY_GAP_FRAMES, PAIR_DTYPE, convert_to_pairs
from polefuse.fusion.parameters import read_filter_parameters, select_fusion_parameters
from polefuse.fusion.passes import estimate_slots, measure_batch, publish_frame
from polefuse.fusion.seeding import seed_objects
from polefuse.fusion.slots import LIKELY_LOG_ODDS, MAX_LINKS, SENSORS_PER_POLE, RecordArray
from polefuse.fusion.unsent_objects import mark_unsent_objects
from polefuse.fusion.vehicle_boxes.correction import BoxCorrector
from polefuse.fusion.view import fill_slot_view
from polefuse.fusion.workspace import allocate_workspace
from polefuse.results.tables import HazardTable, ObjectTable
from polefuse.simd.reference import create_reference

_MIN_SCATTER_WEIGHT: Final = 5.0  # fewer samples are shrunk towards 0
_CERTAIN_SCORE: Final = 0.8  # it stays over 0.5 when it is discounted for publication
# seed_slots keeps a slot's own state if it is at most this many frames older than the outcome.
_MAX_RETAINED_AGE_FRAMES: Final = 3
_SNAPSHOT_DECODER: Final = msgspec.msgpack.Decoder(tuple[bytes, bytes, bytes, bytes, bytes])

Result = TypeVar("Result")


def run_steps(steps: Generator[None, None, Result]) -> Result:
    """Return the result of steps, without serving other sectors between them."""
    while True:
        try:
            next(steps)
        except StopIteration as end:
            return cast(Result, end.value)


def split_snapshot(snapshot: bytes) -> tuple[bytes, bytes]:
    """Return a valid snapshot without the sensors' statistics of existence, and those."""
    *parts, statistics, histories = _SNAPSHOT_DECODER.decode(snapshot)
    return msgspec.msgpack.encode((*parts, b"", histories)), statistics


def join_snapshot(remainder: bytes, statistics: bytes) -> bytes:
    """Invert split_snapshot. Raise msgspec.DecodeError if remainder is malformed."""
    *parts, _, histories = _SNAPSHOT_DECODER.decode(remainder)
    return msgspec.msgpack.encode((*parts, statistics, histories))


def _assume_complete_uploads(pole_count: int, pole_rows: NDArray[np.int64]) -> Coverage:
    has_upload = np.isin(np.arange(pole_count), pole_rows).astype(np.float32)
    absent_tokens = np.repeat(has_upload, TOKENS_PER_POLE).reshape(pole_count, TOKENS_PER_POLE)
    return Coverage(has_upload, absent_tokens, np.zeros(absent_tokens.shape, np.bool_))


class SectorFusion:
    """The slots of one sector. It performs no I/O and is deterministic.

    Attributes:
        newest_frame: The frame that the slots describe, or -1 before the first.
        pole_weights: PoleHealth.weights. The next frame overwrites it.
        origin_xy_m: The point in sector coordinates that the positions in table are relative to.
        table, pairs, recording, pair_features: The newest frame's internal state, from which the
            networks are fitted. The last two are empty unless is_recorded.
    """

    def __init__(
        self, layout: SectorLayout, bundle: ModelBundle, is_recorded: bool = False
    ) -> None:
        self.newest_frame = -1
        self.origin_xy_m = np.asarray(layout.intersection_xy_m.mean(axis=0), np.float64)
        centres_xy_m = layout.intersection_xy_m[layout.pole_intersection_rows] - self.origin_xy_m
        self._pole_centres_m = centres_xy_m @ [1, 1j]
        sections = select_fusion_parameters(bundle)
        parameters = read_filter_parameters(sections.get("filter", {}))
        networks = decode_networks(sections.get("networks"))
        workspace = allocate_workspace(layout, self.origin_xy_m, parameters, networks, is_recorded)
        self._workspace, self._reference = workspace, create_reference(workspace)
        self.table, self.recording = workspace.table, workspace.recording
        self.slot_count, self.pole_weights = len(self.table.slots), workspace.pole_weights
        self._pole_count, self._intersection_count = layout.pole_count, layout.intersection_count
        self._counters = self.table.counters[0]
        self.object_ids = ObjectIds(self.table, layout.intersection_count)
        self._is_view_current = True
        self._reads_detections = bool(parameters[0]["reads_detections"])
        self.existence = allocate_state(
            layout.pole_count * self._reads_detections,
            self.slot_count * self._reads_detections,
            read_existence_parameters(sections.get("existence", {})),
        )
        self._existence_reference = create_reference(self.existence)
        self.declared_fields = DeclaredFields(layout.pole_ids.tolist(), self.existence.fields)
        priors = sections.get("calibration", {})
        self.calibration = SectorCalibration(
            layout, priors, workspace.poles, self._reference, self.origin_xy_m
        )
        self.pairs: RecordArray = np.zeros(0, PAIR_DTYPE)
        self.pair_features: RecordArray = np.zeros(0, PAIR_FEATURE_DTYPE)
        self._pair_frame = -1
        self._has_started = False  # whether any frame has had uploads or slots
        self.box_corrector: BoxCorrector | None = None
        self._sensors: LearnedSensors | None = None
        if parameters[0]["reads_detections"]:
            counts = layout.intersection_count, self.slot_count
            self.box_corrector = BoxCorrector(workspace.poles, *counts)
            self._sensors = LearnedSensors(
                layout, bundle.hash, workspace.poles, self.box_corrector.evidence, self.existence
            )

    @property
    def slots(self) -> SlotView:
        """What the planner reads. It is filled by the first access after each frame."""
        if not self._is_view_current:
            fill_slot_view(self._reference, self.origin_xy_m)
            self._is_view_current = True
        return self._workspace.slot_view

    @property
    def reads_detections(self) -> bool:
        return self._reads_detections

    @property
    def pole_health(self) -> PoleHealth:
        return self.calibration.get_health()

    @property
    def refused_birth_count(self) -> int:
        """The number of unexplained tokens so far that found every slot in use."""
        return int(self._counters["refused_birth_count"])

    def list_working_arrays(self) -> list[RecordArray]:
        """Return the parts of the large arrays that a frame with usual traffic writes."""
        table, workspace = self.table, self._workspace
        pools = table.slots, table.links, table.sensor_tracks, table.modes, table.sums
        pools_of_workspace = workspace.memories, workspace.tokens, self.existence.views
        # About a third of the slots and of the tokens are in use, and the lowest indices first.
        used = [array[: len(array) // 3] for array in (*pools, *pools_of_workspace)]
        return [*used, self.existence.histories, *self.calibration.list_working_arrays()]

    def compute_centres_m(self) -> NDArray[np.complex128]:
        """Return [pole]: the intersection's centre in the coordinates of its estimated pose."""
        poles = self._workspace.poles
        offsets_m = self._pole_centres_m - (poles["x_m"] + 1j * poles["y_m"])
        return np.asarray(offsets_m * (poles["cosine"] - 1j * poles["sine"]), np.complex128)

    def compute_pole_poses(self) -> tuple[NDArray[np.complex128], NDArray[np.float64]]:
        """Return each pole's calibrated position in the layout, in metres, and its heading_rad."""
        poles = self._workspace.poles
        positions_m = (poles["x_m"] + 1j * poles["y_m"]).astype(np.complex128)
        return positions_m + complex(*self.origin_xy_m), poles["heading_rad"].astype(np.float64)

    def measure_sensor_errors(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return [pole]: its largest scatter in metres, and its delay jitter in seconds.

        Both are 0 for feature tokens, and until they are measured.
        """
        poles = self._workspace.poles
        weights = poles["scatter_weights"].astype(np.float64)
        variances_m2 = poles["scatter_sums_m2"] / np.maximum(weights, _MIN_SCATTER_WEIGHT)
        scatters_m = np.sqrt(variances_m2.mean(axis=2).max(axis=1))
        corrector = self.box_corrector
        return scatters_m, corrector.get_jitters_s() if corrector else np.zeros(len(poles))

    def compute_link_residuals_m(self, indices: NDArray[np.int64]) -> NDArray[np.complex128]:
        """Return [index, link]: the mean offset of the pole's detections from that slot, or 0."""
        pole_rows = self.table.slots["link_pole_rows"][indices, :MAX_LINKS]
        if not self._reads_detections:
            return np.zeros(pole_rows.shape, np.complex128)
        views = self.existence.views[indices]
        is_used = np.arange(views.shape[1]) < self.existence.beliefs["view_count"][indices, None]
        is_own = views["sensor_row"][:, None] // SENSORS_PER_POLE == pole_rows[:, :, None]
        weights = is_own * (is_used * views["residual_count"])[:, None]
        totals_m = (weights * views["mean_residual_m"][:, None]).sum(axis=2)
        return np.asarray(totals_m / np.maximum(weights.sum(axis=2), 1), np.complex128)

    def find_unconfirmed(self) -> NDArray[np.bool_]:
        """Return, per intersection, whether a slot with likely tokens still has a low score."""
        slots = self.table.slots[: self._counters["slot_limit"]]
        is_pending = slots["is_active"] & (slots["mean_log_odds"] > LIKELY_LOG_ODDS)
        is_pending &= slots["estimate"]["score"] < _CERTAIN_SCORE
        return np.isin(np.arange(self._intersection_count), slots["intersection_row"][is_pending])

    def fuse_frame(self, frame: int, *arguments: Any, **keywords: Any) -> FusedFrame:
        """Return the result of fuse_in_steps, without doing other work between the steps."""
        return run_steps(self.fuse_in_steps(frame, *arguments, **keywords))

    def fuse_in_steps(
        self,
        frame: int,
        pole_rows: NDArray[np.int64],
        token_indices: NDArray[np.int64],
        measurements: Measurements,
        coverage: Coverage | None = None,
        view_ages_s: NDArray[np.float32] | None = None,
        token_lags_s: NDArray[np.float32] | None = None,
    ) -> Generator[None, None, FusedFrame]:
        """Advance the slots to frame and fuse its tokens, in any order and with any duplicates.

        Frames may be skipped. Without coverage, each pole in the batch is assumed to have sent
        all of its candidates. view_ages_s [pole] is the age that each pole reports for its view,
        and token_lags_s [batch row] how much older than that view each token is. At each yield,
        the caller may do other work, but must not read slots.
        """
        pole_rows = require_array(pole_rows, np.int64)
        token_indices = require_array(token_indices, np.int64)
        if frame <= self.newest_frame:
            raise ValueError(f"frame {frame} is not after newest_frame {self.newest_frame}")
        coverage = coverage or _assume_complete_uploads(self._pole_count, pole_rows)
        if view_ages_s is None:
            view_ages_s = np.zeros(self._pole_count, np.float32)
        if token_lags_s is None:
            token_lags_s = np.zeros(len(pole_rows), np.float32)
        if len(token_lags_s) != len(pole_rows):
            raise ValueError("pole_rows and token_lags_s have different lengths")
        if self._sensors:
            self._sensors.record_headings(pole_rows, measurements)
        if self.box_corrector:
            frames, ages_s = (self.newest_frame, frame), view_ages_s[pole_rows] + token_lags_s
            measurements = self.box_corrector.correct_batch(
                self._reference, frames, pole_rows, measurements, ages_s
            )
        reference, batch = self._reference, (pole_rows, token_indices, measurements)
        self.object_ids.start_frame(frame)
        frame_count = frame - self.newest_frame
        frame_count = measure_batch(
            reference, frame, frame_count, batch, coverage, view_ages_s, token_lags_s
        )
        self.newest_frame, self._is_view_current = frame, False
        yield
        if self._reads_detections:
            update_beliefs(reference, self._existence_reference, coverage)
        estimate_slots(reference, frame_count)
        if self._reads_detections:
            update_scores(reference, self._existence_reference)
        yield
        is_recent = frame - self._pair_frame <= MAX_HISTORY_GAP_FRAMES
        fused, self.pairs, self.pair_features = publish_frame(
            reference, pole_rows, token_indices, self.pairs if is_recent else self.pairs[:0]
        )
        if self._reads_detections:  # an unconfirmed slot of feature tokens is usually clutter
            mark_unsent_objects(reference, fused.is_incomplete)
        self._pair_frame = frame
        # A caller may skip the frames of a sector that has fallen silent, so they must not count.
        is_empty = not (
            len(pole_rows) or coverage.new_candidates.any() or self.table.slots["is_active"].any()
        )
        self._has_started |= not is_empty
        if not (is_empty and self._has_started):
            self.calibration.observe_frame(frame, coverage)
        return fused

    def pack_snapshot(self) -> bytes:
        """Return what has been learned about the poles, for a standby or a changed layout."""
        sensors = (b"",) * 4
        if self._sensors:
            slots = self.table.slots[: self._counters["slot_limit"]]
            sensors = (*self._sensors.pack_state(), *self._sensors.model.pack_state(slots))
        return msgspec.msgpack.encode((self.calibration.pack_snapshot(), *sensors))

    def restore_snapshot(self, snapshot: bytes) -> None:
        """Continue from another fusion's pack_snapshot. A malformed snapshot changes nothing."""
        try:
            calibration, *sensors = _SNAPSHOT_DECODER.decode(snapshot)
        except msgspec.DecodeError:
            return
        self.calibration.restore_snapshot(calibration)
        if self._sensors:
            self._sensors.restore_state(*sensors[:2])
            self._sensors.model.restore_state(*sensors[2:])

    def seed_slots(
        self,
        frame: int,
        objects: ObjectTable,
        hazards: HazardTable | None = None,
        steady_ids: Sequence[int] = (),
    ) -> None:
        """Continue from the objects that another replica published for frame, with their IDs.

        The alarms among hazards continue too. An outcome without objects removes all slots,
        unless they are at most _MAX_RETAINED_AGE_FRAMES older than frame. steady_ids are the
        objects that earlier results show to rest or to keep their velocity; they matter only if
        reads_detections.
        """
        if frame < self.newest_frame:
            raise ValueError(f"frame {frame} is before newest_frame {self.newest_frame}")
        if len(objects.offsets) != self._intersection_count + 1:
            raise ValueError(
                f"objects has {len(objects.offsets) - 1} intersections, "
                f"expected {self._intersection_count}"
            )
        slots = self.table.slots
        used_slots = slots[: self._counters["slot_limit"]]
        if not len(objects.object_ids):
            used_slots["is_active"] &= frame - self.newest_frame <= _MAX_RETAINED_AGE_FRAMES
            self._is_view_current = False
            return
        if hazards is not None:
            self.pairs, self._pair_frame = convert_to_pairs(hazards), frame
        is_recent = 0 < frame - self.newest_frame <= _MAX_RETAINED_AGE_FRAMES
        used_slots["is_active"] &= is_recent & np.isin(used_slots["object_id"], objects.object_ids)
        frame_count = advance_slots(self._reference, frame, frame - self.newest_frame)
        self.newest_frame, self._is_view_current = frame, False
        self._workspace.token_states[:] = self._workspace.observers["new_coverage"] = 0
        estimate_slots(self._reference, frame_count)
        retained = np.flatnonzero(used_slots["is_active"])
        # New slots take the lowest free indices.
        limit = len(used_slots) + len(objects.object_ids)
        self._workspace.memories[:limit][~slots["is_active"][:limit]] = 0
        is_selected = np.zeros(len(objects.object_ids), np.bool_)
        is_selected[np.unique(objects.object_ids, return_index=True)[1]] = True
        is_selected &= ~np.isin(objects.object_ids, slots["object_id"][retained])
        is_new = self.object_ids.find_new_objects(frame, objects.object_ids)
        is_steady = np.isin(objects.object_ids, steady_ids)
        next_id = int(self._counters["next_object_id"])
        lacks_headings = np.zeros(self._intersection_count, np.bool_)
        if self._sensors:
            self._sensors.model.record_takeover(frame)
            lacks_headings = self._sensors.find_intersections_without_headings()
        centres_xy_m = self._workspace.grid.centres_xy_m
        seed_objects(
            self.table, centres_xy_m, objects, is_selected, is_new, is_steady, lacks_headings
        )
        self._counters["next_object_id"] = next_id  # Seeded slots use none of the numbers.
        self.object_ids.skip_published_ids(frame, objects.object_ids)
