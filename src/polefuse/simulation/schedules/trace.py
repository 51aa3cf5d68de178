"""What a simulation observes from outside the replicas."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication.interface import Decision, ReadAnswer, ReplicaStatus
from polefuse.replication.limits import NEVER_NS
from polefuse.simulation.schedules.schedule import Schedule

# Simulated time 0 is the capture time of this frame, at which the site begins.
FIRST_FRAME: Final = 18_000_000_000
OUTAGE_OUTCOME: Final = b"outage"


def get_capture_ns(frame: int) -> int:
    """Return the simulated time at which frame is captured."""
    return (frame - FIRST_FRAME) * FRAME_PERIOD_NS


def get_frame(time_ns: int) -> int:
    """Return the newest frame captured at the simulated time time_ns."""
    return FIRST_FRAME + time_ns // FRAME_PERIOD_NS


class Delivery(NamedTuple):
    """A decision that node has applied, with the revisions that node knows for its frame."""

    time_ns: int
    node: int
    incarnation: int
    decision: Decision
    revision: int  # whose settings its value uses
    decided_revision: int  # of the decided epoch, even if the value's quorum lacked that


class Reread(NamedTuple):
    """An answer to a read. is_final marks the reads after all faults have ended."""

    time_ns: int
    node: int
    answer: ReadAnswer
    is_final: bool


class ServedOutcome(NamedTuple):
    """The first time at which a live stream or a read has served the outcome of a frame."""

    time_ns: int
    node: int
    frame: int
    outcome: bytes


class SavedProof(NamedTuple):
    """At time_ns, the vote log of node proves [start, stop), or lists those frames as stored."""

    time_ns: int
    node: int
    start: int
    stop: int


class Restart(NamedTuple):
    """A start of node other than its first. With is_final, its destruction."""

    time_ns: int
    node: int
    is_final: bool = False


class DataLoss(NamedTuple):
    """At time_ns, node loses what it has written since kept_ns."""

    time_ns: int
    node: int
    kept_ns: int = 0
    return_ns: int = NEVER_NS  # when the original disk is mounted again


@dataclass
class Trace:
    """sync_times_ns[outcome][node] is when node first synced a file that contained outcome."""

    schedule: Schedule
    deliveries: list[Delivery] = field(default_factory=list)
    # By incarnation. They include the frames that it learned too late for a delivery.
    publications: dict[int, list[ServedOutcome]] = field(default_factory=lambda: defaultdict(list))
    rereads: list[Reread] = field(default_factory=list)
    proofs: list[SavedProof] = field(default_factory=list)
    restarts: list[Restart] = field(default_factory=list)
    data_losses: list[DataLoss] = field(default_factory=list)
    proposed_frames: dict[bytes, int] = field(default_factory=dict)  # by outcome
    sync_times_ns: dict[bytes, dict[int, int]] = field(default_factory=lambda: defaultdict(dict))
    # By outcome, the nodes that have asked a peer to accept it.
    proposers: dict[bytes, set[int]] = field(default_factory=lambda: defaultdict(set))
    # By outcome, the node and the time of each sync of a history file that contains it.
    history_syncs: dict[bytes, list[tuple[int, int]]] = field(
        default_factory=lambda: defaultdict(list)
    )
    final_statuses: dict[int, ReplicaStatus] = field(default_factory=dict)
    converged_ns: int | None = None
    restored_ns: int | None = None  # when an administrator first accepted the loss of frames

    def is_restored(self, time_ns: int) -> bool:
        """Return whether an administrator has accepted the loss of frames by time_ns."""
        return self.restored_ns is not None and time_ns >= self.restored_ns
