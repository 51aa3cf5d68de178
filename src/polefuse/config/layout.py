"""The geometry and frame schedule of one sector."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_NS


class IntersectionRange(NamedTuple):
    """A range beyond the default. Without approaches_m, its whole circle is published."""

    row: int
    range_m: float
    approaches_m: tuple[tuple[tuple[int, int], ...], ...] = ()  # anticlockwise, from the centre


@dataclass(frozen=True, eq=False)
class SectorLayout:
    """One array per field for a sector's intersections and poles.

    An ID is unique across the site; a row is an index into these arrays. Sector coordinates are
    metres east (x) and north (y) of a fixed origin. Pole-local coordinates have their origin at
    the pole, x along pole_heading_rad and y to its left.
    """

    sector: int
    phase_ns: int
    intersection_ids: NDArray[np.int64]  # [intersection]
    intersection_xy_m: NDArray[np.float64]  # [intersection, 2], sector coordinates
    pole_ids: NDArray[np.int64]  # [pole]
    pole_intersection_rows: NDArray[np.int64]  # [pole]
    pole_xy_m: NDArray[np.float64]  # [pole, 2], sector coordinates
    pole_heading_rad: NDArray[np.float64]  # [pole], anticlockwise from east
    pole_latency_s: NDArray[np.float64] | float = 0.0  # [pole], that it does not report
    ranges: tuple[IntersectionRange, ...] = ()  # by ascending row
    # In a shard of several radio sectors, those with poles, in the order of their rows.
    parts: tuple["SectorLayout", ...] = ()

    @property
    def radio_layouts(self) -> tuple["SectorLayout", ...]:
        """The layout of each radio sector that has poles, in the coordinates of this one."""
        return self.parts or (self,)

    @property
    def intersection_count(self) -> int:
        return len(self.intersection_ids)

    @property
    def pole_count(self) -> int:
        return len(self.pole_ids)

    def get_capture_ns(self, frame: int) -> int:
        """Return the Unix time at which frame is captured."""
        return frame * FRAME_PERIOD_NS + self.phase_ns

    def get_frame(self, unix_ns: int) -> int:
        """Return the newest frame captured at or before unix_ns."""
        return (unix_ns - self.phase_ns) // FRAME_PERIOD_NS
