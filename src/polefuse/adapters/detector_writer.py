"""Keeps a controller's detector bits equal to those of a DetectorBank. It performs no I/O."""

import functools
import math
from typing import Final

from polefuse.adapters.controller_file import Group
from polefuse.adapters.controller_lease import HEARTBEAT_INTERVAL_S, ControllerLease
from polefuse.adapters.detectors import DetectorBank, GroupBits
from polefuse.adapters.object_ids import ACTUATION_COLUMNS
from polefuse.adapters.snmp import SET_REQUEST, encode_bindings
from polefuse.adapters.snmp_client import Exchange, SnmpClient

# An SNMPv1 agent need not accept more than 484 bytes, and a group takes 23.
_MAX_GROUPS_PER_REQUEST: Final = 16
# A standby keeps the calls that began this recently, since the primary may have missed them.
_STANDBY_HOLD_S: Final = 1.0


def _split_groups(groups: list[Group]) -> list[list[Group]]:
    starts = range(0, len(groups), _MAX_GROUPS_PER_REQUEST)
    return [groups[start : start + _MAX_GROUPS_PER_REQUEST] for start in starts]


class DetectorWriter:
    """Writes on each change and heartbeat. Once is_stopping is set, all detectors call.

    An agent that refuses one group applies none of the request. So new groups go apart from the
    accepted ones, and each of refused_groups has its own request until that is accepted.
    """

    def __init__(self, bank: DetectorBank, client: SnmpClient, lease: ControllerLease) -> None:
        self.is_stopping = False
        self.refused_groups: set[Group] = set()
        self._needs_repetition = False  # of the groups that shared a request with a refused one
        self._bank, self._client, self._lease = bank, client, lease
        self._write: Exchange | None = None  # the newest
        self._written_bits: GroupBits = {}
        # The groups that the controller has. One that leaves the map stays until it is zeroed.
        self._accepted_groups: set[Group] = set()

    @property
    def has_groups(self) -> bool:
        return bool(self._bank.zones or self._accepted_groups)

    @property
    def has_stopped(self) -> bool:
        """Whether the controller has accepted the calls that is_stopping requires."""
        write = self._write
        return not self.has_groups or (
            write is not None
            and write.is_answered
            and self._written_bits == self._get_bits(math.inf)
            and not any(response.error for response in write.responses.values())
        )

    def skip_writes(self, now_s: float) -> None:
        """Call this instead of send_write while another process drives the controller."""
        self._write = self._bank.written_bits = None
        self._bank.release_calls(now_s - _STANDBY_HOLD_S)

    def send_write(self, now_s: float) -> float:
        """Send a write if one is due, and return when the next one is."""
        bits = self._get_bits(now_s)
        if now_s >= self._get_due_s(bits):
            self.refused_groups.intersection_update(bits)
            self._needs_repetition = False
            groups = [key for key in bits if key not in self.refused_groups]
            parts = _split_groups([key for key in groups if key in self._accepted_groups])
            parts += _split_groups([key for key in groups if key not in self._accepted_groups])
            parts += [[key] for key in sorted(self.refused_groups)]
            bindings = [
                encode_bindings({(*ACTUATION_COLUMNS[key[0]], key[1]): bits[key] for key in part})
                for part in parts
            ]
            handle_answer = functools.partial(self._handle_answer, parts, bits)
            self._written_bits, earlier = bits, self._bank.written_bits or {}
            self._bank.written_bits = {key: bits[key] | earlier.get(key, 0) for key in bits}
            self._write = self._client.send_requests(
                SET_REQUEST, bindings, handle_answer, now_s, is_probe=True
            )
        return self._get_due_s(bits)

    def _get_bits(self, now_s: float) -> GroupBits:
        bits = self._bank.get_held_bits(math.inf if self.is_stopping else now_s)
        return bits | dict.fromkeys(sorted(self._accepted_groups - bits.keys()), 0)

    def _get_due_s(self, bits: GroupBits) -> float:
        if (write := self._write) is None:
            return -math.inf
        if not write.is_answered:
            return self._lease.get_retry_s(write.sent_s)
        is_current = bits == self._written_bits and not self._needs_repetition
        return write.sent_s + (HEARTBEAT_INTERVAL_S if is_current else 0)

    def _handle_answer(
        self, parts: list[list[Group]], bits: GroupBits, write: Exchange, now_s: float
    ) -> None:
        refusal, current_groups = "", self._bank.get_occupied_bits()
        unwritten_groups: set[Group] = set()
        for index, response in write.responses.items():
            part = parts[index]
            if not response.error:
                self.refused_groups.difference_update(part)
                self._accepted_groups.update(part)
                self._accepted_groups.difference_update(
                    key for key in part if key not in current_groups and not bits[key]
                )
                continue
            unwritten_groups.update(part)
            self._needs_repetition |= len(part) > 1
            if 0 < response.error_index <= len(part):
                self.refused_groups.add(group := part[response.error_index - 1])
                refusal = refusal or f"{response.error} for {group[0]} detector group {group[1]}"
            else:
                self.refused_groups.update(part)
                refusal = refusal or response.error
        if write is self._write:
            self._bank.written_bits = bits
        is_partly_accepted = len(unwritten_groups) < len(bits)
        self._lease.add_answer(write.sent_s, refusal, now_s, is_partly_accepted=is_partly_accepted)
        self._bank.release_calls(write.sent_s, unwritten_groups)
