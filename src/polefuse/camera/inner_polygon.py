"""Fits a polygon of few vertices inside the marked cells of a grid."""

import itertools
from collections.abc import Iterator
from typing import Final

import cv2
import numpy as np
from numpy.typing import NDArray

_Vertices = NDArray[np.int32]  # [vertex, 2]: the column and the row
_Grid = NDArray[np.uint8]

_TOLERANCE: Final = 1.5  # in cells, by which the polygon may exceed the marked ones
_MARGIN: Final = 4  # of unmarked cells, around the grid
_MAX_INITIAL_VERTEX_COUNT: Final = 28  # bounds the time of the search
_NO_POLYGON: Final[_Vertices] = np.zeros((0, 2), np.int32)


def _measure_distances(grid: _Grid) -> NDArray[np.float32]:
    """Return each cell's distance to the nearest zero of grid."""
    return np.asarray(cv2.distanceTransform(grid, cv2.DIST_L2, cv2.DIST_MASK_PRECISE), np.float32)


def _trace_outline(grid: _Grid, is_excluded: NDArray[np.bool_], tolerance: float) -> _Vertices:
    """Return the outline of the largest part of grid.

    It passes each hole with a cell of is_excluded, which it reaches by an edge there and back.
    """
    contours, hierarchy = cv2.findContours(grid, cv2.RETR_CCOMP, cv2.CHAIN_APPROX_SIMPLE)
    if not contours:
        return _NO_POLYGON
    index = int(np.argmax(list(map(cv2.contourArea, contours))))
    outline = cv2.approxPolyDP(contours[index], tolerance, True).reshape(-1, 2)
    for contour in itertools.compress(contours, hierarchy[0, :, 3] == index):
        hole = cv2.approxPolyDP(contour, tolerance, True).reshape(-1, 2)
        if (_fill_polygon(grid.shape, np.asarray(contour, np.int32)) & is_excluded).any():
            distances = np.linalg.norm(outline[:, None] - hole, axis=2)
            outer, inner = np.unravel_index(distances.argmin(), distances.shape)
            parts = outline[: outer + 1], hole[inner:], hole[: inner + 1], outline[outer:]
            outline = np.concatenate(parts)
    return np.asarray(outline, np.int32)


def _fill_polygon(shape: tuple[int, ...], vertices: _Vertices) -> NDArray[np.bool_]:
    grid = np.zeros(shape, np.uint8)
    cv2.fillPoly(grid, [vertices], (1,))  # by the even-odd rule, like find_inner_points
    return grid.view(np.bool_)


def _list_reductions(vertices: _Vertices, shape: tuple[int, ...]) -> Iterator[_Vertices]:
    """Yield the polygons that lack a vertex, or an edge whose neighbours are extended instead."""
    points = vertices @ np.array([1, 1j])
    for index in range(len(vertices)):
        yield np.delete(vertices, index, axis=0)
        before, start, end, after = points.take(range(index - 1, index + 3), mode="wrap")
        if determinant := ((start - before).conjugate() * (after - end)).imag:
            share = ((end - before).conjugate() * (after - end)).imag / determinant
            corner = before + share * (start - before)
            if 0 <= corner.real < shape[1] and 0 <= corner.imag < shape[0]:
                merged = vertices.copy()
                merged[index] = round(corner.real), round(corner.imag)
                yield np.delete(merged, (index + 1) % len(vertices), axis=0)


def fit_inner_polygon(is_marked: NDArray[np.bool_], max_vertex_count: int) -> _Vertices:
    """Return a polygon over much of is_marked [row, column], which it exceeds by at most 2 cells.

    It may have no vertices. Its holes follow the even-odd rule.
    """
    is_marked = np.pad(is_marked, _MARGIN)
    depths = _measure_distances(is_marked.astype(np.uint8))
    is_excluded = _measure_distances((~is_marked).astype(np.uint8)) > _TOLERANCE + 0.5

    def count_cells(vertices: _Vertices) -> int:
        is_inside = _fill_polygon(is_marked.shape, vertices)
        count = int(np.count_nonzero(is_inside & is_marked))
        return -1 if (is_inside & is_excluded).any() else count

    erosion = 0.0
    while erosion < depths.max():
        grid = (depths > erosion).astype(np.uint8)
        vertices = _trace_outline(grid, is_excluded, _TOLERANCE + erosion)
        if 2 < len(vertices) <= _MAX_INITIAL_VERTEX_COUNT:
            while len(vertices) > max_vertex_count:
                vertices = max(_list_reductions(vertices, grid.shape), key=count_cells)
            if count_cells(vertices) > 0:
                return vertices - _MARGIN
        erosion = 0.5 + 1.3 * erosion
    return _NO_POLYGON
