"""Converts between frames and the monotonic clock."""

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication.clock.group_clock import GroupClock
from polefuse.replication.interface import Instant
from polefuse.replication.limits import LIVE_FRAMES


class Timeline:
    """now is the time of the current input, which only the Replica sets."""

    def __init__(self, phase_ns: int, now: Instant) -> None:
        self.phase_ns = phase_ns
        self.now = now
        self.clock = GroupClock(now)

    def get_frame_at(self, unix_ns: int) -> int:
        """Return the newest frame captured at or before unix_ns."""
        return (unix_ns - self.phase_ns) // FRAME_PERIOD_NS

    def get_current_frame(self) -> int:
        """Return the newest captured frame by the group clock."""
        return (self.now.monotonic_ns + self.clock.offset_ns - self.phase_ns) // FRAME_PERIOD_NS

    def get_first_live_frame(self) -> int:
        """Return the oldest frame that is still taken over and streamed individually."""
        unix_ns = self.now.monotonic_ns + self.clock.offset_ns
        return (unix_ns - self.phase_ns) // FRAME_PERIOD_NS - (LIVE_FRAMES - 1)

    def get_capture_ns(self, frame: int) -> int:
        """Return the capture time of frame on the monotonic clock."""
        return frame * FRAME_PERIOD_NS + self.phase_ns - self.clock.offset_ns

    def get_age_ns(self, frame: int) -> int:
        """Return the time since the capture of frame."""
        return self.now.monotonic_ns - self.get_capture_ns(frame)
