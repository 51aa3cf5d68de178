"""Admits one process at a time for each worker of a peer, so that two never vote as one member.

A copy of a server has the original's keys, so only a random process ID tells the two apart.

- A connected process keeps its links, unless only the other one has the node's configured address.
- A process that a peer refuses gives up its other links, so the two cannot take one peer each.
- A process that returns after its successor was admitted must restart, because the successor may
  have voted. A start assumes that of any earlier process.

journal/duplicate-nodes.md has the cases that no node can tell from a restart.
"""

import math
import secrets
import time
from collections import defaultdict, deque
from collections.abc import Collection
from dataclasses import dataclass
from datetime import UTC, datetime
from enum import Enum, auto
from typing import Final

from polefuse.logs import log_error

# A node ID and a worker index.
PeerKey = tuple[int, int]

# Longer than the link of a process that has ended can look alive, in calls of advance_interval.
_DUPLICATE_INTERVAL_COUNT: Final = 10
_REFUSAL_LIFETIME_S: Final = 1.0
_RETAINED_PROCESS_COUNT: Final = 16


class Verdict(Enum):
    ADMITTED = auto()
    DEFERRED = auto()  # Its next attempt is judged with the configured addresses.
    DUPLICATE = auto()
    REPLACED = auto()


@dataclass
class _Process:
    id: int
    address: str
    # The first and the last time at which a local replica served with no other peer.
    sole_peer_times: tuple[datetime, datetime] | None = None
    return_interval: float = -math.inf  # of its latest attempt since it was displaced


@dataclass
class _Duplicate:
    process: _Process
    first_interval: int
    last_interval: int
    problem: str = ""


class PeerProcesses:
    """The processes that one worker has met.

    Attributes:
        process_id: That of this worker, never 0.
        configured_addresses: By node ID, once they are resolved.
    """

    def __init__(self) -> None:
        self.process_id = secrets.randbits(64) | 1
        self.configured_addresses: dict[int, Collection[str]] = {}
        self._admitted = defaultdict[PeerKey, deque[_Process]](  # oldest first
            lambda: deque(maxlen=_RETAINED_PROCESS_COUNT)
        )
        self._duplicates: dict[PeerKey, _Duplicate] = {}
        self._replaced_ids: dict[PeerKey, int] = {}
        self._fork_problems: dict[PeerKey, str] = {}
        self._interval_count = 0
        self._refusing_node, self._refusal_s = 0, -math.inf

    def judge_process(
        self, peer: PeerKey, process_id: int, address: str, is_connected: bool
    ) -> Verdict:
        """Judge a new connection. is_connected is whether the admitted process has a link."""
        admitted, process = self._admitted[peer], _Process(process_id, address)
        if admitted and admitted[-1].id == process_id:
            return Verdict.ADMITTED
        ids = [item.id for item in admitted]
        if is_replaced := process_id in ids:
            displaced, *successors = [*admitted][ids.index(process_id) :]
            # While it keeps being refused here, it gives up its other links, and cannot serve.
            if self._interval_count > displaced.return_interval + _DUPLICATE_INTERVAL_COUNT:
                self._report_fork(peer, successors)
            displaced.return_interval = self._interval_count
        addresses = self.configured_addresses.get(peer[0], ())
        if is_connected and (admitted[-1].address in addresses or address not in addresses):
            return self._refuse_duplicate(peer, process)
        if is_replaced:
            self._replaced_ids[peer] = process_id
            return Verdict.REPLACED
        admitted.append(process)
        self._duplicates.pop(peer, None)
        return Verdict.ADMITTED

    def get_replaced_id(self, peer: PeerKey) -> int:
        """Return the ID of the process of peer that must restart, or 0."""
        return self._replaced_ids.get(peer, 0)

    def record_refusal(self, node: int) -> None:
        """Note that node is connected to another process with this one's identity."""
        self._refusing_node, self._refusal_s = node, time.monotonic()

    def may_connect(self, node: int) -> bool:
        """Return whether no other peer than node refuses this process."""
        return node == self._refusing_node or not self.is_refused

    def clear_refusal(self) -> None:
        """Note that the refusing node has admitted this process."""
        self._refusal_s = -math.inf

    @property
    def is_refused(self) -> bool:
        return time.monotonic() < self._refusal_s + _REFUSAL_LIFETIME_S

    def record_sole_peer(self, peer: PeerKey) -> None:
        """Note that a local replica serves while it reaches only the admitted process of peer."""
        if admitted := self._admitted[peer]:
            now, times = datetime.now(UTC), admitted[-1].sole_peer_times
            admitted[-1].sole_peer_times = times[0] if times else now, now

    def advance_interval(self) -> None:
        """Forget the duplicates that have stopped connecting. Call four times a second."""
        self._interval_count += 1
        for peer, duplicate in list(self._duplicates.items()):
            if self._interval_count > duplicate.last_interval + _DUPLICATE_INTERVAL_COUNT:
                del self._duplicates[peer]

    def list_problems(self) -> list[str]:
        """Return descriptions for operators. That of a possible fork lasts until a restart."""
        problems = [item.problem for item in self._duplicates.values() if item.problem]
        if self.is_refused:
            problems.append(
                f"the node with ID {self._refusing_node} is connected to another process with "
                "this node's identity"
            )
        return [*problems, *self._fork_problems.values()]

    def _refuse_duplicate(self, peer: PeerKey, process: _Process) -> Verdict:
        count = self._interval_count
        if (duplicate := self._duplicates.get(peer)) is None:
            self._duplicates[peer] = _Duplicate(process, count, count)
            return Verdict.DEFERRED
        duplicate.process, duplicate.last_interval = process, count
        if count > duplicate.first_interval + _DUPLICATE_INTERVAL_COUNT:
            if not duplicate.problem:
                log_error("duplicate_node", peer=peer[0], address=process.address)
            duplicate.problem = (
                f"it refuses a second process of the node with ID {peer[0]}, which connects from "
                f"{process.address} beside the one at {self._admitted[peer][-1].address}; stop one"
            )
        return Verdict.DUPLICATE

    def _report_fork(self, peer: PeerKey, successors: list[_Process]) -> None:
        """The returned process may have served with the third member during these successors."""
        periods = [item.sole_peer_times for item in successors if item.sole_peer_times]
        if not periods:
            return
        addresses = sorted({item.address for item in successors if item.sole_peer_times})
        problem = (
            f"it served alone with a second process of the node with ID {peer[0]}, at "
            f"{' and '.join(addresses)}, from about {periods[0][0]:%F %T} to {periods[-1][1]:%F %T}"
            " UTC, so its results of that time may differ from the other replicas'; see 'A node "
            "that ran twice' in docs/design/fault-model.md"
        )
        if peer not in self._fork_problems:
            log_error("history_may_have_forked", peer=peer[0], reason=problem)
        self._fork_problems[peer] = problem
