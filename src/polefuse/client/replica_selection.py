"""Which of a sector's replicas a live subscriber follows. See journal/live-streams.md.

Every decision has the votes of two replicas, and both publish it. After any single fault the two
healthy replicas decide, so any two streams include one that is on time. The third replica is a
spare: it restores that redundancy while one of the first two is unhealthy.

A replica that lacks CPU time needs it for its votes. It is the spare, and is followed only while
neither of the others is healthy: see journal/slow-survivor.md.
"""

import math
from collections.abc import Hashable, Mapping, Sequence
from random import Random
from typing import Final, Generic, TypeVar

from polefuse.constants import FRAME_PERIOD_S

Replica = TypeVar("Replica", bound=Hashable)

_REQUIRED_STREAM_COUNT: Final = 2
# Longer than the 350 ms that can separate two on-time outcomes.
SELECTION_INTERVAL_S: Final = 0.5
# How long a route is used. Neither a new order nor the replacement of a dead replica ends a stream.
ROUTE_LIFETIME_RANGE_S: Final = (5.0, 10.0)
# Spreads the TLS handshakes that a node's failure causes, and keeps them out of the takeover.
_SPARE_DELAY_RANGE_S: Final = (0.25, 2.0)
_SPARE_HOLD_S: Final = 5.0
# On a congested link, a replica that has delivered within this time needs no spare.
_CONGESTED_SILENCE_TIMEOUT_S: Final = 1.0
# A stream has a backlog if its delay exceeds its own minimum by this much, for this long.
_BACKLOG_DELAY_S: Final = 0.4
_BACKLOG_DURATION_S: Final = 0.5
_MAX_DRIFT_RATE: Final = 1e-3
# Streams are slow if their newest frame is nearly two periods older than the newest has ever been.
_SLOW_DELAY_S: Final = 0.19
# A probe waits this long after the spare has run, which may have congested the link.
_PROBE_INTERVAL_S: Final = 10.0
# Each probe doubles that interval, until the streams have not been slow for this long.
_PROBE_RESET_S: Final = 30.0
# A probe ends once the spare has advanced in this many checks without being ahead.
_PROBE_CHECK_COUNT: Final = 2


def _compute_delay_s(frame: int, now_s: float) -> float:
    """Return the age of frame plus an unknown offset, which clock drift can only lower."""
    return now_s * (1 - _MAX_DRIFT_RATE) - frame * FRAME_PERIOD_S


class BacklogDetector:
    """Measures how far one stream has fallen behind, without comparing the clocks of two hosts."""

    def __init__(self) -> None:
        self._min_delay_s = self._backlog_start_s = math.inf

    def detect_backlog(self, frame: int, now_s: float) -> bool:
        """Record that frame arrived at monotonic time now_s. Return whether there is a backlog."""
        delay_s = _compute_delay_s(frame, now_s)
        self._min_delay_s = min(self._min_delay_s, delay_s)
        is_delayed = delay_s > self._min_delay_s + _BACKLOG_DELAY_S
        self._backlog_start_s = min(self._backlog_start_s, now_s) if is_delayed else math.inf
        return now_s >= self._backlog_start_s + _BACKLOG_DURATION_S


class _SpareProbe:
    """Tries the spare while the first two replicas are slow alike, and keeps it while it is ahead.

    Only the spare can tell their paths from an overloaded sector, a slow link or a wrong clock.
    """

    def __init__(self, start_delay_s: float) -> None:
        self.end_s = -math.inf
        self._start_delay_s = start_delay_s
        self._min_delay_s = self._due_s = math.inf
        self._retry_s = self._needed_s = -math.inf
        self._interval_s = _PROBE_INTERVAL_S
        self._remaining_check_count = 0
        self._is_clock_suspect = False

    def is_slow(self, frame: int, now_s: float) -> bool:
        """Return whether a stream whose newest frame is frame lags behind the lowest delay."""
        return _compute_delay_s(frame, now_s) > self._min_delay_s + _SLOW_DELAY_S

    def defer_start(self, now_s: float) -> None:
        """Record that the spare is followed at now_s."""
        self._retry_s = max(self._retry_s, now_s + _PROBE_INTERVAL_S)

    def update_state(
        self, frame: int, spare_frame: int | None, now_s: float, is_late: bool
    ) -> None:
        """frame is the newest of the first two. spare_frame is None unless it has advanced."""
        if frame < 0:
            return
        newest_frame = max(frame, spare_frame or 0)
        self._min_delay_s = min(self._min_delay_s, _compute_delay_s(newest_frame, now_s))
        is_slow = self.is_slow(frame, now_s)
        if is_slow or (is_late and not self._is_clock_suspect):
            if now_s > self._needed_s + _PROBE_RESET_S:
                self._interval_s = _PROBE_INTERVAL_S
            self._needed_s, self._due_s = now_s, min(self._due_s, now_s + self._start_delay_s)
        else:
            self._due_s = math.inf
        if is_slow and now_s < self.end_s:
            self.defer_start(now_s)
        if now_s >= max(self._due_s, self.end_s, self._retry_s):
            self.end_s, self._remaining_check_count = now_s + _SPARE_HOLD_S, _PROBE_CHECK_COUNT
            if is_slow:
                self._retry_s, self._interval_s = now_s + self._interval_s, 2 * self._interval_s
        elif now_s < self.end_s and newest_frame > frame:
            self.end_s, self._remaining_check_count = now_s + _SPARE_HOLD_S, _PROBE_CHECK_COUNT
        elif now_s < self.end_s and spare_frame is not None:
            self._remaining_check_count -= 1
            if not self._remaining_check_count:
                self.end_s = now_s
                self._is_clock_suspect |= is_late


