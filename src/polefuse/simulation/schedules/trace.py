"""What a simulation observes from outside the replicas."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication.interface import Decision, ReadAnswer, ReplicaStatus
from polefuse.simulation.schedules.schedule import Schedule
from polefuse.storage.frame_set import FrameSet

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
    """A decision in the live stream of node, and the revision that node applied to its frame."""

    time_ns: int
    node: int
    incarnation: int
    decision: Decision
    revision: int


class Reread(NamedTuple):
    """An answer to a read. is_final marks the reads after all faults have ended."""

    time_ns: int
    node: int
    answer: ReadAnswer
    is_final: bool


@dataclass
class Trace:
    """sync_times_ns[outcome][node] is when node first synced a file that contained outcome."""

    schedule: Schedule
    deliveries: list[Delivery] = field(default_factory=list)
    rereads: list[Reread] = field(default_factory=list)
    served_frames: FrameSet = field(default_factory=FrameSet)  # delivered, and no outage
    proposed_frames: dict[bytes, int] = field(default_factory=dict)  # by outcome
    sync_times_ns: dict[bytes, dict[int, int]] = field(default_factory=lambda: defaultdict(dict))
    final_statuses: dict[int, ReplicaStatus] = field(default_factory=dict)
    converged_ns: int | None = None
    restored_ns: int | None = None  # when an administrator first accepted the loss of frames
