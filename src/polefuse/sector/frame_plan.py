"""The plan that a register holds: grants, the boots that may spend them, and their receivers."""

import functools
from typing import Final

import msgspec

from polefuse.constants import GRANT_WINDOW_FRAMES
from polefuse.fusion.calibration.snapshot import join_faults
from polefuse.planner.hints import SKIP_PERIOD_FRAMES

FORMAT_VERSION: Final = 7
_CACHED_BOOT_TABLE_COUNT: Final = 256


class Boot(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The boot that may spend a grant. Plans carry it to replicas that did not get its hello."""

    boot_id: int
    boot_frame: int  # of that hello; the higher one wins
    bundle_tag: int


class GrantSet(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The grants of pole_rows. content and offsets come from pack_grants."""

    pole_rows: list[int]
    content: bytes
    offsets: list[int]
    sector_bytes: list[int]  # the sum of the byte limits by radio sector; empty without pole_rows
    # Boots by pole row, from encode_plan_part. They rarely change, and may include other rows.
    boots: bytes


encode_plan_part: Final = msgspec.msgpack.Encoder().encode
decode_boots: Final = functools.lru_cache(_CACHED_BOOT_TABLE_COUNT)(
    msgspec.msgpack.Decoder(dict[int, Boot]).decode
)
NO_GRANTS: Final = GrantSet([], b"", [0], [], encode_plan_part({}))


class FramePlan(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=FORMAT_VERSION):
    """Its grants are sent only once it is decided. grant_ledger.py explains the two sets."""

    receivers: tuple[int, ...]
    first_batch_offset_ns: int  # from capture; the frame does not close before that batch
    is_shed: bool = False  # the proposer was overloaded, and the frame is an abstain
    revision: int | None = None  # of the settings assumed for the window's last frame
    hello_bytes: tuple[int, ...] = ()  # by radio sector: reserved beyond the frame grants
    frame_grants: GrantSet = NO_GRANTS
    # A GrantSet from encode_plan_part. It rarely changes, and is decoded only when it has.
    window_content: bytes = b""
    excluded_nodes: tuple[int, ...] = ()  # from receivers, because uploads through them were lost
    last_batch_offset_ns: int = 0  # from capture; the frame closes after that batch at the latest
    served_count: int = SKIP_PERIOD_FRAMES  # that the window grants assume: see shedding.py
    pole_faults: bytes = b""  # from SectorCalibration.pack_faults, for the next owner
    window_offsets: tuple[int, int] = (1, 1 + GRANT_WINDOW_FRAMES)  # start and stop, from its frame
    declared_poles: bytes = b""  # DeclarationTable.declared_poles, for the next owner


class _Format4Plan(FramePlan, frozen=True, tag=4):
    """A plan in the vote log of 0.4.0, whose pole_faults outlast the upgrade."""


class _Format5Plan(FramePlan, frozen=True, tag=5):
    """Its pole_faults are those of format 4."""


class _Format6Plan(FramePlan, frozen=True, tag=6):
    """Its pole_faults lack their optional last part."""


encode_frame_plan: Final = msgspec.msgpack.Encoder().encode
decode_grant_set: Final = msgspec.msgpack.Decoder(GrantSet).decode
_DECODER: Final = msgspec.msgpack.Decoder(FramePlan)
_SAVED_DECODER: Final = msgspec.msgpack.Decoder(
    FramePlan | _Format4Plan | _Format5Plan | _Format6Plan
)


def decode_frame_plan(content: bytes, revision: int) -> FramePlan | None:
    """Return the plan in content; None if it is empty or of another version or revision."""
    try:
        plan = _DECODER.decode(content)
    except msgspec.DecodeError:
        return None
    return plan if plan.revision in (revision, None) else None


def decode_saved_plan(content: bytes) -> FramePlan | None:
    """Return a vote log's plan of any revision; None if it is empty or of an unknown version."""
    try:
        plan: FramePlan = _SAVED_DECODER.decode(content)
    except msgspec.DecodeError:
        return None
    if isinstance(plan, _Format4Plan | _Format5Plan):
        return msgspec.structs.replace(plan, pole_faults=join_faults(plan.pole_faults))
    return plan
