"""Builds the plan of a proposal: reserves hellos, runs the planner and selects its grants."""

from collections.abc import Callable, Sequence

from polefuse.constants import GRANT_WINDOW_FRAMES
from polefuse.planner.modes import PlanMode
from polefuse.planner.thinning import exclude_skipping_poles
from polefuse.replication.values import NO_FRAME
from polefuse.replication.worker_load import LoadLevel, WorkerLoad
from polefuse.server.sector.collection import FrameCollection
from polefuse.server.sector.frame_plan import NO_GRANTS, FramePlan, GrantSet, encode_plan_part
from polefuse.server.sector.grant_ledger import GrantLedger, select_window_rows
from polefuse.server.sector.layout_changes import transfer_plan
from polefuse.server.sector.pipeline import SectorPipeline
from polefuse.server.sector.receivers import ReceiverMonitor
from polefuse.server.sector.sessions import Roster, SessionTable
from polefuse.server.sector.settings import SectorSettings
from polefuse.server.sector.shedding import is_frame_admitted
from polefuse.wire.grant import pack_grants, unpack_grants
from polefuse.wire.plan import Plan


class _Draft:
    """A planner's Plan, which it may return for many frames, and the grant sets taken from it."""

    def __init__(self, plan: Plan, settings: SectorSettings, roster: Roster) -> None:
        self.plan, self.settings, self.roster = plan, settings, roster
        self._byte_limits: list[int] = plan.byte_limits.tolist()
        self._rows = {row for row in roster.boots if self._byte_limits[row] > 0}
        self._window_contents: dict[int, bytes] = {}  # by cohort

    @property
    def granted_count(self) -> int:
        return len(self._rows)

    @property
    def has_windows(self) -> bool:
        return any(self._window_contents.values())

    def build_frame_grants(self, frame: int, ledger: GrantLedger) -> GrantSet:
        """Return the frame grants of the plan of frame."""
        rows = ledger.select_frame_rows(frame, self.settings, self._rows, self._byte_limits)
        return self._build_grant_set(rows, self.roster.encoded_boots) if rows else NO_GRANTS

    def build_window_content(self, frame: int) -> bytes:
        """Return the encoded window grants of the plan of frame."""
        if (cohort := frame % GRANT_WINDOW_FRAMES) not in self._window_contents:
            candidates = self._rows.intersection(self.plan.is_repeatable.nonzero()[0].tolist())
            content = b""
            if rows := select_window_rows(frame, self.settings, candidates, self._byte_limits):
                boots = encode_plan_part({row: self.roster.boots[row] for row in rows})
                content = encode_plan_part(self._build_grant_set(rows, boots))
            self._window_contents[cohort] = content
        return self._window_contents[cohort]

    def _build_grant_set(self, rows: list[int], boots: bytes) -> GrantSet:
        total_bytes = sum(map(self._byte_limits.__getitem__, rows))
        return GrantSet(rows, *pack_grants(self.plan, rows), total_bytes, boots)


