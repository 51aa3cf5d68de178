"""What a sector replica reports to metrics, `polefuse status` and the dashboard."""

import msgspec

from polefuse.replication.interface import ReplicaStatus
from polefuse.wire.drops import DropReason


class SectorCounters(msgspec.Struct):
    """Totals since the replica started. The sum over a sector's replicas is the sector's total.

    The frame, token and byte counts cover the frames that this replica proposed. Bytes are wire
    bytes without hellos.
    """

    proposed_frame_count: int = 0
    economy_frame_count: int = 0  # planned in a cheaper PlanMode than NORMAL
    overload_frame_count: int = 0  # proposed while some frames were too late to fuse
    granted_bytes: int = 0
    arrived_bytes: int = 0  # before the frame closed
    fused_bytes: int = 0  # arrived_bytes without unneeded repeats
    late_bytes: int = 0
    fused_token_count: int = 0
    datagram_count: int = 0  # received from the network, dropped ones included
    hello_count: int = 0
    relayed_bytes: int = 0  # sent to peers
    drop_counts: dict[DropReason, int] = msgspec.field(
        default_factory=lambda: dict.fromkeys(DropReason, 0)
    )


class IntersectionStatus(msgspec.Struct, frozen=True):
    """An intersection's abstains among the frames that this replica has streamed."""

    id: int
    abstain_count: int
    abstain_reason: str | None  # of the newest frame
    evidence_age_ms: int | None
    alarm_frame: int | None = None  # the newest with a hazard at the default alarm threshold


class SectorStatus(msgspec.Struct, frozen=True):
    """A snapshot of one replica. Only the owner lists the poles' sensor faults and silence."""

    replica: ReplicaStatus
    is_owner: bool
    budget_bytes: int
    granted_bytes: int  # in the newest decided plan, hellos included
    receivers: tuple[int, ...]  # the nodes to which that plan sends uploads
    decided_frame_count: int
    counters: SectorCounters
    intersections: tuple[IntersectionStatus, ...]
    silent_poles: tuple[int, ...]
    frozen_poles: tuple[int, ...]
    misaligned_poles: tuple[int, ...]
    wrong_bundle_poles: tuple[int, ...]
    blind_poles: tuple[int, ...] = ()
    blindness_causes: tuple[str, ...] = ()  # of each of blind_poles
    refused_birth_count: int = 0  # objects that found no free slot in this replica's fusion
