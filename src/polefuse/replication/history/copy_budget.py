"""Paces the history copy of all replicas on one worker. journal/history-copy.md has the figures."""

from typing import Final

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.replication.limits import MAX_PEER_READ_BYTES, NEVER_NS

# Rates are in bytes per second. A copy starts while a returning node's connections are being
# opened and its peers still own its sectors, so it keeps _START_RATE for _START_NS.
_START_RATE: Final = 128 << 10
_START_NS: Final = 2 * SECOND_NS
# About three times the rate at which four sectors produce history, so that every copy ends.
_MIN_RATE: Final = 1 << 20
_MAX_RATE: Final = 32 << 20
# Below this WorkerLoad.copy_share, the rate is halved.
RESERVED_SHARE: Final = 0.15
# Above it, the rate grows by this times the spare share, which costs about half of that share.
_RATE_PER_SPARE_SHARE: Final = 12 << 20
# A standby's own share is never outdated, so it needs no reserve. It copies at least this times
# that share, up to _STANDBY_RATE.
_RATE_PER_STANDBY_SHARE: Final = 30 << 20
_STANDBY_RATE: Final = 3 << 20
_ADJUSTMENT_INTERVAL_NS: Final = 500 * MILLISECOND_NS
# A message uses at least this multiple of its duration, which leaves a slow link or disk idle time.
_DURATION_FACTOR: Final = 1.5
_MAX_DURATION_NS: Final = 250 * MILLISECOND_NS
# A message holds the bytes of this interval at the current rate, and at least one frame.
_MESSAGE_INTERVAL_NS: Final = 16 * MILLISECOND_NS


class CopyBudget:
    """A rate limit that follows the spare CPU time of the busier end of each message."""

    def __init__(self) -> None:
        self._rate = _START_RATE
        self._available_ns = -NEVER_NS
        self._adjustment_ns = NEVER_NS
        self._copy_share = 1.0  # of this worker and its sources since the latest adjustment

    def start_message(self, now_ns: int) -> int:
        """Return the number of bytes to request. After an idle period, the copy starts slowly."""
        if now_ns > self._available_ns + _START_NS:
            self._rate, self._adjustment_ns = _START_RATE, now_ns + _START_NS
        return min(self._rate * _MESSAGE_INTERVAL_NS // SECOND_NS, MAX_PEER_READ_BYTES)

    def charge_message(
        self,
        start_ns: int,
        now_ns: int,
        byte_count: int,
        copy_share: float,
        standby_share: float = 0.0,
    ) -> int:
        """Account for a message that was requested at start_ns; return when the next one may be.

        standby_share is this worker's copy_share if it receives as a standby from an idle source.
        """
        self._copy_share = min(self._copy_share, copy_share)
        if now_ns >= self._adjustment_ns:
            self._adjust_rate(self._copy_share - RESERVED_SHARE)
            self._adjustment_ns, self._copy_share = now_ns + _ADJUSTMENT_INTERVAL_NS, 1.0
        duration_ns = round(_DURATION_FACTOR * min(now_ns - start_ns, _MAX_DURATION_NS))
        standby_rate = min(round(_RATE_PER_STANDBY_SHARE * standby_share), _STANDBY_RATE)
        rate = max(self._rate, standby_rate) if self._rate > _START_RATE else self._rate
        cost_ns = max(byte_count * SECOND_NS // rate, duration_ns)
        self._available_ns = max(self._available_ns, start_ns) + cost_ns
        return self._available_ns

    def _adjust_rate(self, spare_share: float) -> None:
        increase = round(_RATE_PER_SPARE_SHARE * spare_share)
        rate = self._rate + increase if spare_share > 0 else self._rate // 2
        self._rate = min(max(rate, _MIN_RATE), _MAX_RATE)
