"""Measures how long one shard's quorum takes to decide its owner's frames.

journal/slow-survivor.md gives the measurements.
"""

from collections import deque
from statistics import median_low
from typing import Final

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from polefuse.replication.limits import LIVE_FRAMES

# A decision by this offset from capture leaves time to reach the subscribers.
_LATEST_DECISION_NS: Final = DEADLINE_NS - 20 * MILLISECOND_NS
# One stall lengthens the frames of at most two blocks, so it does not move their median.
_BLOCK_FRAMES, _BLOCK_COUNT = LIVE_FRAMES, 5
# That median is about the 92nd percentile of the durations, and this multiple the 99th.
_TAIL_FACTOR: Final = 1.2


class CommitMeter:
    """A duration runs from the close of a frame until its owner learns the decision.

    Attributes:
        latest_close_offset_ns: From capture. A frame that closes later may be decided too late.
    """

    def __init__(self) -> None:
        self.latest_close_offset_ns = _LATEST_DECISION_NS
        self._close_times_ns: dict[int, int] = {}  # monotonic, by undecided frame
        self._block = self._block_max_ns = 0
        self._maxima_ns = deque([0] * _BLOCK_COUNT, _BLOCK_COUNT)  # of the previous blocks

    def record_close(self, frame: int, now_ns: int) -> None:
        """Record that this replica, as the owner, has closed frame."""
        self._close_times_ns[frame] = now_ns
        if len(self._close_times_ns) > 2 * LIVE_FRAMES:
            del self._close_times_ns[min(self._close_times_ns)]

    def record_decision(self, frame: int, now_ns: int, is_own: bool) -> None:
        """Record any decision. Blocks without own proposals replace the earlier measurements."""
        if (block := frame // _BLOCK_FRAMES) > self._block:
            self._maxima_ns.append(self._block_max_ns)
            self._block, self._block_max_ns = block, 0
            tail_ns = round(_TAIL_FACTOR * median_low(self._maxima_ns))
            self.latest_close_offset_ns = _LATEST_DECISION_NS - tail_ns
        if is_own and (close_ns := self._close_times_ns.pop(frame, None)) is not None:
            self._block_max_ns = max(self._block_max_ns, now_ns - close_ns)
