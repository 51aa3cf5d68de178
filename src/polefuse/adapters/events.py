"""Subscriptions for adapters, which serve many intersections and must outlive any one of them."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing
from typing import Final

from polefuse.client import Client, Gap, RequestError, Result, Unavailable
from polefuse.config.site import Intersection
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


async def find_intersections(client: Client, ids: Iterable[int]) -> list[Intersection]:
    """Return those of ids that the site has, and log the others. At least one must exist."""
    sectors, unknown_ids = (await client.get_topology()).sectors, set(ids)
    found = [item for sector in sectors for item in sector.intersections if item.id in unknown_ids]
    unknown_ids -= {item.id for item in found}
    if not found:
        raise InputError(f"unknown intersection {min(unknown_ids)}")
    if unknown_ids:
        _logger.warning("skipping the unknown intersections %s", sorted(unknown_ids))
    return found
