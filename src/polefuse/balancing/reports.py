"""The message that a worker sends to each worker with which it shares a group."""

from typing import Annotated, Final

import msgspec

from polefuse.balancing.costs import FailureDomain

_Amount = Annotated[float, msgspec.Meta(ge=0, le=1e6)]


class Assignment(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """The members of a group by priority. Members adopt the highest that they hear of."""

    version: int
    nodes: tuple[int, ...]


class GroupReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The sender's view of one group."""

    sector: int
    configured_nodes: tuple[int, ...]  # The report applies only to a group with the same.
    assignment: Assignment
    recent_move_count: _Amount
    order: tuple[int, ...]
    works: tuple[_Amount, _Amount, _Amount]  # by role; the sender measures only that of its own
    move_rank: int | None  # from the primary: the binary logarithm of its best move's gain


class WorkerReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The sender's Loads, and the groups that it shares with the receiver."""

    load: _Amount
    failover_loads: dict[FailureDomain, Annotated[float, msgspec.Meta(ge=-1e6, le=1e6)]]
    slowness: _Amount
    admitted_sector: int | None  # the only one that may now change a role on the sender
    groups: list[GroupReport]


encode_report: Final = msgspec.msgpack.Encoder().encode
decode_report: Final = msgspec.msgpack.Decoder(WorkerReport).decode
