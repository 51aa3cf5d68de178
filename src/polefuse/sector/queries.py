"""The parts of a sector replica, and what can be asked of them without causing an effect."""

from collections.abc import Mapping
from typing import Any, Final

from msgspec.structs import replace
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.constants import (
    FRAMES_PER_SECOND,
)
from polefuse.replication.interface import (
    Instant,
    ReplicaStatus,
    VoteBound,
)
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.replication.replica import Replica
from polefuse.sector.bundles import SectorBundles
from polefuse.sector.collection import FrameCollection
from polefuse.sector.decisions import DecisionFollower
from polefuse.sector.downlink import Downlink
from polefuse.sector.grant_ledger import GrantLedger
from polefuse.sector.ingest import Ingest
from polefuse.sector.outcomes import DecidedOutcomes
from polefuse.sector.plan_builder import PlanBuilder
from polefuse.sector.pole_calibration import (
    add_calibration_faults,
)
from polefuse.sector.proposer import FrameProposer
from polefuse.sector.sessions import SessionTable
from polefuse.sector.settings import SectorSettings, build_outage
from polefuse.sector.shedding import convert_outage
from polefuse.sector.status import SectorCounters, SectorStatus, UplinkCounters, UplinkStatus
from polefuse.storage.values import Epoch, Owner
from polefuse.wire.hello import compute_bundle_tag

# A pole is reported as silent after this time, or three hello periods if that is longer.
_SILENCE_FRAMES: Final = 3 * FRAMES_PER_SECOND


