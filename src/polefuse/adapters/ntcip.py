"""Keeping one controller's detector calls equal to its intersection's results."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterable
from typing import Final

from polefuse.adapters.controller_link import ControllerLink
from polefuse.adapters.detectors import ControllerSettings, DetectorBank, GroupBits
from polefuse.results.schema import Result

# A controller clears the bits after its backup time without a write; the smallest value is 1 s.
# The retry of a lost write follows the previous one by a heartbeat, a timeout and two polls.
_HEARTBEAT_INTERVAL_S: Final = 0.3
_POLL_INTERVAL_S: Final = 0.1

_logger = logging.getLogger(__name__)


class DetectorActuator:
    """Writes calls on each change and heartbeat, except while another process does."""

    def __init__(self, settings: ControllerSettings) -> None:
        self.settings = settings
        self._link, self._bank = ControllerLink(settings), DetectorBank(settings)
        self._changed = asyncio.Event()
        self._written_bits: GroupBits | None = None  # None unless the newest write was accepted
        self._error = "no write yet"
        self._resume_s = -math.inf

    @property
    def is_writing(self) -> bool:
        """Whether this process drives the controller, and its newest write was accepted."""
        return self._written_bits is not None

    @property
    def is_fail_safe(self) -> bool:
        """Whether all detectors must call, for lack of a recent and complete result."""
        return self._bank.is_stale(time.monotonic())

    def suspend_writes(self, duration_s: float) -> None:
        """Leave the controller to another process for duration_s."""
        self._resume_s = time.monotonic() + duration_s

    async def actuate_detectors(self, events: AsyncIterable[object]) -> None:
        """Follow events until they end or the task is cancelled, then call all detectors."""
        reader, written_s = asyncio.create_task(self._follow_results(events)), 0.0
        try:
            while not reader.done():
                self._changed.clear()
                now_s = time.monotonic()
                bits = self._bank.get_group_bits(now_s)
                if now_s < self._resume_s:
                    self._written_bits = None
                elif bits != self._written_bits or now_s - written_s >= _HEARTBEAT_INTERVAL_S:
                    await self._write_bits(bits)
                    written_s = now_s
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_POLL_INTERVAL_S):
                        await self._changed.wait()
            reader.result()
        finally:
            reader.cancel()
            if time.monotonic() >= self._resume_s:
                await self._write_bits(self._bank.get_group_bits(math.inf))
            self._link.close()

    async def _write_bits(self, bits: GroupBits) -> None:
        error = await self._link.write_bits(bits)
        self._written_bits = None if error else bits
        if error != self._error:
            self._log_change(f"did not accept a write: {error}" if error else "accepts writes")
            self._error = error

    async def _follow_results(self, events: AsyncIterable[object]) -> None:
        was_fail_safe = None
        async for event in events:
            if isinstance(event, Result):
                self._bank.add_result(event, time.time(), now_s := time.monotonic())
                if self.is_writing and self._bank.get_group_bits(now_s) != self._written_bits:
                    self._changed.set()
            if was_fail_safe != (was_fail_safe := self.is_fail_safe):
                self._log_change(
                    "has no recent, complete result: all detectors call"
                    if was_fail_safe
                    else "follows results"
                )

    def _log_change(self, text: str) -> None:
        _logger.warning("controller %s %s", self.settings.address, text)
