"""Many controllers in one process, their metrics, and a standby process for them."""

import asyncio
import contextlib
import logging
from collections.abc import Iterator, Sequence
from http import HTTPStatus
from typing import Final

import aiohttp
import msgspec
from aiohttp import web
from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from polefuse.adapters.detectors import ControllerSettings
from polefuse.adapters.events import follow_intersection
from polefuse.adapters.ntcip import DetectorActuator
from polefuse.adapters.site_clock import SiteClock
from polefuse.client import Client
from polefuse.config.access import hash_token
from polefuse.config.site import is_loopback_host
from polefuse.errors import InputError
from polefuse.name_resolution import HostResolver

_POLL_INTERVAL_S: Final = 0.1
# A standby writes to a controller at most this long after the primary last listed it.
_LEASE_S: Final = 0.5
# Takes a list of ControllerSettings.keys, and answers with the remaining lease of each.
_LEASES_PATH: Final = "/v2/controllers"

_logger = logging.getLogger(__name__)


class _FleetCollector(Collector):
    def __init__(self, actuators: Sequence[DetectorActuator]) -> None:
        self._actuators = actuators

    def collect(self) -> Iterator[GaugeMetricFamily]:
        labels = ["intersection", "controller", "groups"]
        writing = GaugeMetricFamily(
            "polefuse_controller_writing",
            "Whether the controller accepts writes from this process.",
            labels=labels,
        )
        fail_safe = GaugeMetricFamily(
            "polefuse_controller_fail_safe",
            "Whether all detectors call, because no recent result has observed a zone.",
            labels=labels,
        )
        fail_safe_zones = GaugeMetricFamily(
            "polefuse_controller_unobserved_zones",
            "The zones that call because no recent result has observed them.",
            labels=labels,
        )
        for actuator in self._actuators:
            settings = actuator.settings
            groups = ",".join(group for *_, group in settings.keys)
            values = [str(settings.intersection), settings.address, groups]
            writing.add_metric(values, actuator.is_writing)
            fail_safe.add_metric(values, actuator.is_fail_safe)
            fail_safe_zones.add_metric(values, len(actuator.list_fail_safe_zones()))
        yield from (writing, fail_safe, fail_safe_zones)


def _require_token(request: web.Request, token: str | None) -> None:
    scheme, _, offered = request.headers.get("Authorization", "").partition(" ")
    if not token or scheme.lower() != "bearer" or hash_token(offered.strip()) != hash_token(token):
        raise web.HTTPUnauthorized(text="expected the bearer token of --listen-token-file")


def _build_application(
    actuators: Sequence[DetectorActuator], token: str | None = None
) -> web.Application:
    registry = CollectorRegistry()
    registry.register(_FleetCollector(actuators))

    async def get_metrics(request: web.Request) -> web.Response:
        if token or not is_loopback_host(request.remote or ""):
            _require_token(request, token)
        return web.Response(body=generate_latest(registry), content_type="text/plain")

    async def list_leases(request: web.Request) -> web.Response:
        if token:  # A refused standby would write to the controllers too.
            _require_token(request, token)
        try:
            keys = msgspec.json.decode(await request.read(), type=list[tuple[int, str, str]])
        except (msgspec.DecodeError, UnicodeError) as error:
            raise web.HTTPBadRequest(text=str(error)) from None
        leases_s = {key: item.remaining_lease_s for item in actuators for key in item.settings.keys}
        return web.Response(body=msgspec.json.encode([leases_s.get(key, 0) for key in keys]))

    application = web.Application()
    application.add_routes([web.get("/metrics", get_metrics), web.post(_LEASES_PATH, list_leases)])
    return application


async def _follow_primary(
    primary_url: str, actuators: Sequence[DetectorActuator], token: str | None
) -> None:
    """Keep the actuators suspended whose controllers accept the primary's writes."""
    timeout = aiohttp.ClientTimeout(total=_LEASE_S)
    keys = [key for actuator in actuators for key in actuator.settings.keys]
    query = msgspec.json.encode(keys)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(resolver=HostResolver()),
        timeout=timeout,
        headers={"Authorization": f"Bearer {token}"} if token else None,
    ) as session:
        status = 0
        while True:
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
                for actuator in actuators:
                    if lease_s := max(leases_s.get(key, 0) for key in actuator.settings.keys):
                        actuator.suspend_writes(min(lease_s, _LEASE_S))
            await asyncio.sleep(_POLL_INTERVAL_S)


async def drive_controllers(
    client: Client,
    controllers: Sequence[ControllerSettings],
    listen_address: tuple[str, int] | None = None,
    primary_url: str | None = None,
    listen_token: str | None = None,
) -> None:
    """Drive controllers until cancelled; with primary_url, only those that it does not drive.

    listen_token is the bearer token of listen_address and of primary_url.
    """
    clock = SiteClock()
    actuators = [DetectorActuator(settings, clock.get_time_s) for settings in controllers]
    async with contextlib.AsyncExitStack() as stack:
        if listen_address:
            runner = web.AppRunner(_build_application(actuators, listen_token), access_log=None)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            try:
                await web.TCPSite(runner, *listen_address).start()
            except OSError as error:
                host, port = listen_address
                raise InputError(f"cannot listen on {host}:{port}: {error.strerror}") from None
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        tasks.create_task(clock.follow_site(client, [item.intersection for item in controllers]))
        if primary_url:
            tasks.create_task(_follow_primary(primary_url, actuators, listen_token))
        for actuator in actuators:
            actuator.suspend_writes(_LEASE_S if primary_url else 0)
            events = follow_intersection(client, actuator.settings.intersection)
            tasks.create_task(actuator.actuate_detectors(events))
