"""Many controllers in one process, and a standby process for them."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterator, Callable, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import Final, NamedTuple

import aiohttp
import msgspec
from aiohttp import web
from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.registry import Collector

from polefuse.adapters.controller_file import ControllerSettings, LeaseKey
from polefuse.adapters.controller_session import SessionOptions
from polefuse.adapters.events import fetch_earlier_area, follow_intersection, read_standing_times
from polefuse.adapters.fleet_metrics import FleetCollector
from polefuse.adapters.map_follower import MapFollower
from polefuse.adapters.ntcip import ControllerDriver
from polefuse.adapters.priority.feeds import FeedSources, follow_feeds
from polefuse.adapters.priority.schedule import ScheduleAdherence
from polefuse.adapters.signal_log.files import SignalLog
from polefuse.adapters.signal_log.records import Record
from polefuse.adapters.site_clock import SiteClock
from polefuse.client import Client, Result, Unavailable
from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.client.names import IntersectionNames, fetch_intersection_names
from polefuse.config.access import hash_token
from polefuse.config.site import is_loopback_host
from polefuse.errors import InputError
from polefuse.http_server import serve_http
from polefuse.maps.documents import MapContext
from polefuse.maps.geometry import IntersectionMap
from polefuse.name_resolution import HostResolver

_POLL_INTERVAL_S: Final = 0.1
_NAME_RETRY_INTERVAL_S: Final = 2.0
# A standby writes to a controller at most this long after the primary last listed it.
_LEASE_S: Final = 0.5
# Takes a list of ControllerSettings.keys, each with a _StandbyState, and answers with their leases.
_LEASES_PATH: Final = "/v3/controllers"
# A primary without an outcome for this long gives way to a standby that has one within the second
# time. They differ, so that nothing changes hands when the outcomes stop for both.
_PRIMARY_SILENCE_S: Final = 1.0
_STANDBY_SILENCE_S: Final = 0.3

_logger = logging.getLogger(__name__)


class _StandbyState(msgspec.Struct, frozen=True, array_like=True):
    silence_s: float | None  # None before its first outcome
    is_writing: bool


def _get_standby_state(driver: ControllerDriver) -> _StandbyState:
    silence_s = driver.silence_s
    return _StandbyState(silence_s if silence_s < math.inf else None, driver.is_writing)


def _answer_standby(driver: ControllerDriver, state: _StandbyState) -> float:
    """Return the lease of driver. It stops writing only once the standby reaches the controller."""
    # Before its first outcome, a process has only its saved map, which may lack zones.
    is_standby_ahead = state.silence_s is not None and (
        driver.silence_s == math.inf
        or (state.silence_s <= _STANDBY_SILENCE_S and driver.silence_s >= _PRIMARY_SILENCE_S)
    )
    if not is_standby_ahead:
        return driver.remaining_lease_s
    if state.is_writing:
        driver.suspend_writes(_LEASE_S)
    return 0


class FleetOptions(NamedTuple):
    """Without feeds, every bus requests priority."""

    feeds: FeedSources | None = None
    log_directory: Path | None = None


class _NameDirectory:
    """Shares one request for the names of the intersections among all controllers."""

    def __init__(self, client: Client) -> None:
        self._client, self._expiry_s = client, -math.inf
        self._request: asyncio.Task[IntersectionNames] | None = None

    async def wait_for_id(self, name: str, report: Callable[[str], None]) -> int:
        """Return the ID of the intersection with name, once the site has exactly one."""
        problem = ""
        while True:
            if self._request is None or (
                self._request.done() and time.monotonic() > self._expiry_s
            ):
                self._request = asyncio.create_task(fetch_intersection_names(self._client))
                self._expiry_s = time.monotonic() + _NAME_RETRY_INTERVAL_S
            try:
                return (await asyncio.shield(self._request)).find_id(name)
            except (InputError, *TRANSIENT_ERRORS) as error:
                if not problem or (isinstance(error, InputError) and problem != str(error)):
                    report(f"waits for its intersection: {error}")
                problem = str(error)
            await asyncio.sleep(_NAME_RETRY_INTERVAL_S)


class _FleetMember:
    """One controller file. Its controller gets fail-safe calls while its name is unresolved."""

    def __init__(
        self,
        settings: ControllerSettings,
        clock: SiteClock,
        options: SessionOptions,
        log: SignalLog | None,
    ) -> None:
        self._clock, self._log = clock, log
        options = options._replace(report_record=self._add_record if log else None)
        self.driver = ControllerDriver(settings, clock.get_time_s, options)
        key = settings.intersection
        self._intersection = key if isinstance(key, int) else None
        self._maps = MapFollower(settings, self._set_map, self.driver.log_change)
        if self.driver.session.needs_map:
            self._maps.load_copy()

    async def follow_site(
        self, client: Client, names: _NameDirectory, tasks: asyncio.TaskGroup
    ) -> AsyncIterator[object]:
        """Yield the events of the intersection, and follow its map as one of tasks."""
        if isinstance(key := self.driver.settings.intersection, str):
            key = self._intersection = await names.wait_for_id(key, self.driver.log_change)
        self._clock.intersections.append(key)
        if self.driver.session.needs_map:
            tasks.create_task(self._maps.follow_map(client, key))
            tasks.create_task(self._maps.follow_centre(client, key))
        age_s = self.driver.settings.no_activity_s
        needs_history = 0 < age_s < math.inf  # That time has begun before this process.
        buses = self.driver.session.buses  # until the first result
        async with contextlib.aclosing(follow_intersection(client, key)) as events:
            async for event in events:
                if isinstance(event, Result):
                    self._maps.set_result_frame(event.frame)
                    if not self._maps.is_valid and self.driver.settings.zones is None:
                        event = Unavailable(0.0, "the map is invalid")
                if needs_history and isinstance(event, Result) and event.status == "result":
                    needs_history, bank = False, self.driver.session.bank
                    bank.earlier_area = await fetch_earlier_area(client, event, age_s)
                if buses and isinstance(event, Result) and event.status == "result":
                    tasks.create_task(read_standing_times(client, buses, event))
                    buses = None
                yield event

    def _set_map(self, geometry: IntersectionMap, context: MapContext) -> None:
        self._intersection = context.intersection
        self.driver.session.set_map(geometry, context)
        if self._log:
            self._log.set_zones(context.intersection, self, self.driver.session.bank.zones)

    def _add_record(self, record: Record) -> None:
        if self._log and self._intersection is not None:
            self._log.add_record(self._intersection, record)


def _require_token(request: web.Request, token: str | None) -> None:
    scheme, _, offered = request.headers.get("Authorization", "").partition(" ")
    if not token or scheme.lower() != "bearer" or hash_token(offered.strip()) != hash_token(token):
        raise web.HTTPUnauthorized(text="expected the bearer token of --listen-token-file")


def _build_application(
    drivers: Sequence[ControllerDriver],
    token: str | None = None,
    collector: Collector | None = None,
) -> web.Application:
    registry = CollectorRegistry()
    if collector:
        registry.register(collector)

    async def get_metrics(request: web.Request) -> web.Response:
        if token or not is_loopback_host(request.remote or ""):
            _require_token(request, token)
        return web.Response(body=generate_latest(registry), content_type="text/plain")

    async def list_leases(request: web.Request) -> web.Response:
        if token:  # A refused standby would write to the controllers too.
            _require_token(request, token)
        try:
            query = msgspec.json.decode(
                await request.read(), type=list[tuple[LeaseKey, _StandbyState]]
            )
        except (msgspec.DecodeError, UnicodeError) as error:
            raise web.HTTPBadRequest(text=str(error)) from None
        by_key = {key: item for item in drivers for key in item.settings.keys}
        leases_s = [
            _answer_standby(by_key[key], state) if key in by_key else 0 for key, state in query
        ]
        return web.Response(body=msgspec.json.encode(leases_s))

    application = web.Application()
    application.add_routes([web.get("/metrics", get_metrics), web.post(_LEASES_PATH, list_leases)])
    return application


async def _follow_primary(
    primary_url: str, drivers: Sequence[ControllerDriver], token: str | None
) -> None:
    """Keep the drivers suspended whose controllers accept the primary's writes."""
    timeout = aiohttp.ClientTimeout(total=_LEASE_S)
    keys = [key for driver in drivers for key in driver.settings.keys]
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(resolver=HostResolver()),
        timeout=timeout,
        headers={"Authorization": f"Bearer {token}"} if token else None,
    ) as session:
        status = 0
        while True:
            states = [_get_standby_state(item) for item in drivers for _ in item.settings.keys]
            query = msgspec.json.encode(list(zip(keys, states, strict=True)))
            with contextlib.suppress(aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
                async with session.post(primary_url + _LEASES_PATH, data=query) as response:
                    if status != response.status == HTTPStatus.UNAUTHORIZED:
                        _logger.warning(
                            "%s has another --listen-token-file, so both processes write",
                            primary_url,
                        )
                    status = response.status
                    response.raise_for_status()
                    body = await response.read()
                leases = msgspec.json.decode(body, type=list[float])
                leases_s = dict(zip(keys, leases, strict=False))
                for driver in drivers:
                    if lease_s := max(leases_s.get(key, 0) for key in driver.settings.keys):
                        driver.suspend_writes(min(lease_s, _LEASE_S))
                    else:
                        driver.session.release_s = time.monotonic()
            await asyncio.sleep(_POLL_INTERVAL_S)


async def drive_controllers(
    client: Client,
    controllers: Sequence[ControllerSettings],
    listen_address: tuple[str, int] | None = None,
    primary_url: str | None = None,
    listen_token: str | None = None,
    options: FleetOptions | None = None,
) -> None:
    """Drive controllers until cancelled; with primary_url, only those that it does not drive.

    listen_token is the bearer token of listen_address and of primary_url.
    """
    clock, (feeds, log_directory) = SiteClock(), options or FleetOptions()
    adherence = ScheduleAdherence() if feeds else None
    log = SignalLog(log_directory) if log_directory else None
    first_files = {item.intersection: item for item in reversed(controllers)}
    members = []
    for settings in controllers:
        is_first = first_files[settings.intersection] is settings
        session_options = SessionOptions(bool(primary_url), adherence, records_signal=is_first)
        members.append(_FleetMember(settings, clock, session_options, log))
    drivers, names = [member.driver for member in members], _NameDirectory(client)
    async with contextlib.AsyncExitStack() as stack:
        if listen_address:
            collector = FleetCollector(drivers, clock.get_time_s, adherence, log)
            application = _build_application(drivers, listen_token, collector)
            try:
                await stack.enter_async_context(serve_http(application, *listen_address))
            except OSError as error:
                host, port = listen_address
                raise InputError(f"cannot listen on {host}:{port}: {error.strerror}") from None
        if log:
            stack.push_async_callback(log.flush_records)
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        if primary_url:
            tasks.create_task(_follow_primary(primary_url, drivers, listen_token))
        if feeds and adherence:
            tasks.create_task(follow_feeds(feeds, adherence, clock.get_time_s))
        if log:
            tasks.create_task(log.flush_forever())
        for member in members:
            member.driver.suspend_writes(_LEASE_S if primary_url else 0)
            tasks.create_task(
                member.driver.drive_controller(member.follow_site(client, names, tasks))
            )
        tasks.create_task(clock.follow_site(client))
