"""The types that a Replica exchanges with the application and the runtime."""

from enum import Enum
from typing import Annotated, NamedTuple

import msgspec

from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import StorageRequest
from polefuse.storage.values import NO_FRAME, Owner


class Instant(NamedTuple):
    """One reading of a node's two clocks. wall_ns is Unix time and may be wrong."""

    monotonic_ns: int
    wall_ns: int


class PeerMessage(NamedTuple):
    """Bytes for the same sector's replica on node. They may be lost, duplicated or reordered.

    A message with is_bulk carries history, and must not be queued ahead of the others.
    """

    node: int
    payload: bytes
    is_bulk: bool


class VoteBound(NamedTuple):
    """What a stopping run passes to the next one, in memory. The default states nothing."""

    frame: int = MAX_FRAME  # No run has voted on a later frame, or must pause for one.
    highest_frame: int = NO_FRAME  # from which a pause for a missed epoch counts
    epoch_checksum: int = 0  # of the epochs that the stopping run knew


class ProposalRequest(NamedTuple):
    """Asks the application to call Replica.propose_outcome for frame.

    The proposal is due when the frame closes. With is_takeover, this replica is not the owner, or
    has lost the owner's ballot. A takeover request can follow an unanswered owner request.
    """

    frame: int
    is_takeover: bool


class Decision(msgspec.Struct, frozen=True, gc=False):
    """The decided value of frame. plan and next_owner apply to frame + PLAN_LEAD_FRAMES.

    A frame of an outage has an empty plan and no author, and may lack a next_owner. The plan uses
    the settings that Replica.get_planned_epoch returns.
    """

    frame: int
    outcome: bytes
    plan: bytes
    next_owner: Owner | None
    author: Owner | None


class Permit(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An administrator's permission for one run of a replica. It is never stored."""

    # Three empty members with the same history_id may start that history.
    history_id: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] | None = None
    # The uncertain frames may be decided as lost. Without it, the sector has never run.
    accepts_loss: bool = False
    # Nobody can prove that no other history served the frames before this one, so it omits them.
    first_frame: Annotated[int, msgspec.Meta(ge=0, lt=MAX_FRAME)] = 0
    # With accepts_loss: the current frame by the administrator's clock, which checks the nodes'.
    current_frame: Annotated[int, msgspec.Meta(ge=0, lt=MAX_FRAME)] | None = None
    # With accepts_loss: the former members that the site still expects to hand over their history.
    retiring_nodes: tuple[int, ...] = ()
    # With accepts_loss and current_frame: the members that are down, and whose disks never return.
    absent_nodes: tuple[int, ...] = ()


class ReadStatus(Enum):
    """What a replica can tell about the first frame of a read."""

    FOUND = "found"
    NOT_YET = "not_yet"  # not captured yet
    BEFORE_START = "before_start"  # before the sector's first frame
    EXPIRED = "expired"
    LOST = "lost"  # no remaining disk or running process can tell its outcome
    UNKNOWN = "unknown"  # undecided, or no reachable replica holds it; the caller may retry


class ReadAnswer(NamedTuple):
    """With FOUND, outcomes holds one or more consecutive frames from first_frame."""

    request_id: int
    first_frame: int
    status: ReadStatus
    outcomes: list[bytes]
    stop_frame: int = 0  # with BEFORE_START or LOST, the frames up to it have that status too


class Effects(msgspec.Struct, gc=False):
    """What the caller must do after an input. Sending messages first minimizes commit latency.

    The frames of decisions only increase, and one that is learned too late for its plan is skipped.
    publications is the same sequence for subscribers, which waits for such frames and includes
    them. What it skips stays available through Replica.read_outcomes.
    """

    messages: list[PeerMessage] = msgspec.field(default_factory=list)
    storage_requests: list[StorageRequest] = msgspec.field(default_factory=list)
    decisions: list[Decision] = msgspec.field(default_factory=list)
    publications: list[Decision] = msgspec.field(default_factory=list)
    proposal_requests: list[ProposalRequest] = msgspec.field(default_factory=list)
    read_answers: list[ReadAnswer] = msgspec.field(default_factory=list)


class PeerStatus(msgspec.Struct, frozen=True):
    """A peer as this replica sees it. clock_offset_ns is its wall clock minus the group clock."""

    node: int
    is_reachable: bool
    clock_offset_ns: int | None
    round_trip_ns: int | None = None  # of heartbeats; None while it is unreachable


class ReplicaStatus(msgspec.Struct, frozen=True):
    """A snapshot for health checks, metrics and `polefuse status`."""

    is_ready: bool  # votes on current frames and has learned a recent decision
    unready_reason: str | None  # for operators; also None if it has left, and hands over history
    is_retired: bool  # removed from the group, whose members hold its history; it may stop
    owner_node: int | None
    members: tuple[int, ...]
    revision: int  # of the configuration in effect; 0 while unknown
    is_reconfiguring: bool  # the target configuration is not in effect yet
    newest_decided_frame: int | None
    first_retained_frame: int
    missing_frame_count: int  # replication lag: retained past frames that this replica lacks
    clock_offset_ns: int  # this node's wall clock minus the group clock
    peers: tuple[PeerStatus, ...]
    disk_error: str | None  # set while writes fail or stall; the replica casts no votes
    takeover_count: int
    corrupt_record_count: int
    history_id: str | None = None  # hexadecimal; None while the directory is empty
    # The missing frames that cannot be decided, because two members' disks were replaced.
    uncertain_frame_count: int = 0
    is_confirmed: bool = False  # it has a history, and its directory awaits no confirmation
    current_frame: int = 0  # by the group clock
