"""Subscriptions for adapters, which serve many intersections and must outlive any one of them."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Collection
from contextlib import aclosing, suppress
from typing import Final

from polefuse.adapters.priority.buses import BusTracker
from polefuse.client import Client, Gap, RequestError, Result, Unavailable
from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.errors import InputError
from polefuse.results.schema import UnobservedArea

_RETRY_INTERVAL_S: Final = 5.0
_HISTORY_TIMEOUT_S: Final = 0.5

_logger = logging.getLogger(__name__)


async def follow_intersection(
    client: Client, intersection: int
) -> AsyncGenerator[Result | Gap | Unavailable, None]:
    """Yield the events of Client.subscribe, and Unavailable while the site refuses the request."""
    while True:
        try:
            async with aclosing(client.subscribe(intersection)) as events:
                async for event in events:
                    yield event
        except RequestError as error:
            _logger.warning("intersection %d: %s", intersection, error)
            yield Unavailable(0.0, str(error))
        await asyncio.sleep(_RETRY_INTERVAL_S)


async def fetch_earlier_area(client: Client, result: Result, age_s: float) -> UnobservedArea | None:
    """Return the unobserved area of age_s before result, or None if the site has no such frame.

    Without an answer, it is that of result, which is the safe side.
    """
    frame = max(0, result.frame - round(age_s * FRAMES_PER_SECOND))
    try:
        async with asyncio.timeout(_HISTORY_TIMEOUT_S):
            return (await client.get_result(result.intersection, frame)).get_unobserved_area()
    except RequestError:
        return None
    except TRANSIENT_ERRORS:
        return result.get_unobserved_area()


async def read_standing_times(client: Client, buses: BusTracker, result: Result) -> None:
    """Give buses those results before result, its first one, that the site serves."""
    earlier_results = []
    with suppress(InputError, *TRANSIENT_ERRORS):
        for frame in buses.list_earlier_frames(result):
            async with asyncio.timeout(_HISTORY_TIMEOUT_S):
                earlier_results.append(await client.get_result(result.intersection, max(frame, 0)))
    buses.add_earlier_results(result, earlier_results)


async def verify_intersections(client: Client, ids: Collection[int]) -> None:
    """Raise InputError unless the site has at least one of ids."""
    sectors = (await client.get_topology()).sectors
    if not any(item.id in ids for sector in sectors for item in sector.intersections):
        raise InputError(f"unknown intersection {min(ids)}")
