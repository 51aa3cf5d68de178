"""Finds the poles whose grants are too small for the objects that they keep detecting.

Under small grants, an object's tokens can be too rare to confirm a slot. Each then starts a slot
that ends again, so the evidence for the object is kept here, by pole and token index. A standing
object that the result lacks is an omission. A moving one cannot be located without its tokens, so
for those the sign is that many of the pole's objects have become uncertain at once.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.measurements import XX, YY
from polefuse.config.layout import SectorLayout
from polefuse.constants import SCORED_RADIUS_M, TOKENS_PER_POLE
from polefuse.fusion.interface import NO_SLOT, Coverage, FusedFrame
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.observations import FrameBatch
from polefuse.planner.value import Record, Records
from polefuse.results.tables import ObjectTable

# A candidate stands if its tokens have stayed within _MATCH_DISTANCE_M for this long.
_STANDING_FRAMES: Final = 7
# A report holds for this long. After that, its pole resends the token or reports an omission.
_REPORT_FRAMES: Final = 15
_MAX_GAP_FRAMES: Final = 60  # between two reports of one candidate
_MATCH_DISTANCE_M: Final = 2.0
# With this many recent tokens in one slot, a low score is a conclusion and not a lack of tokens.
_WEIGHED_TOKEN_COUNT: Final = 4
_MIN_PUBLISHED_SCORE: Final = 0.5
_NO_OBJECT: Final = -1
# A pole is starved while this share and number of its objects have an unsent token and over this
# variance, summed over both axes. The errors that begin then last for _STARVATION_FRAMES.
_STARVED_SHARE: Final = 0.25
_MIN_STARVED_COUNT: Final = 4
_STARVED_VARIANCE_M2: Final = 1.0
_STARVATION_FRAMES: Final = 50
# Its summary must also say that the grant would probably not have held a new object.
_MAX_NEW_CANDIDATE_PROBABILITY: Final = 0.25
_RECENT_FRAMES: Final = 5  # within which a slow camera repeats its reports

_CANDIDATE: Final = np.dtype(
    [
        ("position_m", "c16"),  # from the centre, of its newest token
        ("object_id", "i8"),
        ("token_count", "i8"),  # consecutive ones of that object
        ("first_m", "c16"),  # of the first of its consecutive tokens at one position
        ("first_frame", "i8"),
        ("token_frame", "i8"),
        ("report_frame", "i8"),  # the newest with its token, or with a summary that has it
        ("is_present", "?"),
    ],
    align=True,
)


@kernel
def _record_tokens(
    candidates: Records,
    frame: int,
    pole_rows: NDArray[np.int64],
    token_indices: NDArray[np.int64],
    positions_m: NDArray[np.complex128],
    object_ids: NDArray[np.int64],
    is_likely: NDArray[np.bool_],
) -> None:
    for row, pole in enumerate(pole_rows):
        candidate = candidates[pole, token_indices[row]]
        position_m = positions_m[row]
        is_standing = abs(position_m - candidate["first_m"]) < _MATCH_DISTANCE_M
        if not (candidate["is_present"] and is_standing):
            candidate["first_frame"], candidate["first_m"] = frame, position_m
        is_continued = candidate["object_id"] == object_ids[row] != _NO_OBJECT
        candidate["token_count"] = 1 + is_continued * candidate["token_count"]
        candidate["position_m"], candidate["object_id"] = position_m, object_ids[row]
        candidate["token_frame"] = frame
        candidate["report_frame"], candidate["is_present"] = frame, is_likely[row]


@internal_kernel
def _match_object(candidate: Record, objects: ObjectTable, intersection_row: int) -> bool:
    """Return whether the object of candidate or an adjacent one is published.

    If its object has moved away, candidate no longer counts as standing.
    """
    is_published = False
    for row in range(objects.offsets[intersection_row], objects.offsets[intersection_row + 1]):
        offset_m = complex(objects.position_xy_m[row, 0], objects.position_xy_m[row, 1])
        offset_m -= candidate["position_m"]
        is_adjacent = offset_m.real**2 + offset_m.imag**2 < _MATCH_DISTANCE_M**2
        is_own = objects.object_ids[row] == candidate["object_id"]
        if objects.scores[row] >= _MIN_PUBLISHED_SCORE:
            is_published |= is_adjacent or is_own
            candidate["is_present"] &= is_adjacent or not is_own
    return is_published


@internal_kernel
def _is_starved(
    candidates: Records, frame: int, objects: ObjectTable, intersection_row: int
) -> bool:
    """Return whether too many of one pole's candidates are uncertain for lack of their tokens."""
    start, end = objects.offsets[intersection_row], objects.offsets[intersection_row + 1]
    reported_count = starved_count = 0
    for candidate in candidates:
        is_recent = candidate["is_present"] and frame - candidate["report_frame"] <= _RECENT_FRAMES
        if is_recent and abs(candidate["position_m"]) < SCORED_RADIUS_M - _MATCH_DISTANCE_M:
            reported_count += 1
            for row in range(
                start, end if candidate["report_frame"] > candidate["token_frame"] else 0
            ):
                if objects.object_ids[row] == candidate["object_id"]:
                    covariance_m2 = objects.position_covariance_m2[row]
                    starved_count += covariance_m2[XX] + covariance_m2[YY] > _STARVED_VARIANCE_M2
    return starved_count >= max(_STARVED_SHARE * reported_count, _MIN_STARVED_COUNT)


