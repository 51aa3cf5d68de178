"""Finds the sightings of different poles that may be one object, under given errors.

For sightings a and b at positions p with covariances R and ages t, and the object's velocity v,

    r = p_a - p_b + v (t_a - t_b)        S = R_a + R_b + var(v) (t_a - t_b)^2 I

and the likelihood ratio of one object against two is the density of r over that of objects.
"""

import cmath
import math
from typing import Any, Final

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.priors import Errors
from polefuse.fusion.calibration.state import (
    HEADING,
    LATENCY,
    MAX_MEMBERS,
    MAX_PAIRS,
    MAX_SIGHTING_AGE_FRAMES,
    RANGE_OFFSET,
    RANGE_SCALE,
    SURFACE_SHARE,
    WEDGE_COUNT,
    X,
    Y,
)
from polefuse.fusion.geometry import project_covariance, rotate_covariance
from polefuse.fusion.poles import BEARING_BIN_COUNT, find_bearing_bin
from polefuse.fusion.slots import Record, RecordArray
from polefuse.jit import internal_kernel, kernel
from polefuse.simd.arrays import load_vector, store_vector
from polefuse.simd.vectors import LANE_COUNT, Value, find_lowest_bit, get_lane_indices, pack_mask

_OBJECT_DENSITY_PER_M2: Final = 0.005
# Per sighting and axis: the error of its pole's estimate.
RESIDUAL_ERROR_M2: Final = 0.02
_MIN_RATIO: Final = 0.1
# The density of r is Student's t with 14 degrees of freedom, whose exponent is -8.
_DEGREES_OF_FREEDOM: Final = 14.0
# A pole's error for one object is independent again after this travel, or this time at rest.
_INDEPENDENT_TRAVEL_M: Final = 8.0
INDEPENDENT_REST_S: Final = 30.0


@internal_kernel
def measure_square(value: complex) -> float:
    """Return the squared length of value."""
    return value.real**2 + value.imag**2


@internal_kernel
def measure_length(value: complex) -> float:
    """Return abs(value), without the slow protection of hypot against overflow."""
    return math.sqrt(measure_square(value))


