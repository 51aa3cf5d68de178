"""The median of the members' clocks, held as an offset from the monotonic clock."""

import itertools
from typing import Final

import msgspec

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.replication.interface import Instant
from polefuse.replication.limits import CLOCK_ERROR_BOUND_NS
from polefuse.replication.messages import Echo, Summary

_SAMPLE_LIFETIME_NS: Final = 2 * SECOND_NS
# Clocks that differ by less than this agree.
_TOLERANCE_NS: Final = 40 * MILLISECOND_NS
# An anchored clock follows a step of the wall clock once it has lasted this long.
_STEP_DELAY_NS: Final = 20 * SECOND_NS
# It follows no larger step, because moving back stops the results for as long.
MAX_STEP_NS: Final = 5 * SECOND_NS
# Two monotonic clocks drift apart by at most the elapsed time over this.
_DRIFT_DIVISOR: Final = 1000
# The first heartbeats after a suspension can be as old as its start.
_SUSPENSION_CHECK_NS: Final = SECOND_NS
# A hello states only the frame in which it was sent.
_POLE_TOLERANCE_NS: Final = CLOCK_ERROR_BOUND_NS // 2


class _Sample(msgspec.Struct, frozen=True, gc=False):
    """Bounds on a peer's wall clock minus the local monotonic clock."""

    lowest_ns: int
    highest_ns: int
    taken_ns: int
    held_back_ns: int | None  # its wall clock minus its anchored clock

    def clamp_offset(self, offset_ns: int, lag_ns: int = 0) -> int:
        """Return the possible offset nearest to offset_ns, of a clock lag_ns behind the peer's."""
        return max(self.lowest_ns - lag_ns, min(offset_ns, self.highest_ns - lag_ns))


class _Lead(msgspec.Struct, frozen=True, gc=False):
    """An upper bound on a peer's monotonic clock minus the local one with its suspensions."""

    incarnation: int
    highest_ns: int
    taken_ns: int


class _AnchoredClock:
    """The local wall clock without its sudden or large steps, as an offset from monotonic time."""

    def __init__(self, offset_ns: int, now: Instant) -> None:
        self.offset_ns = self._anchor_ns = self._wall_offset_ns = offset_ns
        self._step_time_ns = now.monotonic_ns
        self._suspended_ns = 0  # the total for which the monotonic clock has stood still
        self._leads: dict[int, _Lead] = {}  # by node

    def has_new_step(self, now: Instant) -> bool:
        """Return whether the wall clock has just stepped ahead of this clock."""
        wall_offset_ns = now.wall_ns - now.monotonic_ns
        return wall_offset_ns > self.offset_ns + _TOLERANCE_NS and (
            wall_offset_ns > self._wall_offset_ns + _TOLERANCE_NS
            or now.monotonic_ns < self._step_time_ns + _SUSPENSION_CHECK_NS
        )

    def skip_suspension(self, now: Instant, node: int, summary: Summary, width_ns: int) -> None:
        """Advance as far as both the wall clock and the monotonic clock of node have gained.

        The monotonic clock of a suspended machine stands still. Only a peer's can tell that from a
        step of the wall clock. summary is at most width_ns old.
        """
        lowest_ns = summary.monotonic_ns - now.monotonic_ns - self._suspended_ns
        highest_ns = lowest_ns + width_ns
        if (lead := self._leads.get(node)) and lead.incarnation == summary.incarnation:
            expected_ns = lead.highest_ns + (now.monotonic_ns - lead.taken_ns) // _DRIFT_DIVISOR
            step_ns = now.wall_ns - now.monotonic_ns - self.offset_ns
            suspended_ns = max(min(lowest_ns - expected_ns, step_ns), 0)
            self.offset_ns += suspended_ns
            self._anchor_ns += suspended_ns
            self._suspended_ns += suspended_ns
            highest_ns = min(highest_ns - suspended_ns, expected_ns)
        self._leads[node] = _Lead(summary.incarnation, highest_ns, now.monotonic_ns)

    def follow_wall_clock(self, now: Instant, group_offset_ns: int) -> None:
        wall_offset_ns = now.wall_ns - now.monotonic_ns
        if abs(wall_offset_ns - self._wall_offset_ns) > _TOLERANCE_NS:
            self._wall_offset_ns, self._step_time_ns = wall_offset_ns, now.monotonic_ns
        distance_ns = abs(wall_offset_ns - self._anchor_ns)
        has_lasted = now.monotonic_ns >= self._step_time_ns + _STEP_DELAY_NS
        step_ns = abs(wall_offset_ns - self.offset_ns)
        if distance_ns <= _TOLERANCE_NS or (has_lasted and step_ns <= MAX_STEP_NS):
            if distance_ns > MAX_STEP_NS:  # A return to the anchor must not be a larger step.
                self._anchor_ns = self.offset_ns
            self.offset_ns = wall_offset_ns
        elif step_ns > MAX_STEP_NS and abs(wall_offset_ns - group_offset_ns) <= _TOLERANCE_NS:
            # This machine was suspended, and its peers have restarted meanwhile.
            self.offset_ns = self._anchor_ns = wall_offset_ns


