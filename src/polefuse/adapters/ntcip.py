"""Runs one ControllerSession on real sockets and timers."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import AsyncIterable, Callable
from typing import Final

from polefuse.adapters.controller_file import ControllerSettings
from polefuse.adapters.controller_link import ControllerLink
from polefuse.adapters.controller_session import ControllerSession, SessionOptions
from polefuse.adapters.snmp_client import REQUEST_ID_MODULUS
from polefuse.maps.geometry import DetectorZone
from polefuse.results.schema import Result

_STOP_TIMEOUT_S: Final = 3.0
_STOP_POLL_INTERVAL_S: Final = 0.01
_MIN_TIMER_S: Final = 0.001

_logger = logging.getLogger(__name__)


class ControllerDriver:
    """Drives a controller, except while another process does, and logs each change of its state.

    get_time_s returns the Unix time against which a result's age is measured.
    """

    def __init__(
        self,
        settings: ControllerSettings,
        get_time_s: Callable[[], float] = time.time,
        options: SessionOptions | None = None,
    ) -> None:
        self.settings, self._get_time_s = settings, get_time_s
        self.session = ControllerSession(
            settings,
            options or SessionOptions(),
            secrets.randbelow(REQUEST_ID_MODULUS),
            time.monotonic(),
        )
        self._link = ControllerLink(settings.host, settings.port, self._receive_datagram)
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = 0.0  # when it expires
        self._error, self._is_suspended = "no write yet", False
        self._refusals: list[str] = []
        self._outcome_s = -math.inf  # the arrival of the newest

    @property
    def silence_s(self) -> float:
        """The time since a result or an abstain has arrived."""
        return time.monotonic() - self._outcome_s

    @property
    def remaining_lease_s(self) -> float:
        """For how long the controller counts as driven by this process without another answer."""
        return self.session.get_remaining_lease_s(time.monotonic())

    @property
    def is_writing(self) -> bool:
        """Whether this process drives the controller, and a recent write was accepted."""
        return self.remaining_lease_s > 0

    @property
    def is_fail_safe(self) -> bool:
        """Whether all detectors must call, because no recent result has observed a zone."""
        return 0 < len(self.list_fail_safe_zones()) == len(self.session.bank.zones)

    def list_fail_safe_zones(self) -> list[DetectorZone]:
        """Return the zones that must call, because no recent result has observed them."""
        return self.session.list_fail_safe_zones(time.monotonic())

    def suspend_writes(self, duration_s: float) -> None:
        """Leave the controller to another process for duration_s."""
        self.session.resume_s = time.monotonic() + duration_s

    async def drive_controller(self, events: AsyncIterable[object]) -> None:
        """Follow events until they end or the task is cancelled, and then stop the session."""
        link = asyncio.create_task(self._link.maintain_sockets(self._set_addresses))
        try:
            self._advance_time()
            await self._follow_results(events)
        finally:
            try:
                await self._stop_session()
            finally:
                link.cancel()
                if self._timer:
                    self._timer.cancel()

    async def _stop_session(self) -> None:
        session, start_s = self.session, time.monotonic()
        session.begin_stop()
        self._advance_time()
        while not session.has_stopped and (
            session.resume_s <= time.monotonic() < start_s + _STOP_TIMEOUT_S
        ):
            await asyncio.sleep(_STOP_POLL_INTERVAL_S)

    def _set_addresses(self, addresses: list[str]) -> None:
        self.session.client.addresses = addresses
        self._advance_time()

    def _receive_datagram(self, data: bytes, address: str) -> None:
        self.session.client.receive_datagram(data, address, time.monotonic())
        self._advance_time()

    def _handle_timer(self) -> None:
        self._timer = None
        self._advance_time()
        self._log_errors()

    def _advance_time(self) -> None:
        now_s, datagrams = time.monotonic(), self.session.client.datagrams
        if self._timer is None:  # An exception below must not end the heartbeats.
            self._start_timer(now_s + 0.1, now_s)
        due_s = self.session.advance_time(self._get_time_s(), now_s)
        for data, address in datagrams:
            self._link.send_datagram(data, address)
        datagrams.clear()
        if due_s < self._timer_s - _MIN_TIMER_S:
            self._start_timer(due_s, now_s)

    def _start_timer(self, due_s: float, now_s: float) -> None:
        if self._timer:
            self._timer.cancel()
        delay_s, self._timer_s = max(due_s - now_s, _MIN_TIMER_S), due_s
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def _log_errors(self) -> None:
        lease, now_s = self.session.lease, time.monotonic()
        if self._is_suspended != (is_suspended := now_s < self.session.resume_s):
            self._is_suspended = is_suspended
            self.log_change("is left to the other adapter" if is_suspended else "is taken over")
        error = lease.refusal or ("" if now_s < lease.end_s else self._error)
        if self.session.has_heartbeat and lease.is_silent(now_s):
            error = self._link.error or "no response"
        if error != self._error:
            self.log_change(f"did not accept a write: {error}" if error else "accepts writes")
            self._error = error
        previous, self._refusals = self._refusals, self.session.list_refusals()
        for refusal in self._refusals:
            if refusal not in (*previous, error):
                self.log_change(f"answers {refusal}")

    async def _follow_results(self, events: AsyncIterable[object]) -> None:
        logged_zones = None
        async for event in events:
            if isinstance(event, Result):
                self._outcome_s = time.monotonic()
                self.session.add_result(event, self._get_time_s(), time.monotonic())
                self._advance_time()
            if logged_zones != (logged_zones := self.list_fail_safe_zones()):
                self.log_change(self._describe_calls(logged_zones))

    def _describe_calls(self, fail_safe_zones: list[DetectorZone]) -> str:
        if not fail_safe_zones:
            return "follows results"
        if len(fail_safe_zones) == len(self.session.bank.zones):
            return "has no recent result that observes a zone: all detectors call"
        labels = (f"{zone.kind} {zone.properties.detector}" for zone in fail_safe_zones)
        names = ", ".join(dict.fromkeys(labels))
        return f"follows results, but these detectors call because nobody observes a zone: {names}"

    def log_change(self, text: str) -> None:
        """Log text, whose subject is the controller."""
        _logger.warning("controller %s %s", self.settings.address, text)