class SectorQueries:
    """The read-only base of SectorReplica, which describes the arguments."""

    def __init__(
        self,
        identity: Owner,
        settings: SectorSettings,
        bundle: ModelBundle,
        now: Instant,
        load: WorkerLoad,
        bundles: Mapping[str, ModelBundle],
    ) -> None:
        self.identity = identity
        self._bundles = SectorBundles(bundle, bundles)
        target = settings.build_configuration(self._bundles.list_hashes(settings)[0])
        layout = settings.layout
        self._load = load
        self._replica = Replica(
            identity,
            layout.phase_ns,
            settings.site_first_frame,
            target,
            now,
            load,
            convert_outage,
            build_outage,
        )
        self._counters = counters = SectorCounters()
        self._sessions = sessions = SessionTable()
        sessions.set_bundle_hashes(self._bundles.list_hashes(settings))
        self._ledger = ledger = GrantLedger()
        self._downlink = Downlink(identity, sessions, settings, self._bundles)
        self._ingest = ingest = Ingest(identity.node, layout, sessions, self._downlink, counters)
        self._plans = plans = PlanBuilder(identity.node, sessions, ledger, load)
        self._proposer = FrameProposer(
            self._replica, settings, self._bundles, plans, ingest, sessions, counters, load
        )
        self._decisions = DecisionFollower(
            self._replica,
            settings,
            self._bundles,
            self._proposer,
            plans,
            ledger,
            ingest,
            sessions,
            self._downlink,
            load,
        )

    @property
    def clock_offset_ns(self) -> int:
        """The group's Unix time minus the local monotonic clock."""
        return self._replica.clock_offset_ns

    @property
    def vote_bound(self) -> VoteBound:
        """What the next run may rely on, if this one takes no further input."""
        return self._replica.vote_bound

    @property
    def owner_node(self) -> int | None:
        """The owner that the newest decision names."""
        return self._replica.owner_node

    @property
    def is_ready(self) -> bool:
        """Whether the replica votes on current frames and has learned a recent decision."""
        return self._replica.is_ready

    @property
    def fused_frame_count(self) -> int:
        """The number of frames that this replica has closed, planned and proposed."""
        return self._counters.proposed_frame_count

    @property
    def proposed_collection(self) -> FrameCollection | None:
        """The frame that this replica closed last."""
        return self._proposer.proposed_collection

    @property
    def outcomes(self) -> DecidedOutcomes:
        return self._proposer.outcomes

    def get_replication_status(self, now: Instant) -> ReplicaStatus:
        """Return get_status(now).replica."""
        return self._replica.get_status(now)

    def list_working_arrays(self) -> list[NDArray[Any]]:
        """Return the memory that a takeover writes at once, which the caller can make resident."""
        return self._proposer.pipeline.list_working_arrays()

    def find_slow_member(self, now: Instant) -> int | None:
        """Return the member whose live streams subscribers should avoid, if there is one."""
        return self._replica.find_slow_member(now)

    def get_epoch(self, frame: int) -> Epoch | None:
        """Return the part of the epoch of frame whose results are known to use its settings."""
        return self._replica.get_verified_epoch(frame)

    def knows_stale_frames(self, now: Instant, last_frame: int) -> bool:
        """Return whether is_frame_stale is reliable up to last_frame or the live frames."""
        return self._replica.knows_stale_frames(now, last_frame)

    def is_frame_stale(self, frame: int) -> bool:
        """Return whether frame may have been decided with the settings of an earlier epoch."""
        return self._replica.is_frame_stale(frame)

    def get_collection(self, frame: int) -> FrameCollection | None:
        """Return the plan and the uploads of a recent frame, if it has a plan."""
        return self._ingest.collections.get(frame)

    def get_status(self, now: Instant) -> SectorStatus:
        """Return a snapshot for health checks, metrics and the dashboard."""
        is_owner = self.owner_node == self.identity.node
        pipeline, outcomes = self._proposer.pipeline, self._proposer.outcomes
        newest = next(reversed(self._ingest.collections.values()), None)
        sessions = self._sessions.by_pole
        blindness_causes = pipeline.views.describe_blind_poles() if is_owner else {}
        is_empty = self._decisions.settings.is_empty  # Its only pole is a placeholder.
        silent_poles = self._list_silent_poles(now) if is_owner and not is_empty else ()
        uplinks, counters = self._list_uplinks(newest), self._counters
        status = SectorStatus(
            replica=self._replica.get_status(now),
            is_owner=is_owner,
            budget_bytes=sum(uplink.budget_bytes for uplink in uplinks),
            granted_bytes=sum(uplink.granted_bytes for uplink in uplinks),
            uplinks=uplinks,
            receivers=newest.plan.receivers if newest else (),
            decided_frame_count=outcomes.frame_count,
            counters=replace(counters, drop_counts=dict(counters.drop_counts), uplinks={}),
            refused_birth_count=self._proposer.refused_birth_count,
            intersections=outcomes.list_intersections(),
            result_count=outcomes.result_count,
            abstain_count=outcomes.abstain_count,
            silent_poles=silent_poles,
            keyless_poles=tuple(pole for pole in silent_poles if pole not in sessions),
            blind_poles=tuple(blindness_causes),
            blindness_causes=tuple(blindness_causes.values()),
            incompatible_poles=dict(self._sessions.foreign_versions),
            previous_key_poles=self._sessions.list_previous_key_poles() if is_owner else (),
            unheard_poles=tuple(
                key for key, item in sessions.items() if is_owner and not item.upload_ciphers
            ),
            lagging_bundle_poles=self._list_lagging_poles() if is_owner else (),
            wrong_bundle_poles=tuple(
                key for key, item in sessions.items() if item.has_wrong_bundle
            ),
        )
        if is_empty:
            return status
        return add_calibration_faults(status, pipeline, self._proposer.fused_sector)

    def _list_uplinks(self, newest: FrameCollection | None) -> tuple[UplinkStatus, ...]:
        budgets, counters = self._decisions.settings.budgets, self._counters.uplinks
        totals = self._plans.sum_granted_bytes(newest, self._decisions.settings) if newest else []
        return tuple(
            UplinkStatus(
                budget.sector_id,
                budget.budget_bytes,
                granted_bytes,
                replace(counters.get(budget.sector_id, UplinkCounters())),
            )
            for budget, granted_bytes in zip(budgets, totals or [0] * len(budgets), strict=True)
        )

    def _list_lagging_poles(self) -> tuple[int, ...]:
        tags = set(map(compute_bundle_tag, self._bundles.list_hashes(self._decisions.settings)[1:]))
        sessions = self._sessions.by_pole.items()
        return tuple(pole for pole, session in sessions if session.bundle_tag in tags)

    def _list_silent_poles(self, now: Instant) -> tuple[int, ...]:
        settings, sessions = self._decisions.settings, self._sessions.by_pole
        frame = settings.layout.get_frame(now.monotonic_ns + self.clock_offset_ns)
        oldest_frame = frame - max(_SILENCE_FRAMES, 3 * settings.sector.hello_period)
        # A pole that uploads skips hellos, and only the previous owner has recorded its uploads.
        is_new_owner = frame - self._decisions.foreign_frame < _SILENCE_FRAMES
        pipeline = self._proposer.pipeline
        return tuple(
            pole
            for pole in pipeline.layout.pole_ids[pipeline.upload_frames < oldest_frame].tolist()
            if pole not in sessions or sessions[pole].heard_frame < oldest_frame
            if not (is_new_owner and pole in sessions and sessions[pole].upload_ciphers)
        )
