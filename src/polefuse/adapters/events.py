"""Subscriptions for adapters, which serve many intersections and must outlive any one of them."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Collection
from contextlib import aclosing
from typing import Final

from polefuse.client import Client, Gap, RequestError, Result, Unavailable
from polefuse.errors import InputError

_RETRY_INTERVAL_S: Final = 5.0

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


async def verify_intersections(client: Client, ids: Collection[int]) -> None:
    """Raise InputError unless the site has at least one of ids."""
    sectors = (await client.get_topology()).sectors
    if not any(item.id in ids for sector in sectors for item in sector.intersections):
        raise InputError(f"unknown intersection {min(ids)}")