class GroupClock:
    """Group time is monotonic_ns + offset_ns.

    A sample is an interval as wide as its round trip, and moves the clock only as far as it proves
    it wrong. A heartbeat that waited in a queue or behind a pause therefore changes nothing.

    A starting group waits until two wall clocks roughly agree, or most poles agree with one. It
    then follows its wall clocks. Once it serves frames at a time on which two of them
    agree, it is anchored: each member contributes an _AnchoredClock instead of its wall clock, and
    a member that restarts takes its anchor from a peer.
    """

    def __init__(self, now: Instant) -> None:
        self.offset_ns = now.wall_ns - now.monotonic_ns
        self.is_synchronized = False
        self._samples: dict[int, _Sample] = {}
        self._anchored: _AnchoredClock | None = None
        self._pole_offsets_ns: dict[int, int] = {}  # by pole ID
        self._pole_count = 0
        self._lowest_offset_ns: int | None = None  # since the latest forward step

    @property
    def is_confirmed(self) -> bool:
        """Whether this clock continues the one by which frames were last served."""
        return self._anchored is not None or self._agrees_with_poles(self.offset_ns)

    @property
    def is_disputed(self) -> bool:
        """Whether it has heard another member's wall clock, and cannot tell which one is right."""
        return bool(self._samples) and not self.is_synchronized

    def may_be_behind(self, now: Instant) -> bool:
        """Return whether this machine may just have resumed from a suspension."""
        return self._anchored is not None and self._anchored.has_new_step(now)

    def add_pole_sample(self, pole: int, offset_ns: int, pole_count: int) -> None:
        """Record the offset of a pole, one of pole_count, that took its time from the group."""
        self._pole_offsets_ns[pole], self._pole_count = offset_ns, pole_count

    def add_sample(self, now: Instant, node: int, summary: Summary, echo: Echo) -> None:
        """Update the clock from a member's heartbeat that echoes one of this incarnation."""
        lowest_ns = summary.wall_ns - now.monotonic_ns
        highest_ns = lowest_ns + echo.compute_round_trip_ns(now.monotonic_ns)
        sample = _Sample(lowest_ns, highest_ns, now.monotonic_ns, summary.held_back_ns)
        self._samples[node] = sample
        own_offset_ns = now.wall_ns - now.monotonic_ns
        adopts_anchor = self._anchored is None and summary.held_back_ns is not None
        if summary.group_ns is not None and (adopts_anchor or not self.is_synchronized):
            self.offset_ns = sample.clamp_offset(own_offset_ns, summary.wall_ns - summary.group_ns)
        elif not self.is_synchronized:
            if (first_offset_ns := self._choose_first_offset(now)) is None:
                return
            self.offset_ns = first_offset_ns
        self.is_synchronized = True
        if adopts_anchor:
            self._anchored = _AnchoredClock(self.offset_ns, now)
        if self._anchored is not None:
            self._anchored.skip_suspension(now, node, summary, highest_ns - lowest_ns)
            self._anchored.follow_wall_clock(now, self.offset_ns)
            own_offset_ns = self._anchored.offset_ns
        elif self._is_nearer_to_poles(latest_ns := max(self._list_wall_offsets_ns(now))):
            self.offset_ns = latest_ns  # Two members start with the earlier of their clocks.
        peer_offsets_ns = [
            item.clamp_offset(self.offset_ns, item.held_back_ns or 0)
            for item in self._list_samples(now)
            if self._anchored is None or item.held_back_ns is not None
        ]
        self.offset_ns = self._find_median([own_offset_ns, *peer_offsets_ns])

    def take_forward_step_ns(self) -> int:
        """Return how far the synchronized clock has stepped ahead since the last nonzero result."""
        if not self.is_synchronized:
            return 0
        step_ns = 0 if self._lowest_offset_ns is None else self.offset_ns - self._lowest_offset_ns
        if 0 < step_ns <= _TOLERANCE_NS:
            return 0
        self._lowest_offset_ns = self.offset_ns
        return max(step_ns, 0)

    def anchor_clock(self, now: Instant) -> None:
        """Anchor the clock if two wall clocks confirm it. Call this while frames are served."""
        if self._anchored is None:
            errors_ns = [abs(item - self.offset_ns) for item in self._list_wall_offsets_ns(now)]
            if sum(error_ns <= _TOLERANCE_NS for error_ns in errors_ns) > 1:
                self._anchored = _AnchoredClock(self.offset_ns, now)

    def get_held_back_ns(self, now: Instant) -> int | None:
        """Return the local wall clock minus the anchored clock; None before it is anchored."""
        if self._anchored is None:
            return None
        return now.wall_ns - now.monotonic_ns - self._anchored.offset_ns

    def compute_refused_step_ns(self, now: Instant) -> int:
        """Return the median wall clock minus the group clock; 0 if they agree."""
        step_ns = self._find_median(self._list_wall_offsets_ns(now)) - self.offset_ns
        return step_ns if abs(step_ns) > _TOLERANCE_NS else 0

    def get_peer_offset_ns(self, node: int) -> int | None:
        """Return the proven difference between node's wall clock and the group clock."""
        sample = self._samples.get(node)
        return None if sample is None else sample.clamp_offset(self.offset_ns) - self.offset_ns

    def _choose_first_offset(self, now: Instant) -> int | None:
        """Return the offset with which a group starts; None if one wrong clock could set it."""
        own_offset_ns = now.wall_ns - now.monotonic_ns
        peer_offsets_ns = [item.clamp_offset(own_offset_ns) for item in self._list_samples(now)]
        offsets_ns = sorted([own_offset_ns, *peer_offsets_ns])
        for earlier_ns, later_ns in itertools.pairwise(offsets_ns):
            if later_ns - earlier_ns <= CLOCK_ERROR_BOUND_NS:
                return earlier_ns  # It cannot decide a future frame.
        if len(peer_offsets_ns) > 1:
            return offsets_ns[1]
        return next(filter(self._agrees_with_poles, offsets_ns), None)

    def _agrees_with_poles(self, offset_ns: int) -> bool:
        errors_ns = (abs(item - offset_ns) for item in self._pole_offsets_ns.values())
        return 2 * sum(error_ns <= _POLE_TOLERANCE_NS for error_ns in errors_ns) > self._pole_count

    def _is_nearer_to_poles(self, offset_ns: int) -> bool:
        """Return whether most poles agree with offset_ns, and better than with the group clock."""
        centres_ns = (item + FRAME_PERIOD_NS // 2 for item in self._pole_offsets_ns.values())
        count = sum(abs(item - offset_ns) < abs(item - self.offset_ns) for item in centres_ns)
        return 2 * count > self._pole_count and self._agrees_with_poles(offset_ns)

    def _list_samples(self, now: Instant) -> list[_Sample]:
        oldest_ns = now.monotonic_ns - _SAMPLE_LIFETIME_NS
        return [sample for sample in self._samples.values() if sample.taken_ns > oldest_ns]

    def _list_wall_offsets_ns(self, now: Instant) -> list[int]:
        offsets_ns = [sample.clamp_offset(self.offset_ns) for sample in self._list_samples(now)]
        return [now.wall_ns - now.monotonic_ns, *offsets_ns]

    def _find_median(self, offsets_ns: list[int]) -> int:
        # The held offset stands in for a silent member.
        return sorted([*offsets_ns, self.offset_ns, self.offset_ns][:3])[1]
