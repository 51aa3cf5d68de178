"""Estimates the centre of a road user's footprint from its box in the image.

The bottom edge of a box is the body's near side, so two cameras that project it disagree by
metres. Instead, an upright body of the class's typical shape is moved and scaled until its
projection fits the box, once for each of several headings. An edge that the image's border cuts
only says that the body reaches at least that far. The fits are averaged by their likelihoods.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.camera.geometry import CameraModel, Floats
from polefuse.camera.settings import MAX_RANGE_M
from polefuse.codec.detection_tokens import CLASS_SIZES_M
from polefuse.constants import CYCLIST
from polefuse.jit import internal_kernel, kernel
from polefuse.pole.labels import Role, get_label

# By class: the height, the share of the footprint's length that reaches it, and the standard
# deviations of the logarithms of the footprint's scale and of the height.
_SHAPES: Final = np.array(
    [
        [1.55, 0.55, 0.10, 0.12],
        [2.90, 0.90, 0.25, 0.25],
        [3.20, 1.00, 0.15, 0.08],
        [1.70, 0.30, 0.15, 0.15],
        [1.72, 0.40, 0.30, 0.08],
    ]
)
CLASS_HEIGHTS_M: Final = _SHAPES[:, 0]
_BICYCLE_HEIGHT_M: Final = 1.15  # its rider has another box
_WAIST_HEIGHT_SHARE: Final = 0.6
_CORNERS: Final = np.array([1 + 1j, -1 + 1j, -1 - 1j, 1 - 1j]) / 2
_HEADINGS: Final = np.exp(1j * np.pi * np.arange(8) / 8)
# The noise of an edge: in pixels of the detector's input, and as a share of the box's size.
_EDGE_NOISE_PX, _EDGE_NOISE_SHARE = 1.0, 0.03
_BORDER_MARGIN_PX: Final = 3.0  # of the detector's input
_STEP_COUNT: Final = 6
_STEP_LIMITS: Final = np.array([4.0, 4.0, 0.3, 0.3])
# It keeps a body near its first estimate if the border cuts most of its edges.
_POSITION_PRIOR_SIGMA_M: Final = 8.0
# What the fit does not model, such as headings between those tried, as a share of the body's
# diagonal: always, and for each edge that the border cuts.
_SHAPE_NOISE_SHARE, _CUT_NOISE_SHARE = 0.02, 0.03
_MIN_DEPTH_M: Final = 0.3
# For the left, top, right and bottom edge: the image's axis, and the outward direction on it.
_EDGE_AXES: Final = np.array([0, 1, 0, 1])
_EDGE_SIGNS: Final = np.array([-1.0, -1.0, 1.0, 1.0])


class Footprints(NamedTuple):
    """Pole-local. A box that does not stand on the ground within MAX_RANGE_M has NaN."""

    centres_m: Floats  # [box, 2]
    sigmas_m: Floats  # [box, 2]: along and across the line of sight from the pole


class _Problem(NamedTuple):
    """The fits of all boxes. Offsets from the footprint's centre are in the camera's axes.

    A state holds x, y, and the logarithms of the footprint's scale and of the height's.
    """

    edges: Floats  # [box, edge], normalized
    edge_variances: Floats  # [box, edge]
    is_cut: NDArray[np.bool_]  # [box, edge]
    level_offsets_m: Floats  # [box, heading, corner, 3]
    upright_offsets_m: Floats  # [box, corner, 3]
    priors: Floats  # [box, state]
    prior_variances: Floats  # [box, state]
    rotation: Floats
    origin_m: Floats  # the pole's foot in the camera's axes


def _build_bodies(model: CameraModel, names: Sequence[str]) -> tuple[Floats, Floats, Floats]:
    """Return the offsets of a _Problem, and the sigmas [box, 2] of the scale and the height."""
    labels = list(map(get_label, names))
    is_motorcycle = np.array([label.role is Role.MOTORCYCLE for label in labels])
    classes = np.where(is_motorcycle, CYCLIST, [label.class_index for label in labels])
    shapes, (lengths_m, widths_m) = _SHAPES[classes], CLASS_SIZES_M[:, classes, None]
    shapes[[label.role is Role.BICYCLE for label in labels] | is_motorcycle, 0] = _BICYCLE_HEIGHT_M
    base_m = lengths_m * _CORNERS.real + 1j * widths_m * _CORNERS.imag
    roof_m = base_m.real * shapes[:, 1:2] + 0.8j * base_m.imag
    corners_m = np.concatenate([base_m, base_m, roof_m], axis=1)[:, None] * _HEADINGS[:, None]
    heights_m = shapes[:, :1] * np.repeat([0, _WAIST_HEIGHT_SHARE, 1], len(_CORNERS))
    level_m = corners_m[..., None].view(np.float64) @ model.rotation[:, :2].T
    return level_m, heights_m[..., None] * model.rotation[:, 2], shapes[:, 2:]


@internal_kernel
def _linearize_edge(
    problem: _Problem, box: int, heading: int, edge: int, state: Floats, gradient: Floats
) -> float:
    """Return the residual of an edge, and set gradient to that of its prediction by state."""
    rotation, axis, sign = problem.rotation, _EDGE_AXES[edge], _EDGE_SIGNS[edge]
    scale, height_scale, outermost = np.exp(state[2]), np.exp(state[3]), -np.inf
    side_m = problem.origin_m[axis] + rotation[axis, 0] * state[0] + rotation[axis, 1] * state[1]
    ahead_m = problem.origin_m[2] + rotation[2, 0] * state[0] + rotation[2, 1] * state[1]
    for corner in range(problem.upright_offsets_m.shape[1]):
        level_m = problem.level_offsets_m[box, heading, corner]
        upright_m = problem.upright_offsets_m[box, corner]
        depth_m = max(ahead_m + scale * level_m[2] + height_scale * upright_m[2], _MIN_DEPTH_M)
        value = (side_m + scale * level_m[axis] + height_scale * upright_m[axis]) / depth_m
        if sign * value > outermost:
            outermost = sign * value
            gradient[0] = (rotation[axis, 0] - value * rotation[2, 0]) / depth_m
            gradient[1] = (rotation[axis, 1] - value * rotation[2, 1]) / depth_m
            gradient[2] = scale * (level_m[axis] - value * level_m[2]) / depth_m
            gradient[3] = height_scale * (upright_m[axis] - value * upright_m[2]) / depth_m
    if problem.is_cut[box, edge] and outermost > sign * problem.edges[box, edge]:
        for index in range(4):
            gradient[index] = 0
        return 0.0
    return float(problem.edges[box, edge] - sign * outermost)


@internal_kernel
def _improve_state(
    problem: _Problem, box: int, heading: int, state: Floats, covariance: Floats, scratch: Floats
) -> float:
    """Take a Gauss-Newton step, as one Kalman update per edge. Return the cost before it."""
    step, gradient, gain, cost = scratch[0], scratch[1], scratch[2], 0.0
    for row in range(4):
        step[row] = problem.priors[box, row] - state[row]
        cost += step[row] ** 2 / problem.prior_variances[box, row]
        for column in range(4):
            covariance[row, column] = (row == column) * problem.prior_variances[box, row]
    for edge in range(4):
        residual = _linearize_edge(problem, box, heading, edge, state, gradient)
        variance = problem.edge_variances[box, edge]
        cost += residual**2 / variance
        for row in range(4):
            gain[row] = 0
            for column in range(4):
                gain[row] += covariance[row, column] * gradient[column]
            variance += gradient[row] * gain[row]
            residual -= gradient[row] * step[row]
        for row in range(4):
            step[row] += gain[row] * residual / variance
            for column in range(4):
                covariance[row, column] -= gain[row] * gain[column] / variance
    excess = 1.0
    for row in range(4):
        excess = max(excess, abs(step[row]) / _STEP_LIMITS[row])
    for row in range(4):
        state[row] += step[row] / excess
    return cost


@kernel
def _fit_states(problem: _Problem, states: Floats, covariances: Floats, costs: Floats) -> None:
    """Improve states [box, heading, state], and set their covariances and costs."""
    scratch = np.empty((3, 4))
    for box in range(len(states)):
        for heading in range(len(_HEADINGS)):
            for _ in range(_STEP_COUNT):
                costs[box, heading] = _improve_state(
                    problem, box, heading, states[box, heading], covariances[box, heading], scratch
                )


def _fit_bodies(problem: _Problem) -> tuple[Floats, Floats]:
    """Return the mean [box, 2] and the covariance of each centre."""
    states = problem.priors[:, None].repeat(len(_HEADINGS), axis=1)
    covariances, costs = np.empty((*states.shape, 4)), np.empty(states.shape[:2])
    _fit_states(problem, states, covariances, costs)
    shares = np.exp((costs.min(axis=1, keepdims=True) - costs) / 2)
    shares /= shares.sum(axis=1, keepdims=True)
    centres_m = np.einsum("bh,bhi->bi", shares, states[..., :2])
    offsets_m = states[..., :2] - centres_m[:, None]
    spreads_m2 = covariances[..., :2, :2] + offsets_m[..., None] * offsets_m[..., None, :]
    return centres_m, np.einsum("bh,bhij->bij", shares, spreads_m2)


def estimate_footprints(
    model: CameraModel, boxes_px: Floats, names: Sequence[str], input_scale: float
) -> Footprints:
    """Locate boxes_px [box, 4]: left, top, right and bottom. names holds their classes.

    input_scale is the detector's pixels per pixel of model.
    """
    if not len(boxes_px):
        return Footprints(np.zeros((0, 2)), np.zeros((0, 2)))
    limits_px = np.array([0, 0, *model.size_px])
    boxes_px = boxes_px.clip(0, model.size_px * 2)
    midpoints_px = np.repeat((boxes_px[:, None, :2] + boxes_px[:, None, 2:]) / 2, 4, axis=1)
    midpoints_px[:, range(4), _EDGE_AXES] = boxes_px
    edges = model.normalize_pixels(midpoints_px).reshape(-1, 4, 2)[:, range(4), _EDGE_AXES]
    sizes_px = np.tile(boxes_px[:, 2:] - boxes_px[:, :2], 2)
    noises_px = np.hypot(_EDGE_NOISE_PX / input_scale, _EDGE_NOISE_SHARE * sizes_px)
    is_cut = np.abs(boxes_px - limits_px) < _BORDER_MARGIN_PX / input_scale
    level_offsets_m, upright_offsets_m, shape_sigmas = _build_bodies(model, names)
    near_sides_m = model.locate_pixels(midpoints_px[:, 3])
    is_valid, priors = np.hypot(*near_sides_m.T) < MAX_RANGE_M, np.zeros((len(boxes_px), 4))
    priors[is_valid, :2] = near_sides_m[is_valid]
    position_sigmas_m = np.full((len(boxes_px), 2), _POSITION_PRIOR_SIGMA_M)
    arrays = (
        edges,
        (noises_px / model.focal_length_px) ** 2,
        is_cut,
        level_offsets_m,
        upright_offsets_m,
        priors,
        np.hstack([position_sigmas_m, shape_sigmas]) ** 2,
        model.rotation,
        model.transform_points(np.zeros(3)),
    )
    problem = _Problem._make(map(np.ascontiguousarray, arrays))
    centres_m, covariances_m2 = _fit_bodies(problem)
    bearings = np.exp(1j * np.arctan2(centres_m[:, 1], centres_m[:, 0]))
    axes = (bearings[:, None] * np.array([1, 1j]))[..., None].view(np.float64)
    sigmas_m = np.sqrt(np.einsum("bai,bij,baj->ba", axes, covariances_m2, axes))
    diagonals_m = 2 * np.linalg.norm(problem.level_offsets_m[:, 0, 0], axis=1)
    noise_shares = _SHAPE_NOISE_SHARE + _CUT_NOISE_SHARE * is_cut.sum(axis=1)
    sigmas_m = np.hypot(sigmas_m, (noise_shares * diagonals_m)[:, None])
    centres_m[~is_valid] = sigmas_m[~is_valid] = np.nan
    return Footprints(centres_m, sigmas_m)