@internal_kernel
def find_wedge(offset_m: complex) -> int:
    """Return which of WEDGE_COUNT ranges of bearings from a pole contains offset_m."""
    return int(find_bearing_bin(offset_m.real, offset_m.imag) * WEDGE_COUNT // BEARING_BIN_COUNT)


@internal_kernel
def get_origin(group: Record, errors: Errors, member: int) -> complex:
    """Return the position of member's pole under errors."""
    return complex(group.origins_m[member] + complex(errors[member, X], errors[member, Y]))


@internal_kernel
def get_sighting(scene: Record, group: Record, sightings: RecordArray, row: int) -> Record:
    """Return the sighting of a scene row. sightings is [pole, TOKENS_PER_POLE]."""
    member = scene.members[row]
    return sightings[group.pole_rows[member], row - scene.starts[member]]


@internal_kernel
def get_position(scene: Record, row: int) -> complex:
    """Return where the object of row was when its pole saw it."""
    return complex(scene.x_m[row], scene.y_m[row])


@internal_kernel
def get_category(scene: Record, row: int) -> int:
    """Return the most probable category of the object of row."""
    return int(scene.categories[row])


@internal_kernel
def measure_speed(scene: Record, row: int) -> float:
    """Return the part of the speed of row that its variance does not explain."""
    excess = scene.vx_m_s[row] ** 2 + scene.vy_m_s[row] ** 2 - 2 * scene.velocity_m2_s2[row]
    return math.sqrt(max(0.0, excess))


@internal_kernel
def measure_novelty(speed_m_s: float, elapsed_s: float) -> float:
    """Return the number of independent measurements that an object's travel yields."""
    return min(1.0, speed_m_s * elapsed_s / _INDEPENDENT_TRAVEL_M)


@internal_kernel
def list_rows(scene: Record, group: Record, monitors: RecordArray, frame: int) -> None:
    """Give a row to each sighting of the members that are neither frozen nor silent."""
    scene.frame = frame
    for member in range(group.member_count):
        monitor = monitors[group.pole_rows[member]]
        is_recent = frame - monitor.upload_frame <= MAX_SIGHTING_AGE_FRAMES
        count = monitor.sighting_count if is_recent and not monitor.is_frozen else 0
        scene.starts[member + 1] = scene.starts[member] + count


@kernel
def project_sightings(
    scene: Record, group: Record, sightings: RecordArray, errors: Errors, member_mask: int
) -> None:
    """Write the rows of the members in member_mask under errors."""
    for member in range(group.member_count):
        if not member_mask >> member & 1:
            continue
        origin_m = get_origin(group, errors, member)
        rotation = cmath.rect(1.0, errors[member, HEADING])
        for row in range(scene.starts[member], scene.starts[member + 1]):
            scene.members[row] = member
            sighting = get_sighting(scene, group, sightings, row)
            direction, velocity = sighting.direction * rotation, sighting.velocity_m_s * rotation
            range_m = sighting.range_m * (1 + errors[member, RANGE_SCALE])
            range_m += errors[member, RANGE_OFFSET]
            range_m += errors[member, SURFACE_SHARE] * sighting.surface_m
            scene.x_m[row] = origin_m.real + range_m * direction.real
            scene.y_m[row] = origin_m.imag + range_m * direction.imag
            scene.xx_m2[row], scene.xy_m2[row], scene.yy_m2[row] = rotate_covariance(
                sighting.radial_m2 + RESIDUAL_ERROR_M2,
                0.0,
                sighting.tangential_m2 + RESIDUAL_ERROR_M2,
                direction.real,
                direction.imag,
            )
            scene.vx_m_s[row], scene.vy_m_s[row] = velocity.real, velocity.imag
            scene.velocity_m2_s2[row] = sighting.velocity_m2_s2
            age_s = (scene.frame - sighting.frame) * FRAME_PERIOD_S + sighting.reported_age_s
            scene.age_s[row] = age_s + errors[member, LATENCY]
            scene.existence[row] = sighting.existence
            scene.vehicle_probability[row] = sighting.vehicle_probability
            scene.categories[row] = sighting.category


@internal_kernel
def _read_scalar(array: Any, row: int) -> Any:
    return array[row]


def _define_residual(read: Any) -> Any:
    """Return the kernel for one other row, or for a block of them, depending on read."""

    @internal_kernel
    def compute_residual(scene: Record, row: int, other: int) -> tuple[Any, ...]:
        own_m2_s2, other_m2_s2 = scene.velocity_m2_s2[row], read(scene.velocity_m2_s2, other)
        gain = own_m2_s2 / (own_m2_s2 + other_m2_s2)
        vx_m_s = scene.vx_m_s[row] + gain * (read(scene.vx_m_s, other) - scene.vx_m_s[row])
        vy_m_s = scene.vy_m_s[row] + gain * (read(scene.vy_m_s, other) - scene.vy_m_s[row])
        interval_s = scene.age_s[row] - read(scene.age_s, other)
        motion_m2 = gain * other_m2_s2 * interval_s * interval_s
        return (
            scene.x_m[row] - read(scene.x_m, other) + vx_m_s * interval_s,
            scene.y_m[row] - read(scene.y_m, other) + vy_m_s * interval_s,
            scene.xx_m2[row] + read(scene.xx_m2, other) + motion_m2,
            scene.xy_m2[row] + read(scene.xy_m2, other),
            scene.yy_m2[row] + read(scene.yy_m2, other) + motion_m2,
            vx_m_s,
            vy_m_s,
        )

    return compute_residual


# (scene, row, other) -> x and y of r; xx, xy and yy of S; x and y of v.
compute_residual: Final = _define_residual(_read_scalar)
_compute_block_residuals: Final = _define_residual(load_vector)


@internal_kernel
def compute_ratio(x_m: Value, y_m: Value, xx: Value, xy: Value, yy: Value) -> Value:
    """Return the likelihood ratio of one object against two, from r and S."""
    determinant = xx * yy - xy * xy
    squared_distance = project_covariance(yy, -xy, xx, x_m, y_m) / determinant
    base = min(1 + squared_distance / _DEGREES_OF_FREEDOM, 100.0)
    area_m2 = 2 * math.pi * math.sqrt(determinant) * ((base**2) ** 2) ** 2
    return 1 / (_OBJECT_DENSITY_PER_M2 * area_m2)


@internal_kernel
def _find_block_pairs(scene: Record, row: int, start: int, row_count: int) -> int:
    """Write the ratios of row and the block at start to block_ratios. Return one bit per pair."""
    x_m, y_m, xx, xy, yy, _, _ = _compute_block_residuals(scene, row, start)
    own, other = scene.vehicle_probability[row], load_vector(scene.vehicle_probability, start)
    class_ratio = 0.1 + 1.5 * (own * other + (1 - own) * (1 - other))
    ratios = class_ratio * compute_ratio(x_m, y_m, xx, xy, yy)
    store_vector(scene.block_ratios, 0, ratios)
    is_other = load_vector(scene.members, start) != scene.members[row]
    is_other &= start + get_lane_indices() < row_count
    return int(pack_mask(is_other & (ratios > _MIN_RATIO)))


@kernel
def match_sightings(scene: Record, group: Record, member_mask: int) -> None:
    """List the pairs with a row of a member in member_mask, and set such rows' ratio_sums."""
    row_count, count = scene.starts[group.member_count], 0
    for row in range(row_count):
        for member in range(MAX_MEMBERS):
            scene.ratio_sums[row, member] = 0.0
    first_row = 0
    for member in range(group.member_count):
        if not member_mask >> member & 1:
            continue
        start_row, end_row = scene.starts[member], scene.starts[member + 1]
        first_row = end_row if first_row == start_row else first_row
        for row in range(start_row, end_row):
            for start in range(first_row, row_count, LANE_COUNT):
                lanes = _find_block_pairs(scene, row, start, row_count)
                while lanes:
                    lane = find_lowest_bit(lanes)
                    lanes &= lanes - 1
                    other, ratio = start + lane, scene.block_ratios[lane]
                    if other > row or not member_mask >> scene.members[other] & 1:
                        scene.pair_rows[count, 0], scene.pair_rows[count, 1] = row, other
                        scene.pair_ratios[count] = ratio
                        scene.ratio_sums[row, scene.members[other]] += ratio
                        scene.ratio_sums[other, member] += ratio
                        count += count < MAX_PAIRS - 1  # a crowd may have more
    scene.pair_count = count
