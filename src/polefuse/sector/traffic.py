"""The wire bytes that a replica has granted and received, by radio sector."""

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.jit import nonallocating_kernel
from polefuse.sector.status import SectorCounters, UplinkCounters
from polefuse.wire.plan import Plan
from polefuse.wire.reassembly import Arrivals


@nonallocating_kernel
def _sum_by_sector(
    sector_indices: NDArray[np.int64],
    pole_rows: NDArray[np.int64],
    values: NDArray[np.int64],
    totals: NDArray[np.int64],
) -> int:
    """Fill totals, and return their sum."""
    total = 0
    for index in range(len(totals)):
        totals[index] = 0
    for position, row in enumerate(pole_rows):
        totals[sector_indices[row]] += values[position]
        total += values[position]
    return total


class TrafficMeter:
    """Adds the bytes of the poles of layout to counters, in total and by radio sector."""

    def __init__(self, layout: SectorLayout, counters: SectorCounters) -> None:
        parts, self._counters = layout.radio_layouts, counters
        self._uplinks = [counters.uplinks.setdefault(p.sector, UplinkCounters()) for p in parts]
        self._indices = np.arange(len(parts)).repeat([part.pole_count for part in parts])
        self._rows = np.arange(layout.pole_count)
        self._totals = np.zeros(len(parts), np.int64)
        self._plan: Plan | None = None
        self._granted_bytes: list[int] = []  # by _plan

    def add_grants(self, plan: Plan) -> None:
        """Count the grants of a fused frame."""
        if plan is not self._plan:
            _sum_by_sector(self._indices, self._rows, plan.byte_limits, self._totals)
            self._plan, self._granted_bytes = plan, self._totals.tolist()
        self._counters.granted_bytes += sum(self._granted_bytes)
        for uplink, byte_count in zip(self._uplinks, self._granted_bytes, strict=True):
            uplink.granted_bytes += byte_count

    def add_arrivals(self, arrivals: Arrivals, is_late: bool) -> None:
        """Count datagrams, which with is_late have arrived after their frame closed."""
        total = _sum_by_sector(self._indices, arrivals.pole_rows, arrivals.wire_bytes, self._totals)
        for counters, byte_count in zip(
            (self._counters, *self._uplinks), (total, *self._totals.tolist()), strict=True
        ):
            if is_late:
                counters.late_bytes += byte_count
            else:
                counters.arrived_bytes += byte_count
