"""The messages between the replicas of one sector. A changed layout takes a new tag."""

import struct
from typing import Final

import msgspec

from polefuse.storage.requests import NO_LOSSES, AcceptRecord, LossRecord
from polefuse.storage.values import NO_HISTORY, Ballot, Epoch, HistoryEntry, Span


class _Message(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Base of the peer messages."""


class Prepare(_Message, frozen=True, tag=1):
    """Phase 1 for [start, stop), within one epoch. revision is the last frame's plan revision."""

    revision: int
    ballot: Ballot
    start: int
    stop: int
    sealed_groups: tuple[tuple[int, ...], ...] = ()  # of the round's Voters
    start_revision: int = 0  # of the epoch of start


class Promise(_Message, frozen=True, tag=2):
    """A durable promise, with the values that the acceptor accepted for the prepared frames."""

    ballot: Ballot
    start: int
    weight: int
    accepted: list[AcceptRecord]
    losses: LossRecord = NO_LOSSES  # of the disk that holds the promise
    overload_range: tuple[int, int] = (0, 0)  # from the acceptor's OverloadRecord
    pause_range: tuple[int, int] = (0, 0)  # likewise
    incarnation: int = 0  # of the acceptor
    witness_frame: int = 0  # It reports all its votes on this frame and later ones.


class Accept(_Message, frozen=True, tag=28):
    """Phase 2 for span. Votes go to the proposer and to learners, which were asked first."""

    revision: int
    ballot: Ballot
    span: Span
    learners: tuple[int, ...] = ()
    epoch_count: int = 0  # that the proposer knows
    epoch_checksum: int = 0
    sealed_groups: tuple[tuple[int, ...], ...] = ()  # of the round's Voters
    start_revision: int = 0  # of the epoch of span
    promised_incarnations: tuple[int, ...] = ()  # of the promises of phase 1
    is_witnessed: bool = False  # The proposer is a witness of span, and has accepted it.
    is_decided: bool = False  # A quorum has accepted this ballot, and must now record a proof.
    needs_receipt: bool = False  # The proposer writes its vote on a Receipt.


class Accepted(_Message, frozen=True, tag=25):
    """A durable vote for an Accept."""

    ballot: Ballot
    start: int
    weight: int
    incarnation: int = 0  # of the voter
    losses: LossRecord = NO_LOSSES  # of the disk that holds the vote
    is_proven: bool = False  # of the voter's AcceptRecord


class Receipt(_Message, frozen=True, tag=29):
    """An unfenced witness has accepted an Accept in memory, and is writing its proof."""

    ballot: Ballot
    start: int


class Proof(_Message, frozen=True, tag=26):
    """The sender has a durable proof of past frames, and asks the receiver to save it too."""

    record: AcceptRecord


class ProofSaved(_Message, frozen=True, tag=27):
    """The sender and the receiver of a Proof for [start, stop), which both have it durably."""

    start: int
    stop: int
    nodes: tuple[int, int]


class Reject(_Message, frozen=True, tag=5):
    """The acceptor has promised a higher ballot, whose number is promised_number."""

    ballot: Ballot
    start: int
    promised_number: int


class Decided(_Message, frozen=True, tag=17):
    """Decided values, from a replica that knows epoch_count epochs."""

    epoch_count: int
    epoch_checksum: int
    spans: list[Span]


class DecisionRequest(_Message, frozen=True, tag=22):
    """Asks for the decided values of live frames that the sender has missed."""

    frames: list[int]


class Seal(_Message, frozen=True, tag=8):
    """Asks for a seal, so that frame may decide the successor of the first epoch_count epochs."""

    epoch_count: int
    frame: int
    members: tuple[int, ...] = ()  # of that successor
    epoch_checksum: int | None = None  # of those epochs


class Sealed(_Message, frozen=True, tag=9):
    """A durable seal."""

    frame: int
    members: tuple[int, ...] = ()  # of the Seal
    expiry_frame: int = 0  # of the sender's durable manifest


class Epochs(_Message, frozen=True, tag=15):
    """All epochs that the sender knows. The flags settle a conflict between first epochs."""

    epochs: list[Epoch]
    is_pinned: bool = False
    has_decision: bool = False


class HistoryRequest(_Message, frozen=True, tag=18):
    """Asks for the decided outcomes from start, up to stop or until they hold max_bytes."""

    read_id: int
    start: int
    stop: int
    max_bytes: int
    accepts_proof: bool = False  # An outcome of start that two members have proofs of may answer.


class HistoryReply(_Message, frozen=True, tag=12):
    """Consecutive entries from the requested start; none if the sender lacks that frame."""

    read_id: int
    epoch_count: int
    entries: list[HistoryEntry]
    epoch_checksum: int | None = None  # of the sender's epochs


class Echo(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Identifies the receiver's latest heartbeat, which the sender has held for held_ns."""

    incarnation: int
    monotonic_ns: int
    held_ns: int

    def compute_round_trip_ns(self, received_ns: int) -> int:
        """Return the time that both heartbeats spent in transit and in queues."""
        return max(0, received_ns - self.monotonic_ns - self.held_ns)


class OwnerHealth(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How well a replica can own frames."""

    is_ready: bool
    are_peers_ready: bool  # it reaches both other members, and they are ready
    warm_frame: int  # the end of its warm-up after a start, a pause or a partition
    starved_frame: int  # when it received no uploads as the owner; NO_FRAME after the back-off
    is_slow: bool  # in the back-off after takeovers or an overload
    is_busy: bool  # its worker has no time for more sectors
    round_trips_ns: list[int]  # to the reachable members
    lacks_cpu: bool = False  # see WorkerLoad, like the next one
    needs_relief: bool = False


class Summary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The state that a replica reports to all its peers."""

    incarnation: int
    monotonic_ns: int
    wall_ns: int
    group_ns: int | None  # None until its group clock is synchronized
    epoch_checksum: int  # 0 without epochs
    target_checksum: int
    highest_frame: int  # that it proposed, voted on or learned, or the end of its pause
    fence_frame: int
    sealed_frame: int | None
    known_bounds: list[int]  # the decided frames that it can supply, and the expired ones
    manifest_bounds: list[int]  # the stored frames that it would still know after a restart
    expiry_frame: int
    health: OwnerHealth
    losses: LossRecord
    are_losses_durable: bool
    copy_share: float  # of its worker, which limits the rate at which history is copied from it
    held_back_ns: int | None  # wall_ns minus its anchored clock; None until it is anchored
    sealed_members: tuple[int, ...]  # of the epoch that sealed_frame may decide
    served_bounds: list[int]  # of its ServiceRecord
    lost_bounds: list[int]  # the known frames that it has stored with LOST_OUTCOME
    target_revision: int
    target_retention_frames: int
    stale_bounds: list[int] = []  # of EpochList.stale_frames
    restored_revision: int = 0  # of EpochList.restored_target, while it is pending
    skipped_bounds: list[int] = []  # of its ServiceRecord


class Heartbeat(_Message, frozen=True, tag=23):
    """A periodic Summary."""

    summary: Summary
    echo: Echo | None


class Bundle(_Message, frozen=True, tag=24):
    """The payloads of consecutive messages of one type, which then cost the receiver one input."""

    payloads: list[bytes]


Message = (
    Prepare
    | Promise
    | Accept
    | Accepted
    | Receipt
    | Proof
    | ProofSaved
    | Reject
    | Decided
    | DecisionRequest
    | Seal
    | Sealed
    | Epochs
    | HistoryRequest
    | HistoryReply
    | Heartbeat
    | Bundle
)

_HISTORY_ID: Final = struct.Struct("<q")  # follows each message
_encode_body: Final = msgspec.msgpack.Encoder().encode
_decode_body: Final = msgspec.msgpack.Decoder(Message).decode
_HEARTBEAT_PREFIX: Final = _encode_body(
    [Heartbeat.__struct_config__.tag, *Heartbeat.__struct_fields__]
)[:2]  # the length of the array, and the tag


def encode_message(message: Message, history_id: int = NO_HISTORY) -> bytes:
    """Return the payload with which a replica of that history sends message."""
    return _encode_body(message) + _HISTORY_ID.pack(history_id)


def decode_message(payload: bytes) -> Message:
    """Return the message in payload."""
    message: Message = _decode_body(memoryview(payload)[: -_HISTORY_ID.size])
    return message


def decode_messages(payload: bytes) -> list[Message]:
    """Return the messages of a Bundle, or else the one in payload."""
    message = decode_message(payload)
    return [*map(decode_message, message.payloads)] if isinstance(message, Bundle) else [message]


def is_heartbeat(payload: bytes) -> bool:
    """Return whether payload is that of a Heartbeat, without decoding it."""
    return payload.startswith(_HEARTBEAT_PREFIX)


def decode_history_id(payload: bytes) -> int:
    """Return the sender's history ID, from a payload that decode_message accepts."""
    history_id: int = _HISTORY_ID.unpack_from(payload, -_HISTORY_ID.size)[0]
    return history_id
