"""The age of results by the nodes' clock, whatever the clock of this host says."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Sequence
from typing import Final, NoReturn

import msgspec

from polefuse.client import Client, RequestError
from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.config.topology import SiteTime
from polefuse.results.schema import Result

_MEASUREMENT_INTERVAL_S: Final = 2.0
_MAX_DRIFT_RATE: Final = 2e-4
# The sectors' clocks differ by this much at most.
_TOLERANCE_S: Final = 0.05


def compute_age_s(result: Result, unix_s: float) -> float:
    """Return the time since capture. A result from the future shows that unix_s is wrong."""
    age_s = unix_s - result.capture_time_ms / 1000
    return max(age_s, 0) if age_s > -_TOLERANCE_S else math.inf


class SiteClock:
    """Keeps bounds on the nodes' time minus the monotonic time of this host.

    Attributes:
        intersections: The IDs whose replicas follow_site asks. The caller adds them at any time.
    """

    def __init__(self, intersections: Sequence[int] = ()) -> None:
        self.intersections = list(intersections)
        self._min_offset_s, self._max_offset_s = -math.inf, math.inf
        self._measurement_s = time.monotonic()

    def get_time_s(self) -> float:
        """Return this host's Unix time if it is within the bounds, and else the upper bound."""
        unix_s, now_s = time.time(), time.monotonic()
        margin_s = _MAX_DRIFT_RATE * (now_s - self._measurement_s) + _TOLERANCE_S / 2
        if self._min_offset_s - margin_s <= unix_s - now_s <= self._max_offset_s + margin_s:
            return unix_s
        return now_s + self._max_offset_s

    def add_measurement(self, site_s: float, start_s: float, end_s: float) -> None:
        """Record that the nodes' time was site_s between two monotonic times."""
        drift_s = _MAX_DRIFT_RATE * (end_s - self._measurement_s)
        lower_s = max(site_s - end_s, self._min_offset_s - drift_s)
        upper_s = min(site_s - start_s, self._max_offset_s + drift_s)
        if lower_s > upper_s:  # The nodes' clock has stepped.
            lower_s, upper_s = site_s - end_s, site_s - start_s
        self._min_offset_s, self._max_offset_s, self._measurement_s = lower_s, upper_s, end_s

    async def follow_site(self, client: Client) -> NoReturn:
        """Measure periodically, with the replicas of the first of intersections that answers."""
        attempts = itertools.count()
        while True:
            while not self.intersections:
                await asyncio.sleep(_TOLERANCE_S)
            intersection = self.intersections[next(attempts) % len(self.intersections)]
            with contextlib.suppress(RequestError, *TRANSIENT_ERRORS):
                urls = await client.connection.find_replicas(intersection)
                while True:
                    start_s, path = time.monotonic(), f"/v1/intersections/{intersection}/time"
                    body = await client.connection.fetch_hedged(urls, path)
                    site_s = msgspec.json.decode(body, type=SiteTime).time_ms / 1000
                    self.add_measurement(site_s, start_s, time.monotonic())
                    await asyncio.sleep(_MEASUREMENT_INTERVAL_S)
            await asyncio.sleep(_MEASUREMENT_INTERVAL_S)
