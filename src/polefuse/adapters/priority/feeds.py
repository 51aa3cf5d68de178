"""Polls GTFS-realtime feeds."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Mapping, Sequence
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from pathlib import Path
from typing import Final, NamedTuple, NoReturn

import aiohttp

from polefuse.adapters.priority.schedule import Feed, ScheduleAdherence, parse_feed
from polefuse.errors import InputError
from polefuse.name_resolution import HostResolver

_POLL_INTERVAL_S: Final = 10.0
_BATCH_DELAY_S: Final = 1.0  # feeds that arrive within it are applied together
_TIMEOUT: Final = aiohttp.ClientTimeout(total=20)
_MAX_FEED_BYTES: Final = 64 << 20
_RATE_LIMIT_DELAY_S: Final = 60.0  # without Retry-After
_MAX_RETRY_DELAY_S: Final = 3600.0

_logger = logging.getLogger(__name__)


class FeedSources(NamedTuple):
    """locations are URLs or paths. A URL and the headers may hold a key, and are never logged."""

    locations: Sequence[str]
    headers: Mapping[str, str]


class _RateLimitError(InputError):
    """delay_s is the time until the next request, by the header Retry-After (RFC 9110, 10.2.3)."""

    def __init__(self, status: int, retry_after: str) -> None:
        delay_s = _RATE_LIMIT_DELAY_S if status == HTTPStatus.TOO_MANY_REQUESTS else 0.0
        with contextlib.suppress(ValueError, OverflowError):
            if retry_after.isdigit():
                delay_s = float(retry_after)
            else:
                delay_s = parsedate_to_datetime(retry_after).timestamp() - time.time()
        self.delay_s = min(max(delay_s, 0), _MAX_RETRY_DELAY_S)
        super().__init__(f"HTTP status {status}; the next request waits {self.delay_s:.0f} s")


async def _fetch_content(session: aiohttp.ClientSession, location: str) -> bytes:
    if not location.startswith(("http://", "https://")):
        return await asyncio.to_thread(Path(location).read_bytes)
    content = bytearray()
    # A redirect would pass a key in the headers to another host.
    async with session.get(location, allow_redirects=not session.headers) as response:
        if response.status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE):
            raise _RateLimitError(response.status, response.headers.get("Retry-After", ""))
        if response.status != 200:
            raise InputError(f"HTTP status {response.status}")
        async for chunk in response.content.iter_any():
            content += chunk
            if len(content) > _MAX_FEED_BYTES:
                raise InputError(f"it exceeds {_MAX_FEED_BYTES} bytes")
    return bytes(content)


def _describe_error(error: Exception) -> str:
    if isinstance(error, InputError):
        return str(error)
    return getattr(error, "strerror", None) or type(error).__name__


async def follow_feeds(
    sources: FeedSources, adherence: ScheduleAdherence, get_time_s: Callable[[], float]
) -> NoReturn:
    """Keep adherence current. The content of a feed that fails expires by its timestamps."""
    feeds, errors = [Feed([], [])] * len(sources.locations), [""] * len(sources.locations)

    retry_times_s = [0.0] * len(feeds)  # monotonic
    has_update, logged_state = asyncio.Event(), ""

    async def update_feed(index: int) -> None:
        if time.monotonic() < retry_times_s[index]:
            return
        try:
            content = await _fetch_content(session, sources.locations[index])
            feeds[index], errors[index] = await asyncio.to_thread(parse_feed, content), ""
        except (aiohttp.ClientError, OSError, ValueError) as error:
            errors[index] = f"feed {index + 1} is unreadable: {_describe_error(error)}"
            if isinstance(error, _RateLimitError):
                retry_times_s[index] = time.monotonic() + error.delay_s

    async def apply_feeds() -> None:
        nonlocal logged_state
        await asyncio.to_thread(adherence.set_feeds, tuple(feeds))
        position_count, delay_count = adherence.count_vehicles(get_time_s())
        problems = list(filter(None, errors))
        adherence.unreadable_count = len(problems)
        if not delay_count:
            missing = "delay" if position_count else "position"
            problems.append(f"no vehicle has a recent {missing}, so no bus requests priority")
        if logged_state != (logged_state := "; ".join(problems) or "positions and delays arrive"):
            _logger.warning("GTFS-realtime: %s", logged_state)

    async def poll_feed(index: int) -> NoReturn:
        while True:
            await update_feed(index)
            has_update.set()
            await asyncio.sleep(_POLL_INTERVAL_S)

    connector = aiohttp.TCPConnector(resolver=HostResolver())
    async with (
        aiohttp.ClientSession(
            connector=connector, timeout=_TIMEOUT, headers=sources.headers, trust_env=True
        ) as session,
        asyncio.TaskGroup() as tasks,
    ):
        for index in range(len(feeds)):
            tasks.create_task(poll_feed(index))
        while True:
            await has_update.wait()
            await asyncio.sleep(_BATCH_DELAY_S)
            has_update.clear()
            await apply_feeds()