class PlanBuilder:
    """Holds the estimates, other than the planner's, on which plans depend."""

    def __init__(
        self, node: int, sessions: SessionTable, ledger: GrantLedger, load: WorkerLoad
    ) -> None:
        self.receivers = ReceiverMonitor(node)
        self._load = load
        self._batch_offsets_ns = 0, 0  # the first and the last, of the newest plan with grants
        self._sessions, self._ledger = sessions, ledger
        self._skipped_frame = NO_FRAME  # the newest that got an empty plan
        self._draft: _Draft | None = None
        self._restored: tuple[Sequence[GrantSet], int, Plan] | None = None  # with its pole count

    def build_empty_plan(self, settings: SectorSettings, owner_node: int) -> FramePlan:
        """Return a plan without grants. During an overload, its frame is not even fused."""
        return FramePlan(
            self._choose_receivers(settings, owner_node),
            self._batch_offsets_ns[0],
            is_shed=self._load.level is LoadLevel.OVERLOADED,
            last_batch_offset_ns=self._batch_offsets_ns[1],
            excluded_nodes=self.receivers.excluded_nodes,
        )

    def build_plan(
        self,
        frame: int,
        get_settings: Callable[[int], SectorSettings],
        pipeline: SectorPipeline,
        owner_node: int,
        mode: PlanMode,
        compute_latest_close_ns: Callable[[tuple[int, ...]], int],
    ) -> FramePlan:
        """Plan frame for the poles of pipeline.

        get_settings returns the settings of a frame, and compute_latest_close_ns the last offset
        from capture at which a frame with given receivers can close.
        """
        settings, last_settings = get_settings(frame), get_settings(frame + GRANT_WINDOW_FRAMES)
        is_admitted = is_frame_admitted(frame, settings.layout.phase_ns, self._load.frame_share)
        # Renewing a window costs less than the frame grants that would have to replace it.
        has_windows = self._draft is not None and self._draft.has_windows
        if not is_admitted and (2 * self._load.frame_share < 1 or not has_windows):
            self._skipped_frame = frame
            return self.build_empty_plan(settings, owner_node)
        draft = self._run_planner(frame, settings, pipeline, mode)
        # A window must not reach into another epoch, or cover frames that will be skipped.
        is_skipping = frame - self._skipped_frame <= GRANT_WINDOW_FRAMES
        has_window = settings.revision == last_settings.revision and not is_skipping
        receivers = self._choose_receivers(settings, owner_node)
        latest_ns = compute_latest_close_ns(receivers)
        self._batch_offsets_ns = pipeline.predict_batch_offsets_ns(draft.plan, latest_ns)
        return FramePlan(
            receivers=receivers,
            first_batch_offset_ns=self._batch_offsets_ns[0],
            last_batch_offset_ns=self._batch_offsets_ns[1],
            is_shed=not is_admitted,
            revision=last_settings.revision,
            hello_bytes=settings.get_hello_bytes(frame),
            frame_grants=draft.build_frame_grants(frame, self._ledger)
            if is_admitted
            else NO_GRANTS,
            window_content=draft.build_window_content(frame) if has_window else b"",
            excluded_nodes=self.receivers.excluded_nodes,
        )

    def restore_plan(self, collection: FrameCollection, pole_count: int) -> Plan:
        """Return the decided grants of collection, as a read-only Plan of pole_count poles."""
        grant_sets = collection.grant_sets
        if self._restored is None or self._restored[:2] != (grant_sets, pole_count):
            content = b"".join([grants.content for grants in grant_sets])
            rows = [row for grants in grant_sets for row in grants.pole_rows]
            plan = unpack_grants(content, rows, pole_count)
        else:
            *_, plan = self._restored
        self._restored = grant_sets, pole_count, plan
        return exclude_skipping_poles(plan, collection.frame)

    def sum_granted_bytes(self, collection: FrameCollection) -> int:
        """Return the bytes that poles may send in the frame of collection, hellos included."""
        plan = self.restore_plan(collection, len(collection.pole_ids))
        return int(plan.byte_limits.sum()) + collection.plan.hello_bytes

    def _run_planner(
        self, frame: int, settings: SectorSettings, pipeline: SectorPipeline, mode: PlanMode
    ) -> _Draft:
        roster = self._sessions.get_roster(pipeline.pole_ids)
        plan = pipeline.plan_frame(
            frame,
            settings.compute_available_bytes(frame),
            roster.is_booted,
            self._sessions.take_hello_poles(),
            mode,
            roster.bundle_users,
        )
        if pipeline.pole_ids != settings.pole_ids:
            plan = transfer_plan(plan, pipeline.pole_ids, settings.pole_ids)
            roster = self._sessions.get_roster(settings.pole_ids)
        draft = self._draft
        if not (
            draft and draft.plan is plan and draft.settings is settings and draft.roster is roster
        ):
            self._draft = draft = _Draft(plan, settings, roster)
        return draft

    def _choose_receivers(self, settings: SectorSettings, owner_node: int) -> tuple[int, ...]:
        granted_count = self._draft.granted_count if self._draft else 0
        return self.receivers.choose_receivers(settings, owner_node, granted_count)
