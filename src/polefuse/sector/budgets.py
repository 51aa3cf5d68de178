"""What the poles of one radio sector may send in a frame (P4)."""

import numpy as np
from numpy.typing import NDArray

from polefuse.config.placement import choose_hello_period
from polefuse.config.site import Sector
from polefuse.wire.hello import KEEPALIVE_STRIDE, compute_hello_bytes


def list_hello_bytes(
    pole_ids: NDArray[np.int64], hello_period: int, extra_header_bytes: int
) -> list[int]:
    """Return the wire bytes of the hellos of pole_ids, by frame modulo hello_period."""
    return [
        int(compute_hello_bytes(pole_ids, frame, hello_period, extra_header_bytes).sum())
        for frame in range(hello_period)
    ]


class RadioBudget:
    """The budget of the radio sector sector, which has poles.

    Attributes:
        rows: Those of its poles, in the layout of its shard.
        pole_share_bytes: The byte limit that all its poles can have together, in any frame.
        hello_stride: The hello slots per slot that a pole with grants needs; over 1 after a lower
            budget. It is a power of two, so the slots that it keeps are those of keep-alive hellos.
    """

    def __init__(self, sector: Sector, first_row: int, extra_header_bytes: int) -> None:
        self._pole_ids = np.array([pole.id for pole in sector.poles], np.int64)
        self.sector_id, self.budget_bytes = sector.id, sector.budget_bytes
        self.rows = range(first_row, first_row + len(self._pole_ids))
        self._period, self._extra_header_bytes = sector.hello_period, extra_header_bytes
        # A removed pole is included: it has no valid key, so nothing can tell it to stop.
        used_ids = np.array(sector.used_pole_ids)
        self._hello_bytes = list_hello_bytes(used_ids, self._period, extra_header_bytes)
        self.pole_share_bytes = max(self.budget_bytes - max(self._hello_bytes), 0) // len(self.rows)
        ratio = max(choose_hello_period(sector) // self._period, 1)
        self.hello_stride = 1 << ratio.bit_length() - 1

    def get_hello_bytes(self, frame: int) -> int:
        """Return the wire bytes that hellos may take in frame."""
        return self._hello_bytes[frame % self._period]

    def compute_available_bytes(self, frame: int) -> int:
        """Return the wire bytes that the grants of frame may total."""
        return max(self.budget_bytes - self._hello_bytes[frame % self._period], 0)

    def compute_spare_hello_bytes(self, frame: int) -> NDArray[np.int64]:
        """Return the bytes of each pole's hello in frame, if an upload may take its place."""
        pole_ids, period = self._pole_ids, self._period
        slot_bytes = compute_hello_bytes(pole_ids, frame, period, self._extra_header_bytes)
        # The reservation for IPv6 can exceed a budget that holds the hellos of IPv4.
        slot_bytes = slot_bytes * self.budget_bytes // max(*self._hello_bytes, self.budget_bytes, 1)
        # Neighbouring poles keep different keep-alive slots, which would be in consecutive frames.
        slots = (frame + pole_ids) // period + KEEPALIVE_STRIDE * pole_ids
        return np.where(slots % self.hello_stride, slot_bytes, 0)
