"""The centre to which the positions of a live result refer. A site change can move it."""

import asyncio
import contextlib
import logging
from collections import defaultdict, deque
from typing import Final

import msgspec

from polefuse.client import Client, RequestError, Result
from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.config.topology import Centre, CentrePeriod, SectorRoute

# The next period is requested this many frames before the end of the known ones.
_PREFETCH_FRAMES: Final = 5
_KEPT_PERIOD_COUNT: Final = 4
_WAIT_TIMEOUT_S: Final = 0.3
_RETRY_INTERVAL_S: Final = 0.2

_logger = logging.getLogger(__name__)


class CentreDirectory:
    """Asks each sector's replicas for the centres of its next frames."""

    def __init__(self, client: Client) -> None:
        self._connection = client.connection
        self._periods = defaultdict[int, deque[CentrePeriod]](  # by sector ID
            lambda: deque(maxlen=_KEPT_PERIOD_COUNT)
        )
        self._routes: dict[int, SectorRoute] = {}  # by intersection ID
        # By sector ID, or by intersection ID while its route is unknown.
        self._requests: dict[tuple[bool, int], asyncio.Task[None]] = {}
        self._error = ""

    def close(self) -> None:
        for request in self._requests.values():
            request.cancel()

    async def find_centre(self, result: Result) -> Centre | None:
        """Return the centre of result, or None if it is not known within _WAIT_TIMEOUT_S."""
        intersection, frame = result.intersection, result.frame
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_WAIT_TIMEOUT_S):
                while (period := self._find_period(intersection, frame)) is None:
                    await asyncio.shield(self._start_request(intersection, frame))
                if not self._find_period(intersection, frame + _PREFETCH_FRAMES):
                    self._start_request(intersection, self._find_stop_frame(intersection, period))
                return period.centres[intersection]
        return None

    def _find_period(self, intersection: int, frame: int) -> CentrePeriod | None:
        route = self._routes.get(intersection)
        for period in self._periods[route.shard_id] if route else ():
            if period.first_frame <= frame < period.stop_frame and intersection in period.centres:
                return period
        return None

    def _find_stop_frame(self, intersection: int, period: CentrePeriod) -> int:
        while following := self._find_period(intersection, period.stop_frame):
            period = following
        return period.stop_frame

    def _start_request(self, intersection: int, frame: int) -> asyncio.Task[None]:
        route = self._routes.get(intersection)
        key = (True, route.shard_id) if route else (False, intersection)
        if key not in self._requests or self._requests[key].done():
            self._requests[key] = asyncio.create_task(self._fetch_period(intersection, frame))
        return self._requests[key]

    async def _fetch_period(self, intersection: int, frame: int) -> None:
        try:
            if (route := self._routes.get(intersection)) is None:
                self._routes[intersection] = await self._connection.find_route(intersection)
                return
            body = await self._connection.fetch_hedged(
                [replica.url for replica in route.replicas],
                f"/v1/sectors/{route.shard_id}/centres?first_frame={frame}",
            )
            period = msgspec.json.decode(body, type=CentrePeriod)
            self._periods[route.shard_id].append(period)
            if intersection in period.centres:
                self._error = ""
                return
        except (RequestError, *TRANSIENT_ERRORS) as error:
            if not self._error:
                _logger.warning("the centre of intersection %d is unknown: %s", intersection, error)
            self._error = str(error)
        # The replicas may have moved, or the intersection may have left the sector.
        with contextlib.suppress(RequestError, *TRANSIENT_ERRORS):
            self._routes[intersection] = await self._connection.find_route(intersection)
        await asyncio.sleep(_RETRY_INTERVAL_S)