class ReplicaSelector(Generic[Replica]):
    """The policy of one subscriber, without I/O."""

    def __init__(self, random: Random) -> None:
        # Whether too few replicas are healthy even with the spare, so the route may be outdated.
        self.is_degraded = False
        self._selected: Sequence[Replica] = ()
        self._spare_delay_s = random.uniform(*_SPARE_DELAY_RANGE_S)
        self._probe = _SpareProbe(self._spare_delay_s)
        self._previous_frames: dict[Replica, int] = {}
        self._advance_times_s: dict[Replica, float] = {}
        self._spare_start_s, self._spare_end_s = math.inf, -math.inf

    def select_replicas(
        self,
        replicas: Sequence[Replica],
        newest_frames: Mapping[Replica, int],
        now_s: float,
        is_congested: bool = False,
        is_late: bool = False,
        slow_replica: Replica | None = None,
    ) -> Sequence[Replica]:
        """Return those of replicas, which are in priority order, to follow from now on.

        newest_frames has the newest frame that each has delivered. Call this every
        SELECTION_INTERVAL_S. A replica is healthy if it has advanced since the previous call and
        is at most one frame behind the others. With is_congested, the subscriber's own link causes
        the delays, which the spare would increase, so only a silent replica is unhealthy. With
        is_late, the newest outcome missed its deadline by the subscriber's wall clock. slow_replica
        is the one that the route names as lacking CPU time.
        """
        has_slow_spare = slow_replica in {*replicas} and len(replicas) > _REQUIRED_STREAM_COUNT
        if has_slow_spare:
            replicas = sorted(replicas, key=lambda replica: replica == slow_replica)
        frames = {replica: newest_frames.get(replica, -1) for replica in replicas}
        previous_frames, self._previous_frames = self._previous_frames, frames
        for replica, frame in frames.items():
            if frame > previous_frames.get(replica, -1):
                self._advance_times_s[replica] = now_s
        preferred = replicas[:_REQUIRED_STREAM_COUNT]
        if not self._selected:
            self._selected = preferred
            return preferred
        advanced = {item for item in replicas if frames[item] > previous_frames.get(item, -1)}
        healthy = {item for item in advanced if frames[item] >= max(frames.values()) - 1}
        # A new route can turn a followed replica into the spare.
        has_spare = set(self._selected).issuperset(replicas[_REQUIRED_STREAM_COUNT:])
        self.is_degraded = has_spare and len(healthy) < _REQUIRED_STREAM_COUNT
        advance_s = min(self._advance_times_s.get(replica, -math.inf) for replica in preferred)
        spare_frame = max((frames[item] for item in advanced.difference(preferred)), default=None)
        is_spare_timely = spare_frame is not None and not self._probe.is_slow(spare_frame, now_s)
        # A spare that is timely or ahead of both others shows that their paths cause the delays.
        if is_spare_timely or (healthy and healthy.isdisjoint(preferred)):
            is_congested = False
        is_congested &= now_s < advance_s + _CONGESTED_SILENCE_TIMEOUT_S
        # A slow replica that was preferred stays until its successor has been opened.
        is_replaced = has_slow_spare and set(self._selected).issuperset(preferred)
        if is_congested or (is_replaced and healthy.intersection(preferred)):
            self._spare_start_s, self._spare_end_s = math.inf, -math.inf
        elif healthy.issuperset(preferred):
            self._spare_start_s = math.inf
        else:
            is_interrupted = not healthy and max(frames.values()) >= 0
            delay_s = 0 if is_interrupted or has_spare else self._spare_delay_s
            self._spare_start_s = min(self._spare_start_s, now_s + delay_s)
        if now_s >= self._spare_start_s:
            self._spare_end_s = now_s + _SPARE_HOLD_S
        if now_s < self._spare_end_s:
            self._probe.defer_start(now_s)
        preferred_frame = max(frames[item] for item in preferred)
        self._probe.update_state(preferred_frame, spare_frame, now_s, is_late)
        end_s = max(self._spare_end_s, self._probe.end_s)
        self._selected = replicas if now_s < end_s else preferred
        return self._selected
