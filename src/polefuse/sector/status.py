"""What a sector replica reports to metrics, `polefuse status` and the dashboard."""

import msgspec

from polefuse.constants import POLE_PROTOCOL_VERSION
from polefuse.replication.interface import ReplicaStatus
from polefuse.wire.drops import DropReason


class UplinkCounters(msgspec.Struct):
    """The counters of SectorCounters that also exist for each radio sector."""

    granted_bytes: int = 0
    arrived_bytes: int = 0  # before the frame closed
    late_bytes: int = 0


class UplinkStatus(msgspec.Struct, frozen=True):
    """The fields of SectorStatus that also exist for each radio sector with poles."""

    sector: int
    budget_bytes: int
    granted_bytes: int
    counters: UplinkCounters


class SectorCounters(UplinkCounters):
    """Totals since the replica started. The sum over a sector's replicas is the sector's total.

    The frame, token and byte counts cover the frames that this replica proposed. Bytes are wire
    bytes without hellos.
    """

    proposed_frame_count: int = 0
    economy_frame_count: int = 0  # planned in a cheaper PlanMode than NORMAL
    overload_frame_count: int = 0  # proposed while some frames were too late to fuse
    fused_bytes: int = 0  # arrived_bytes without unneeded repeats
    fused_token_count: int = 0
    datagram_count: int = 0  # received from the network, dropped ones included
    hello_count: int = 0
    relayed_bytes: int = 0  # sent to peers
    drop_counts: dict[DropReason, int] = msgspec.field(
        default_factory=lambda: dict.fromkeys(DropReason, 0)
    )
    # By radio sector ID. A SectorStatus has them in its own uplinks instead.
    uplinks: dict[int, UplinkCounters] = msgspec.field(default_factory=dict)


class IntersectionStatus(msgspec.Struct, frozen=True):
    """An intersection's abstains among the frames that this replica has streamed."""

    id: int
    abstain_count: int
    abstain_reason: str | None  # of the newest frame
    evidence_age_ms: int | None
    alarm_frame: int | None = None  # the newest with a hazard at the default alarm threshold


class PoseCorrection(msgspec.Struct, frozen=True):
    """The pose that fusion has estimated for a pole, minus the one in the site file."""

    pole: int
    east_m: float
    north_m: float
    heading_deg: float  # clockwise
    is_ambiguous: bool = False  # other poles of its intersection may be the displaced ones
    # The latitude, longitude and heading_deg to which the offsets refer.
    surveyed_pose: tuple[float, float, float] | None = None
    is_provisional: bool = False  # its own view showed a knock, which fusion corrects
    evidence: str = ""  # for operators

    def describe_offsets(self) -> str:
        """Return the offsets and their evidence as text for operators."""
        return (
            f"{self.east_m:+.2f} m east, {self.north_m:+.2f} m north, "
            f"{self.heading_deg:+.2f} degrees clockwise{_describe_evidence(self)}"
        )


class LatencyCorrection(msgspec.Struct, frozen=True):
    """The latency that fusion has estimated for a pole."""

    pole: int
    latency_ms: int  # the value for the site file
    change_ms: int  # from the one in use
    is_ambiguous: bool = False  # a wrong pose explains the traffic as well
    evidence: str = ""  # for operators

    def describe_offsets(self) -> str:
        """Return the change and its evidence as text for operators."""
        order = "older" if self.change_ms > 0 else "newer"
        return f"{abs(self.change_ms)} ms {order} than expected{_describe_evidence(self)}"


def _describe_evidence(correction: PoseCorrection | LatencyCorrection) -> str:
    doubt = "ambiguous: other poles of its intersection may be the wrong ones"
    parts = [part for part in (correction.evidence, doubt * correction.is_ambiguous) if part]
    return f" ({'; '.join(parts)})" if parts else ""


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
    wrong_bundle_poles: tuple[int, ...]
    frozen_poles: tuple[int, ...] = ()
    misaligned_poles: tuple[int, ...] = ()
    # The protocol version that each claims, by pole ID.
    incompatible_poles: dict[int, int] = msgspec.field(default_factory=dict)
    previous_key_poles: tuple[int, ...] = ()  # their key is valid, but a newer one was issued
    lagging_bundle_poles: tuple[int, ...] = ()  # they use the sector's previous bundle
    pose_corrections: tuple[PoseCorrection, ...] = ()  # of misaligned poles
    stale_poles: tuple[int, ...] = ()
    latency_corrections: tuple[LatencyCorrection, ...] = ()  # of stale poles
    inconsistent_poles: tuple[int, ...] = ()  # no correction makes them agree with the others
    excluded_poles: tuple[int, ...] = ()  # their tokens are checked, but not fused
    doubtful_poles: tuple[int, ...] = ()  # fused, although they disagree with another pole
    unverified_poles: tuple[int, ...] = ()  # they have never agreed with another pole
    blind_poles: tuple[int, ...] = ()
    blindness_causes: tuple[str, ...] = ()  # of each of blind_poles
    unheard_poles: tuple[int, ...] = ()  # they have a key, even before their epoch, but no boot
    refused_birth_count: int = 0  # objects that found no free slot in this replica's fusion
    result_count: int = 0  # streamed by this replica, abstains included
    abstain_count: int = 0
    keyless_poles: tuple[int, ...] = ()  # those of silent_poles that have no valid key
    # By pole ID, the measured values that miss the sensor requirements. Such a pole is no fault.
    weak_sensors: dict[int, str] = msgspec.field(default_factory=dict)
    uplinks: tuple[UplinkStatus, ...] = ()

    def list_pole_faults(self) -> dict[str, dict[int, str]]:
        """Return by the name of each fault, and then by pole ID, a description for operators."""
        blind = zip(self.blind_poles, self.blindness_causes, strict=True)
        suffixes = dict.fromkeys(self.excluded_poles, ", and is excluded")
        return {
            "silent": dict.fromkeys(self.silent_poles, "is silent")
            | dict.fromkeys(
                self.keyless_poles,
                "is silent: it has no valid key; after a revocation, run `polefuse keys add-pole`",
            ),
            "incompatible": {
                pole: f"uses protocol {version}, but the nodes use {POLE_PROTOCOL_VERSION}"
                for pole, version in self.incompatible_poles.items()
                if pole in self.silent_poles
            },
            "blind": {pole: f"cannot see: {cause}" for pole, cause in blind},
            "frozen": dict.fromkeys(self.frozen_poles, "repeats one view"),
            "misaligned": dict.fromkeys(self.misaligned_poles, "is misaligned")
            | {
                item.pole: f"is misaligned by {item.describe_offsets()}"
                + suffixes.get(item.pole, ", and is corrected provisionally" * item.is_provisional)
                for item in self.pose_corrections
            },
            "stale": {
                item.pole: f"sends views that are {item.describe_offsets()}"
                + suffixes.get(item.pole, "")
                for item in self.latency_corrections
            },
            "doubtful": dict.fromkeys(
                self.doubtful_poles, "is doubtful: the poles of its intersection disagree"
            )
            | {
                item.pole: "is doubtful: its traffic has not confirmed its provisional correction"
                for item in self.pose_corrections
                if item.is_provisional and item.pole in self.doubtful_poles
            },
            "inconsistent": dict.fromkeys(
                self.inconsistent_poles, "disagrees with the other poles, and is excluded"
            ),
            "wrong_bundle": dict.fromkeys(self.wrong_bundle_poles, "has the wrong model bundle"),
        }
