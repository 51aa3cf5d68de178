"""Spreads the frames that an overloaded worker fuses evenly over its sectors and over time."""

from typing import Final

from polefuse.constants import MILLISECOND_NS
from polefuse.storage.values import NO_FRAME

# A sector or a worker never owes or is owed more frames than this.
_MAX_CREDIT: Final = 1.5
# Without it, a sector whose phase follows another's closely would always be too late.
_PRIORITY_PER_CREDIT_NS: Final = 10 * MILLISECOND_NS


class FrameCredit:
    """The frames that a sector, or with no parent a worker, may still fuse."""

    def __init__(self, parent: "FrameCredit | None" = None, phase_ns: int = 0) -> None:
        self._parent, self._credit = parent or self, 0.0
        self._phase_ns = phase_ns
        self._fused_frame = self._late_frame = NO_FRAME  # the newest ones
        self._late_sectors: dict[int, FrameCredit] = {}  # of a worker, the latest by phase

    @property
    def priority_ns(self) -> int:
        """By how much the sector's frames count as older in the worker's queue."""
        return round(self._credit * _PRIORITY_PER_CREDIT_NS)

    def claim_frame(self, frame: int, share: float) -> bool:
        """Return whether to fuse frame, if share of the frames that have uploads fit.

        Sectors of one phase get uploads for the same frames. If this sector's previous fusion has
        made another one too late, it therefore leaves frame to that sector.
        """
        rival = self._parent._late_sectors.get(self._phase_ns, self)
        is_fused = rival is self or not NO_FRAME < rival._late_frame == self._fused_frame
        if not is_fused:
            self._fused_frame = NO_FRAME
        if share < 1:
            is_fused &= share > 0 and self._credit + self._parent._credit + 2 * share >= 1
            for account in {self, self._parent}:
                account._add_credit(share - is_fused)
        if is_fused:
            self._fused_frame = frame
        return is_fused

    def refund_frame(self, frame: int) -> None:
        """Credit the claimed frame, which was too late. Other sectors may use only half of it."""
        self._fused_frame, self._late_frame = NO_FRAME, frame
        self._parent._late_sectors[self._phase_ns] = self
        self._add_credit(1)
        self._parent._add_credit(0.5)

    def _add_credit(self, frame_count: float) -> None:
        self._credit = min(max(self._credit + frame_count, -_MAX_CREDIT), _MAX_CREDIT)
