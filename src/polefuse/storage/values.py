"""What the registers decide: values, their ballots, and configuration epochs."""

from typing import Final, NamedTuple

import msgspec


class Owner(NamedTuple):
    """One run of a replica. incarnation is random, because a stale disk would repeat a counter."""

    node: int
    incarnation: int


class Ballot(NamedTuple):
    """A Paxos ballot. Ballots are ordered as tuples."""

    number: int
    node: int
    incarnation: int


# Only the owner that frame - PLAN_LEAD_FRAMES names may use this number, and it skips phase 1.
OWNER_BALLOT_NUMBER: Final = 0
NO_BALLOT: Final = Ballot(-1, 0, 0)
NO_FRAME: Final = -1
# The history ID of a replica without epochs. A real one is a random 63-bit number.
NO_HISTORY: Final = -1
# Decided for a frame whose outcome, if it had one, was lost with the disks that held it.
LOST_OUTCOME: Final = b""


class EpochSettings(msgspec.Struct, frozen=True, array_like=True):
    """A sector's settings. Of two different configurations, the higher revision wins."""

    revision: int
    members: tuple[int, ...]  # three node IDs in priority order
    budget_bytes: int
    retention_frames: int
    outage_outcome: bytes  # decided for frames that nobody proposed in time
    payload: bytes = b""  # opaque application settings, such as the sector's layout
    destroyed_nodes: tuple[int, ...] = ()  # declared lost for good, with their disks


class Epoch(msgspec.Struct, frozen=True, array_like=True):
    """A configuration that applies from first_frame until the next epoch."""

    first_frame: int
    configuration: EpochSettings
    history_id: int = 0  # set in the first epoch; 0 if that dates from storage format 1
    expiry_frame: int = 0  # All members have expired the frames before it, and drop their epochs.


class Value(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The content of the register of frame f. plan and next_owner apply to f + PLAN_LEAD_FRAMES."""

    outcome: bytes
    plan: bytes = b""
    next_owner: Owner | None = None
    author: Owner | None = None
    plan_revision: int = 0  # of the epoch that the author assumed for f + PLAN_SCOPE_FRAMES
    next_epoch: Epoch | None = None
    revision: int = 0  # of the epoch that the proposer assumed for a live frame f; otherwise 0


class Span(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One value for every frame in [start, stop). Only abstains span more than one frame."""

    start: int
    stop: int
    value: Value


class HistoryEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The decided outcome of every frame in [start, stop)."""

    start: int
    stop: int
    outcome: bytes
