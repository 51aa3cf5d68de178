"""Writing detector calls to an NTCIP 1202 v03 controller over SNMPv1."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import AsyncIterable
from typing import Any, Final

from pysnmp.error import PySnmpError
from pysnmp.hlapi.v3arch import asyncio as snmp

from polefuse.adapters.detectors import ControllerSettings, DetectorBank, GroupBits
from polefuse.errors import InputError
from polefuse.results.schema import Result

_ASC_OID: Final = "1.3.6.1.4.1.1206.4.2.1"
_ACTUATION_OIDS: Final = {
    "vehicle": f"{_ASC_OID}.2.12.1.2",  # vehicleDetectorControlGroupActuation
    "pedestrian": f"{_ASC_OID}.2.13.1.2",  # pedestrianDetectorControlGroupActuation
}
# A controller clears the bits after unitBackupTime without a write; its smallest value is 1 s.
# The retry of a lost write follows the previous one by a heartbeat, a timeout and two polls.
_HEARTBEAT_INTERVAL_S: Final = 0.3
_POLL_INTERVAL_S: Final = 0.1
_REQUEST_TIMEOUT_S: Final = 0.4
_SNMP_VERSION_1: Final = 0
# An SNMPv1 agent need not accept more than 484 bytes, and a group takes 23.
_MAX_GROUPS_PER_REQUEST: Final = 16

_logger = logging.getLogger(__name__)


class _Controller:
    """Writes group bits, and logs each change between success and failure."""

    def __init__(self, community: str, target: Any) -> None:
        self._engine = snmp.SnmpEngine()
        self._community = snmp.CommunityData(community, mpModel=_SNMP_VERSION_1)
        self._target = target
        self._error = "no write yet"

    async def write_bits(self, bits: GroupBits) -> bool:
        """Set all groups, and return whether the controller accepted them."""
        groups = list(bits.items())
        errors = await asyncio.gather(
            *(
                self._send_request(dict(groups[start : start + _MAX_GROUPS_PER_REQUEST]))
                for start in range(0, len(groups), _MAX_GROUPS_PER_REQUEST)
            )
        )
        error = next(filter(None, errors), "")
        if error != self._error:
            _logger.warning(
                "the controller %s",
                f"did not accept a write: {error}" if error else "accepts writes",
            )
            self._error = error
        return not error

    async def _send_request(self, bits: GroupBits) -> str:
        """Return the error of one SetRequest, or an empty string."""
        bindings = [
            snmp.ObjectType(
                snmp.ObjectIdentity(f"{_ACTUATION_OIDS[kind]}.{group}"), snmp.Integer(value)
            )
            for (kind, group), value in bits.items()
        ]
        indication, status, error_index, _ = await snmp.set_cmd(
            self._engine,
            self._community,
            self._target,
            snmp.ContextData(),
            *bindings,
            lookupMib=False,
        )
        if status and 0 < error_index <= len(bits):
            # An agent that refuses one binding applies none of the request's others.
            kind, group = list(bits)[int(error_index) - 1]
            return f"{status} for {kind} detector group {group}"
        return str(indication or status or "")

    def close(self) -> None:
        self._engine.close_dispatcher()


async def _follow_results(
    events: AsyncIterable[object], bank: DetectorBank, changed: asyncio.Event
) -> None:
    was_stale = None
    async for event in events:
        if isinstance(event, Result):
            bank.add_result(event, time.time(), time.monotonic())
            changed.set()
        if was_stale != (was_stale := bank.is_stale(time.monotonic())):
            _logger.warning(
                "no recent result: calling all detectors" if was_stale else "following results"
            )


async def actuate_detectors(events: AsyncIterable[object], settings: ControllerSettings) -> None:
    """Write calls on each change and heartbeat until events ends, then call all detectors."""
    try:
        target = await snmp.UdpTransportTarget.create(
            (settings.host, settings.port), timeout=_REQUEST_TIMEOUT_S, retries=0
        )
    except PySnmpError:
        raise InputError(f"host = {settings.host!r} does not resolve to an IPv4 address") from None
    controller, bank, changed = (
        _Controller(settings.community, target),
        DetectorBank(settings),
        asyncio.Event(),
    )
    reader = asyncio.create_task(_follow_results(events, bank, changed))
    written_bits, written_s = None, 0.0
    try:
        while not reader.done():
            changed.clear()
            now_s = time.monotonic()
            bits = bank.compute_group_bits(now_s)
            if bits != written_bits or now_s - written_s >= _HEARTBEAT_INTERVAL_S:
                written_bits = bits if await controller.write_bits(bits) else None
                written_s = now_s
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_POLL_INTERVAL_S):
                    await changed.wait()
        reader.result()
    finally:
        reader.cancel()
        await controller.write_bits(bank.compute_group_bits(math.inf))
        controller.close()
