"""The median of the members' wall clocks, held as an offset from the monotonic clock."""

import msgspec

from polefuse.replication.interface import Instant
from polefuse.replication.limits import CLOCK_SAMPLE_LIFETIME_NS
from polefuse.replication.messages import Echo, Summary


class _Sample(msgspec.Struct, frozen=True, gc=False):
    """Bounds on a peer's wall clock minus the local monotonic clock."""

    lowest_ns: int
    highest_ns: int
    taken_ns: int

    def clamp_offset(self, offset_ns: int) -> int:
        return max(self.lowest_ns, min(offset_ns, self.highest_ns))


class GroupClock:
    """Group time is monotonic_ns + offset_ns.

    A sample is an interval as wide as its round trip, and moves the clock only as far as it proves
    it wrong. A heartbeat that waited in a queue or behind a pause therefore changes nothing.
    """

    def __init__(self, now: Instant) -> None:
        self.offset_ns = now.wall_ns - now.monotonic_ns
        self.is_synchronized = False
        self._samples: dict[int, _Sample] = {}

    def add_sample(self, now: Instant, node: int, summary: Summary, echo: Echo) -> None:
        """Update the clock from a member's heartbeat that echoes one of this incarnation."""
        round_trip_ns = echo.compute_round_trip_ns(now.monotonic_ns)
        lowest_ns = summary.wall_ns - now.monotonic_ns
        sample = _Sample(lowest_ns, lowest_ns + round_trip_ns, now.monotonic_ns)
        self._samples[node] = sample
        own_offset_ns = now.wall_ns - now.monotonic_ns
        if not self.is_synchronized:
            self.is_synchronized = True
            if summary.group_ns is None:
                # Two clocks have no median. The earlier one cannot expire or preempt anything.
                self.offset_ns = min(own_offset_ns, sample.highest_ns)
            else:
                correction_ns = summary.group_ns - summary.wall_ns
                self.offset_ns = sample.clamp_offset(own_offset_ns - correction_ns) + correction_ns
        peer_offsets_ns = [
            sample.clamp_offset(self.offset_ns)
            for sample in self._samples.values()
            if now.monotonic_ns - sample.taken_ns < CLOCK_SAMPLE_LIFETIME_NS
        ]
        # The held offset stands in for a silent member.
        self.offset_ns = sorted([own_offset_ns, *peer_offsets_ns, self.offset_ns][:3])[1]

    def get_peer_offset_ns(self, node: int) -> int | None:
        """Return the proven difference between node's wall clock and the group clock."""
        sample = self._samples.get(node)
        return None if sample is None else sample.clamp_offset(self.offset_ns) - self.offset_ns
