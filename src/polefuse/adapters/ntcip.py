"""Keeping one controller's detector calls equal to its intersection's results."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterable, Callable
from typing import Final

from polefuse.adapters.controller_link import ControllerLink, Write
from polefuse.adapters.detectors import ControllerSettings, DetectorBank, GroupBits, Zone
from polefuse.results.schema import Result

# A controller clears the bits after its backup time without a write; the smallest value is 1 s.
_HEARTBEAT_INTERVAL_S: Final = 0.3
_POLL_INTERVAL_S: Final = 0.1
# An unanswered write delays the next by this many round trips, within these limits, so that
# requests do not queue in a slow controller.
_RETRY_FACTOR: Final = 1.5
_MIN_RETRY_INTERVAL_S: Final = 0.1
_MAX_RETRY_INTERVAL_S: Final = 2.0
# The next answer may be this late before the controller counts as not driven.
_ANSWER_SLACK_S: Final = 0.3
# A standby keeps the calls that began this recently, since the primary may have missed them.
_STANDBY_HOLD_S: Final = 1.0
_STOP_TIMEOUT_S: Final = 3.0

_logger = logging.getLogger(__name__)


class DetectorActuator:
    """Writes calls on each change and heartbeat, except while another process does.

    get_time_s returns the Unix time against which a result's age is measured.
    """

    def __init__(
        self, settings: ControllerSettings, get_time_s: Callable[[], float] = time.time
    ) -> None:
        self.settings, self._get_time_s = settings, get_time_s
        self._link = ControllerLink(settings, self._handle_answer)
        self._bank = DetectorBank(settings)
        self._changed = asyncio.Event()
        self._write: Write | None = None  # the newest
        self._round_trip_s = 0.0
        self._error = "no write yet"
        self._resume_s = self._driven_until_s = -math.inf
        self._unanswered_since_s = time.monotonic()

    @property
    def remaining_lease_s(self) -> float:
        """For how long the controller counts as driven by this process without another answer."""
        now_s = time.monotonic()
        return max(self._driven_until_s - now_s, 0) if now_s >= self._resume_s else 0

    @property
    def is_writing(self) -> bool:
        """Whether this process drives the controller, and a recent write was accepted."""
        return self.remaining_lease_s > 0

    @property
    def is_fail_safe(self) -> bool:
        """Whether all detectors must call, because no recent result has observed a zone."""
        return len(self.list_fail_safe_zones()) == len(self.settings.zones)

    def list_fail_safe_zones(self) -> list[Zone]:
        """Return the zones that must call, because no recent result has observed them."""
        indices = self._bank.list_fail_safe_zones(time.monotonic())
        return [self.settings.zones[index] for index in indices]

    def suspend_writes(self, duration_s: float) -> None:
        """Leave the controller to another process for duration_s."""
        self._resume_s = time.monotonic() + duration_s

    async def actuate_detectors(self, events: AsyncIterable[object]) -> None:
        """Follow events until they end or the task is cancelled, then call all detectors."""
        link = asyncio.create_task(self._link.maintain_socket(self._changed.set))
        reader = asyncio.create_task(self._follow_results(events))
        try:
            while not reader.done():
                await self._update_controller(self._bank.get_held_bits(time.monotonic()))
            reader.result()
        finally:
            reader.cancel()
            try:
                await self._write_final_bits()
            finally:
                link.cancel()

    async def _write_final_bits(self) -> None:
        bits, start_s = self._bank.get_group_bits(math.inf), time.monotonic()
        while self._resume_s <= time.monotonic() < start_s + _STOP_TIMEOUT_S:
            write = self._write
            if write and write.bits == bits and not (write.unanswered_ids or write.error):
                return
            await self._update_controller(bits)

    async def _update_controller(self, bits: GroupBits) -> None:
        """Write bits if that is due, and wait for a change, an answer or the next due time."""
        self._changed.clear()
        now_s = time.monotonic()
        if now_s < self._resume_s:
            self._write, self._unanswered_since_s = None, now_s
            self._bank.release_calls(now_s - _STANDBY_HOLD_S)
            due_s = self._resume_s
        elif not self._link.is_open:
            due_s = math.inf
        elif now_s >= (due_s := self._get_due_s(bits)):
            self._write, due_s = self._link.send_write(bits), math.inf
        if now_s - self._unanswered_since_s > self._get_answer_timeout_s():
            self._set_error(self._link.error or "no response")
        # Before Python 3.11.3, asyncio.timeout raises CancelledError once a task was cancelled.
        delay_s = min(max(due_s - now_s, 0.001), _POLL_INTERVAL_S)
        timer = asyncio.get_running_loop().call_later(delay_s, self._changed.set)
        try:
            await self._changed.wait()
        finally:
            timer.cancel()

    def _get_due_s(self, bits: GroupBits) -> float:
        if (write := self._write) is None:
            return -math.inf
        if write.unanswered_ids:
            is_silent = write.sent_s - self._unanswered_since_s > self._get_answer_timeout_s()
            min_interval_s = _HEARTBEAT_INTERVAL_S if is_silent else _MIN_RETRY_INTERVAL_S
            return write.sent_s + max(_RETRY_FACTOR * self._round_trip_s, min_interval_s)
        return write.sent_s + (_HEARTBEAT_INTERVAL_S if bits == write.bits else 0)

    def _get_answer_timeout_s(self) -> float:
        return max(self._round_trip_s, _HEARTBEAT_INTERVAL_S) + _ANSWER_SLACK_S

    def _handle_answer(self, write: Write) -> None:
        self._unanswered_since_s = now_s = time.monotonic()
        self._round_trip_s = min(now_s - write.sent_s, _MAX_RETRY_INTERVAL_S / _RETRY_FACTOR)
        self._set_error(write.error)
        self._driven_until_s = -math.inf if write.error else now_s + self._get_answer_timeout_s()
        if not write.error:
            self._bank.release_calls(write.sent_s)
        if self._bank.get_held_bits(now_s) != write.bits or self._round_trip_s > _POLL_INTERVAL_S:
            self._changed.set()

    def _set_error(self, error: str) -> None:
        if error != self._error:
            self._log_change(f"did not accept a write: {error}" if error else "accepts writes")
            self._error = error

    async def _follow_results(self, events: AsyncIterable[object]) -> None:
        logged_zones = None
        async for event in events:
            if isinstance(event, Result):
                self._bank.add_result(event, self._get_time_s(), now_s := time.monotonic())
                if self._write and self._bank.get_held_bits(now_s) != self._write.bits:
                    self._changed.set()
            if logged_zones != (logged_zones := self.list_fail_safe_zones()):
                self._log_change(self._describe_calls(logged_zones))

    def _describe_calls(self, fail_safe_zones: list[Zone]) -> str:
        if not fail_safe_zones:
            return "follows results"
        if len(fail_safe_zones) == len(self.settings.zones):
            return "has no recent result that observes a zone: all detectors call"
        names = ", ".join(dict.fromkeys(f"{zone.kind} {zone.detector}" for zone in fail_safe_zones))
        return f"follows results, but these detectors call because nobody observes a zone: {names}"

    def _log_change(self, text: str) -> None:
        _logger.warning("controller %s %s", self.settings.address, text)
