"""Which of a sector's replicas a live subscriber follows. See journal/live-streams.md.

Every decision has the votes of two replicas, and both publish it. After any single fault the two
healthy replicas decide, so any two streams include one that is on time. The third replica is a
spare: it restores that redundancy while one of the first two is unhealthy.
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
# Spreads the TLS handshakes that a node's failure causes, and keeps them out of the takeover.
_SPARE_DELAY_RANGE_S: Final = (0.25, 2.0)
_SPARE_HOLD_S: Final = 5.0
# On a congested link, a replica that has delivered within this time needs no spare.
_CONGESTED_SILENCE_TIMEOUT_S: Final = 1.0
# A stream has a backlog if its delay exceeds its own minimum by this much, for this long.
_BACKLOG_DELAY_S: Final = 0.4
_BACKLOG_DURATION_S: Final = 0.5
_MAX_DRIFT_RATE: Final = 1e-3


class BacklogDetector:
    """Measures how far one stream has fallen behind, without comparing the clocks of two hosts."""

    def __init__(self) -> None:
        self._min_delay_s = self._backlog_start_s = math.inf

    def detect_backlog(self, frame: int, now_s: float) -> bool:
        """Record that frame arrived at monotonic time now_s. Return whether there is a backlog."""
        delay_s = now_s * (1 - _MAX_DRIFT_RATE) - frame * FRAME_PERIOD_S
        self._min_delay_s = min(self._min_delay_s, delay_s)
        is_delayed = delay_s > self._min_delay_s + _BACKLOG_DELAY_S
        self._backlog_start_s = min(self._backlog_start_s, now_s) if is_delayed else math.inf
        return now_s >= self._backlog_start_s + _BACKLOG_DURATION_S


class ReplicaSelector(Generic[Replica]):
    """The policy of one subscriber, without I/O."""

    def __init__(self, random: Random) -> None:
        # Whether too few replicas are healthy even with the spare, so the route may be outdated.
        self.is_degraded = False
        self._selected: Sequence[Replica] = ()
        self._spare_delay_s = random.uniform(*_SPARE_DELAY_RANGE_S)
        self._previous_frames: dict[Replica, int] = {}
        self._advance_times_s: dict[Replica, float] = {}
        self._spare_start_s, self._spare_end_s = math.inf, -math.inf

    def select_replicas(
        self,
        replicas: Sequence[Replica],
        newest_frames: Mapping[Replica, int],
        now_s: float,
        is_congested: bool = False,
    ) -> Sequence[Replica]:
        """Return those of replicas, which are in priority order, to follow from now on.

        newest_frames has the newest frame that each has delivered. Call this every
        SELECTION_INTERVAL_S. A replica is healthy if it has advanced since the previous call and
        is at most one frame behind the others. With is_congested, the subscriber's own link causes
        the delays, which the spare would increase, so only a silent replica is unhealthy.
        """
        frames = {replica: newest_frames.get(replica, -1) for replica in replicas}
        previous_frames, self._previous_frames = self._previous_frames, frames
        for replica, frame in frames.items():
            if frame > previous_frames.get(replica, -1):
                self._advance_times_s[replica] = now_s
        preferred = replicas[:_REQUIRED_STREAM_COUNT]
        if not self._selected:
            self._selected = preferred
            return preferred
        healthy = {
            replica
            for replica, frame in frames.items()
            if frame > previous_frames.get(replica, -1) and frame >= max(frames.values()) - 1
        }
        # A new route can turn a followed replica into the spare.
        has_spare = set(self._selected).issuperset(replicas[_REQUIRED_STREAM_COUNT:])
        self.is_degraded = has_spare and len(healthy) < _REQUIRED_STREAM_COUNT
        advance_s = min(self._advance_times_s.get(replica, -math.inf) for replica in preferred)
        # A spare that is ahead of both others shows that their paths cause the delays.
        if healthy and healthy.isdisjoint(preferred):
            is_congested = False
        if is_congested and now_s < advance_s + _CONGESTED_SILENCE_TIMEOUT_S:
            self._spare_start_s, self._spare_end_s = math.inf, -math.inf
        elif healthy.issuperset(preferred):
            self._spare_start_s = math.inf
        else:
            is_interrupted = not healthy and max(frames.values()) >= 0
            delay_s = 0 if is_interrupted or has_spare else self._spare_delay_s
            self._spare_start_s = min(self._spare_start_s, now_s + delay_s)
        if now_s >= self._spare_start_s:
            self._spare_end_s = now_s + _SPARE_HOLD_S
        self._selected = replicas if now_s < self._spare_end_s else preferred
        return self._selected
