"""The plan that a register holds: grants, the boots that may spend them, and their receivers."""

from typing import Final

import msgspec

from polefuse.server.sector.shedding import LoadLevel

FORMAT_VERSION: Final = 2


class PoleGrant(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A grant and its boot. Plans carry boots to replicas that have not heard the hellos."""

    boot_id: int
    boot_frame: int  # of the hello that announced boot_id; the higher one wins
    body: bytes  # see polefuse.wire.grant


class GrantSet(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Grants by pole row, and the sum of their byte limits."""

    by_row: dict[int, PoleGrant]
    total_bytes: int


NO_GRANTS: Final = GrantSet({}, 0)


class FramePlan(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=FORMAT_VERSION):
    """Its grants are sent only once it is decided. grant_ledger.py explains the two sets."""

    bundle_hash: str
    receivers: tuple[int, ...]
    first_batch_offset_ns: int  # from capture; the frame does not close before that batch
    load_level: LoadLevel = LoadLevel()
    is_shed: bool = False  # an overloaded proposer granted nothing, and the frame is an abstain
    revision: int | None = None  # of the settings assumed for the window's last frame
    hello_bytes: int = 0  # reserved for the hellos of all poles
    frame_grants: GrantSet = NO_GRANTS
    # A GrantSet from encode_grant_set. It rarely changes, and is decoded only when it has.
    window_content: bytes = b""
    excluded_nodes: tuple[int, ...] = ()  # from receivers, because uploads through them were lost


encode_frame_plan: Final = msgspec.msgpack.Encoder().encode
encode_grant_set: Final = msgspec.msgpack.Encoder().encode
decode_grant_set: Final = msgspec.msgpack.Decoder(GrantSet).decode
_DECODER: Final = msgspec.msgpack.Decoder(FramePlan)


def decode_frame_plan(content: bytes, bundle_hash: str, revision: int) -> FramePlan | None:
    """Return the plan in content; None if it is empty or of another version, bundle or revision."""
    try:
        plan = _DECODER.decode(content)
    except msgspec.DecodeError:
        return None
    return plan if plan.bundle_hash == bundle_hash and plan.revision in (revision, None) else None