@kernel
def _find_omissions(
    candidates: Records,
    starved_until_frames: NDArray[np.int64],
    frame: int,
    coverage: Coverage,
    pole_weights: NDArray[np.float32],
    intersection_rows: NDArray[np.int64],
    objects: ObjectTable,
) -> NDArray[np.bool_]:
    has_omission = np.zeros(len(intersection_rows), np.bool_)
    for pole, row in enumerate(intersection_rows):
        for index, candidate in enumerate(candidates[pole]):
            candidate["is_present"] &= not coverage.absent_tokens[pole, index]
            if coverage.is_token_alive[pole, index]:
                candidate["report_frame"] = frame
            age = frame - candidate["report_frame"]
            candidate["is_present"] &= pole_weights[pole] > 0 and age <= _MAX_GAP_FRAMES
            is_weighed = candidate["token_count"] >= _WEIGHED_TOKEN_COUNT
            if is_weighed and frame - candidate["token_frame"] <= _REPORT_FRAMES:
                continue
            has_stood = candidate["token_frame"] - candidate["first_frame"] >= _STANDING_FRAMES
            is_reported = candidate["is_present"] and has_stood and age <= _REPORT_FRAMES
            if is_reported and abs(candidate["position_m"]) < SCORED_RADIUS_M - _MATCH_DISTANCE_M:
                has_omission[pole] |= not _match_object(candidate, objects, row)
        is_grant_full = 0 < coverage.new_candidates[pole] < _MAX_NEW_CANDIDATE_PROBABILITY
        if is_grant_full and _is_starved(candidates[pole], frame, objects, row):
            starved_until_frames[pole] = frame + _STARVATION_FRAMES
        has_omission[pole] |= frame < starved_until_frames[pole]
    return has_omission


class OmissionMonitor:
    """Compares each result with the candidates of its own poles."""

    def __init__(self, layout: SectorLayout, bundle: ModelBundle, fusion: SectorFusion) -> None:
        self._bundle, self._fusion, self._rows = bundle, fusion, layout.pole_intersection_rows
        self._centres_m = layout.intersection_xy_m[self._rows] @ np.array([1, 1j])
        self._candidates = np.zeros((layout.pole_count, TOKENS_PER_POLE), _CANDIDATE)
        self._starved_until_frames = np.zeros(layout.pole_count, np.int64)

    def find_omissions(
        self, batch: FrameBatch, coverage: Coverage, fused: FusedFrame
    ) -> NDArray[np.bool_]:
        """Record batch, and return by pole whether its result may lack one of its candidates."""
        fusion, measurements, poles = self._fusion, batch.measurements, batch.pole_rows
        if not self._bundle.sensor_parameters:
            # A likely feature token can be clutter, which fusion rightly omits.
            return np.zeros(len(self._rows), np.bool_)
        origins_m, headings_rad = fusion.compute_pole_poses()
        positions_m = measurements.position_xy_m @ np.array([1, 1j])
        positions_m *= np.exp(1j * headings_rad)[poles]
        positions_m += (origins_m - self._centres_m)[poles]
        object_ids = fusion.slots.object_ids[fused.token_slots].astype(np.int64)
        object_ids[fused.token_slots == NO_SLOT] = _NO_OBJECT
        is_likely = measurements.objectness_log_ratio + self._bundle.object_log_odds > 0
        is_likely &= measurements.position_covariance_m2[:, XX] < np.inf
        tokens = poles, batch.token_indices, positions_m, object_ids, is_likely
        _record_tokens(self._candidates, batch.frame, *tokens)
        reports = batch.frame, coverage, fusion.pole_weights, self._rows
        return _find_omissions(
            self._candidates, self._starved_until_frames, *reports, fused.objects
        )
