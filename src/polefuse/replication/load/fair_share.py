"""Spreads the frames that an overloaded worker fuses evenly over its sectors and over time."""

from typing import Final

from polefuse.constants import MILLISECOND_NS

# A sector or a worker never owes or is owed more frames than this.
_MAX_CREDIT: Final = 1.5
# Without it, a sector whose phase follows another's closely would always be too late.
_PRIORITY_PER_CREDIT_NS: Final = 10 * MILLISECOND_NS


class FrameCredit:
    """The frames that a sector, or with no parent a worker, may still fuse."""

    def __init__(self, parent: "FrameCredit | None" = None) -> None:
        self._parent, self._credit = parent or self, 0.0
        self._turn_ns = 0  # of its latest fusion, or of a frame that it missed despite precedence
        self._preferred_ns: int | None = None  # the capture of a frame that has precedence
        self._claims_ns: dict[FrameCredit, int] = {}  # of a worker, the unfused captures by sector

    @property
    def priority_ns(self) -> int:
        """By how much the sector's frames count as older in the worker's queue."""
        return round(self._credit * _PRIORITY_PER_CREDIT_NS)

    def claim_frame(self, capture_ns: int, share: float) -> bool:
        """Return whether to fuse the frame of capture_ns, if share of those with uploads fit."""
        is_fused = share >= 1 or (
            share > 0 and self._credit + self._parent._credit + 2 * share >= 1
        )
        if share < 1:
            for account in {self, self._parent}:
                account._add_credit(share - is_fused)
        if is_fused:
            self._end_precedence()
            self._parent._claims_ns[self] = capture_ns
        return is_fused

    def start_fusion(self, time_ns: int, duration_ns: int, latest_offset_ns: int) -> bool:
        """Return whether a fusion of duration_ns may start at time_ns.

        It may not if a sector that has waited longer could then not start by latest_offset_ns.
        """
        claims_ns = self._parent._claims_ns.items()
        self._parent._claims_ns = {
            sector: capture_ns
            for sector, capture_ns in claims_ns
            if sector is not self and time_ns < capture_ns + latest_offset_ns
        }
        for sector, capture_ns in self._parent._claims_ns.items():
            is_blocked = capture_ns + latest_offset_ns < time_ns + duration_ns
            if is_blocked and sector._turn_ns < self._turn_ns:
                sector._preferred_ns = capture_ns
                return False
        self._turn_ns, self._preferred_ns = time_ns, None
        return True

    def refund_frame(self) -> None:
        """Credit the claimed frame, which was not fused. Other sectors may use only half of it."""
        self._parent._claims_ns.pop(self, None)
        self._add_credit(1)
        self._parent._add_credit(0.5)

    def _end_precedence(self) -> None:
        """A sector that cannot use its turn, as without uploads, must not starve the others."""
        if self._preferred_ns is not None:
            self._turn_ns, self._preferred_ns = self._preferred_ns, None

    def _add_credit(self, frame_count: float) -> None:
        self._credit = min(max(self._credit + frame_count, -_MAX_CREDIT), _MAX_CREDIT)
