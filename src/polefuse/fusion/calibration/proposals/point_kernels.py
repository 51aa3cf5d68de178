"""The loops of a search. Points have POINT_DTYPE, share their axes, and are sorted by time_s."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.fusion.calibration.matching import measure_length, measure_square
from polefuse.fusion.calibration.state import VEHICLE_CATEGORY
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import load_vector
from polefuse.simd.vectors import LANE_COUNT, find_lowest_bit, get_lane_indices, pack_mask

_MAX_RESIDUAL_M: Final = 6.0
_MATCH_WINDOW_S: Final = 0.9  # over which a reference point is extrapolated
_INTERVAL_COST_M2_S2: Final = 2.0  # prefers the nearest in time among the points of one track
# The squared gate is _MIN_GATE_M squared, plus _GATE_FACTOR times the variance per axis.
_MIN_GATE_M: Final = 0.7
_GATE_FACTOR: Final = 3.0
_SPEED_TOLERANCE_M_S: Final = 0.7
_SPEED_TOLERANCE_SHARE: Final = 0.25
_CROWD_RADIUS_M: Final = 2.0
_VOTE_WINDOW_S: Final = 0.35
_MAX_PAIR_COUNT: Final = 768  # for vehicles, and for the other road users
_MAX_LAG_S: Final = 10.0
_GRID_WIDTH: Final = 160
_MIN_TURN_COSINE: Final = 0.85  # between a pair's velocities, under a rotation that it votes for


# For a point, the nearest reference point of a road user with a similar velocity.
_MATCH_DTYPE: Final = np.dtype(
    [
        ("row", np.int64),  # -1 if there is none within _MAX_RESIDUAL_M
        ("residual_m", np.complex128),  # where the reference expects it, minus its position
        ("gate_m", np.float64),
        ("crowd_size", np.float64),  # road users within _CROWD_RADIUS_M, with the nearest one
        ("score", np.float64),  # from 1 without a residual to 0 at the gate and beyond
    ]
)


class Votes(NamedTuple):
    """Pairs of a point and a reference point of the same time, which may be one road user."""

    sources_m: NDArray[np.complex128]
    targets_m: NDArray[np.complex128]
    turns: NDArray[np.complex128]  # the rotation of unit length between the velocities, or 0
    weights: NDArray[np.float64]


@internal_kernel
def _is_same_kind(point: Record, other: Record) -> bool:
    """Return whether both are vehicles or neither is. Detectors confuse the other categories."""
    return bool((point.category == VEHICLE_CATEGORY) == (other.category == VEHICLE_CATEGORY))


@internal_kernel
def _is_similar(point: Record, other: Record, difference_m2_s2: float) -> bool:
    """Return whether the velocities, which differ by the root of the last, may be the same."""
    tolerance_m2_s2 = _SPEED_TOLERANCE_M_S**2 + point.velocity_m2_s2 + other.velocity_m2_s2
    tolerance_m2_s2 += _SPEED_TOLERANCE_SHARE**2 * measure_square(other.velocity_m_s)
    return bool(not point.has_velocity or difference_m2_s2 < tolerance_m2_s2)


@internal_kernel
def _predict_position(other: Record, time_s: float) -> complex:
    return complex(other.position_m + other.velocity_m_s * (time_s - other.time_s))


@internal_kernel
def _match_point(
    match: Record, point: Record, reference: RecordArray, rows: NDArray[np.int64]
) -> None:
    """Fill match from the rows of reference that are near point."""
    best_cost = np.inf
    match.row, match.residual_m, match.gate_m, match.crowd_size, match.score = -1, 1e3, 1, 1, 0
    for row in rows:
        other = reference[row]
        residual_m = _predict_position(other, point.time_s) - point.position_m
        cost = (
            measure_square(residual_m) + _INTERVAL_COST_M2_S2 * (point.time_s - other.time_s) ** 2
        )
        if cost >= best_cost or not _is_same_kind(point, other):
            continue
        if _is_similar(point, other, measure_square(point.velocity_m_s - other.velocity_m_s)):
            best_cost, match.row, match.residual_m = cost, row, residual_m
    if match.row < 0:
        return
    best, own_count, near_count = reference[match.row], 0, 0
    variance_m2 = point.variance_m2 + best.variance_m2
    variance_m2 += (point.time_s - best.time_s) ** 2 * min(best.velocity_m2_s2, 1.0)
    match.gate_m = np.sqrt(_MIN_GATE_M**2 + _GATE_FACTOR * variance_m2)
    match.score = max(1 - measure_square(match.residual_m) / match.gate_m**2, 0.0)
    for row in rows[: len(rows) * (match.score > 0)]:
        offset_m = _predict_position(reference[row], point.time_s) - point.position_m
        is_near = measure_square(offset_m) < _CROWD_RADIUS_M**2
        near_count += is_near
        own_count += is_near and reference[row].object_id == best.object_id
    match.crowd_size = max(near_count, 1) / max(own_count, 1)


@kernel
def match_points(points: RecordArray, reference: RecordArray) -> RecordArray:
    """Return the _MATCH_DTYPE of each point in reference, whose points must have velocities."""
    matches, rows = np.empty(len(points), _MATCH_DTYPE), np.empty(len(reference), np.int64)
    # The reference as four columns: x and y at the time of points[0], and their rates.
    size, start, end = len(reference) + LANE_COUNT, 0, 0
    columns = np.empty(4 * size, np.float32)
    for index, point in enumerate(points):
        while start < len(reference) and reference[start].time_s < point.time_s - _MATCH_WINDOW_S:
            start += 1
        end, count, elapsed_s = max(start, end), 0, point.time_s - points[0].time_s
        while end < len(reference) and reference[end].time_s < point.time_s + _MATCH_WINDOW_S:
            position_m = _predict_position(reference[end], points[0].time_s)
            columns[end], columns[end + size] = position_m.real, position_m.imag
            columns[end + 2 * size] = reference[end].velocity_m_s.real
            columns[end + 3 * size] = reference[end].velocity_m_s.imag
            end += 1
        for row in range(start, end, LANE_COUNT):
            x_m = load_vector(columns, row) + load_vector(columns, row + 2 * size) * elapsed_s
            y_m = (
                load_vector(columns, row + size) + load_vector(columns, row + 3 * size) * elapsed_s
            )
            square_m2 = (x_m - point.position_m.real) ** 2 + (y_m - point.position_m.imag) ** 2
            lanes = pack_mask((square_m2 < _MAX_RESIDUAL_M**2) & (row + get_lane_indices() < end))
            while lanes:
                rows[count], count, lanes = (
                    row + find_lowest_bit(lanes),
                    count + 1,
                    lanes & lanes - 1,
                )
        _match_point(matches[index], point, reference, rows[:count])
    return matches


@kernel
def list_votes(points: RecordArray, reference: RecordArray, order: NDArray[np.int64]) -> Votes:
    """Pair the points at the indices in order, up to a limit. Each has a total weight of 1."""
    values, weights = (
        np.zeros((3, 2 * _MAX_PAIR_COUNT), np.complex128),
        np.zeros(2 * _MAX_PAIR_COUNT),
    )
    times_s, counts, count = reference["time_s"], np.zeros(2, np.int64), 0
    for index in order:
        point, first = points[index], count
        kind, speed_m_s = (
            int(point.category == VEHICLE_CATEGORY),
            measure_length(point.velocity_m_s),
        )
        for other in reference[np.searchsorted(times_s, point.time_s - _VOTE_WINDOW_S) :]:
            if other.time_s > point.time_s + _VOTE_WINDOW_S or counts[kind] == _MAX_PAIR_COUNT:
                break
            difference_m2_s2 = (speed_m_s - measure_length(other.velocity_m_s)) ** 2
            if _is_same_kind(point, other) and _is_similar(point, other, difference_m2_s2):
                turn = other.velocity_m_s * point.velocity_m_s.conjugate()
                values[0, count] = point.position_m
                values[1, count] = _predict_position(other, point.time_s)
                values[2, count] = point.has_velocity * turn * (1 / (measure_length(turn) + 1e-9))
                count, counts[kind] = count + 1, counts[kind] + 1
        weights[first:count] = 1 / max(count - first, 1)
    return Votes(values[0, :count], values[1, :count], values[2, :count], weights[:count])


@kernel
def list_lags(points: RecordArray, reference: RecordArray) -> NDArray[np.float64]:
    """Return for each point how long ago each road user of reference passed its position."""
    lags_s, count = np.empty(4 * _MAX_PAIR_COUNT), 0
    for point in points[::-1]:
        for other in reference[np.searchsorted(reference["time_s"], point.time_s - _MAX_LAG_S) :]:
            if other.time_s > point.time_s + _MAX_LAG_S or count == len(lags_s):
                break
            offset_m, velocity_m_s = point.position_m - other.position_m, other.velocity_m_s
            along_s = (offset_m * velocity_m_s.conjugate()).real / measure_square(velocity_m_s)
            is_on_path = measure_square(offset_m - along_s * velocity_m_s) < 1.0
            if is_on_path and abs(along_s) < _VOTE_WINDOW_S and _is_same_kind(point, other):
                lags_s[count], count = point.time_s - other.time_s - along_s, count + 1
    return lags_s[:count]


@kernel
def vote_for_shifts(
    votes: Votes, rotations: NDArray[np.complex128]
) -> tuple[NDArray[np.complex128], NDArray[np.float64]]:
    """Return for each rotation of the sources the shift that most pairs need, and their weight.

    This is a Hough transform over squares of 2 m, which overlap by half.
    """
    grid, cells = np.zeros(_GRID_WIDTH**2, np.float32), np.empty(len(votes.weights), np.int64)
    shifts_m, scores = np.zeros(len(rotations), np.complex128), np.zeros(len(rotations))
    half_width = _GRID_WIDTH // 2
    for index, rotation in enumerate(rotations):
        count = 0
        for pair, turn in enumerate(votes.turns):
            shift_m = votes.targets_m[pair] - rotation * votes.sources_m[pair]
            is_aligned = turn == 0 or (turn * rotation.conjugate()).real > _MIN_TURN_COSINE
            if is_aligned and measure_square(shift_m) < (half_width - 2) ** 2:
                cell = int(shift_m.real + half_width) * _GRID_WIDTH + int(shift_m.imag + half_width)
                cells[count], count = cell, count + 1
                for corner in (cell, cell + 1, cell + _GRID_WIDTH, cell + _GRID_WIDTH + 1):
                    grid[corner] += votes.weights[pair]
        for cell in cells[:count]:
            for corner in (cell, cell + 1, cell + _GRID_WIDTH, cell + _GRID_WIDTH + 1):
                if grid[corner] > scores[index]:
                    x_m, y_m = divmod(corner, _GRID_WIDTH)
                    scores[index] = grid[corner]
                    shifts_m[index] = complex(x_m - half_width, y_m - half_width)
                grid[corner] = 0.0
    return shifts_m, scores
