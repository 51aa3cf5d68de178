"""Builds the plan of a proposal: reserves hellos, runs the planner and selects its grants."""

import itertools
import operator
from collections import deque
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import EVIDENCE_WINDOW_FRAMES, GRANT_WINDOW_FRAMES, REPLICA_COUNT
from polefuse.planner.centres import remove_centres
from polefuse.planner.close_rule import LATEST_BATCH_NS, POLL_INTERVAL_NS
from polefuse.planner.hints import SKIP_PERIOD_FRAMES
from polefuse.planner.modes import PlanMode
from polefuse.planner.ranges import remove_long_ranges
from polefuse.planner.thinning import exclude_skipping_poles
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.sector.collection import FrameCollection
from polefuse.sector.frame_plan import NO_GRANTS, FramePlan, GrantSet, encode_plan_part
from polefuse.sector.grant_ledger import (
    LAST_WINDOW_OFFSET,
    GrantLedger,
    select_window_rows,
    sum_sector_bytes,
)
from polefuse.sector.layout_changes import transfer_plan
from polefuse.sector.pipeline import SectorPipeline
from polefuse.sector.receivers import ReceiverMonitor
from polefuse.sector.sessions import Roster, SessionTable
from polefuse.sector.settings import SectorSettings
from polefuse.sector.shedding import (
    SHED_CLOSE_OFFSET_NS,
    compute_served_count,
    exclude_shed_frames,
    is_frame_served,
)
from polefuse.wire.grant import pack_grants, unpack_grants
from polefuse.wire.plan import Plan


def _compute_added_bytes(plan: Plan, settings: SectorSettings, frame: int) -> NDArray[np.int64]:
    """Return the bytes that each grant of plan adds to the reserved hellos of frame."""
    hello_bytes = settings.compute_spare_hello_bytes(frame)
    return np.asarray(np.maximum(plan.byte_limits - plan.replaces_hello * hello_bytes, 0))


class _Draft:
    """A planner's Plan, which it may return for many frames, and the grant sets taken from it."""

    def __init__(
        self, plan: Plan, settings: SectorSettings, roster: Roster, served_count: int
    ) -> None:
        self.plan, self.settings, self.roster = plan, settings, roster
        self.served_count = served_count
        served_plan = exclude_shed_frames(plan, settings.layout.phase_ns, served_count)
        served_plan = remove_long_ranges(served_plan, roster.is_legacy)
        self._granted_plan = remove_centres(served_plan, roster.is_legacy)
        self._byte_limits: list[int] = plan.byte_limits.tolist()
        self._rows = {row for row in roster.boots if self._byte_limits[row] > 0}
        self._window_contents: dict[int, bytes] = {}  # by cohort
        fractions = (len(self._rows.intersection(b.rows)) / len(b.rows) for b in settings.budgets)
        # The lowest among the radio sectors that have a grant.
        self.granted_fraction = min(filter(None, fractions), default=0.0)

    def build_frame_grants(self, frame: int, ledger: GrantLedger) -> tuple[GrantSet, list[int]]:
        """Return the frame grants of the plan of frame, and the hello bytes that they use.

        Those are by radio sector, or empty if there are none.
        """
        added_bytes = self._byte_limits
        if self.settings.has_spare_hellos:
            added_bytes = _compute_added_bytes(self.plan, self.settings, frame).tolist()
        rows = ledger.select_frame_rows(frame, self.settings, self._rows, added_bytes)
        grants = self._build_grant_set(rows, self.roster.encoded_boots) if rows else NO_GRANTS
        if added_bytes is self._byte_limits:
            return grants, []
        totals = sum_sector_bytes(self.settings, rows, added_bytes)
        return grants, list(map(operator.sub, grants.sector_bytes, totals))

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
        sector_bytes = sum_sector_bytes(self.settings, rows, self._byte_limits)
        return GrantSet(rows, *pack_grants(self._granted_plan, rows), sector_bytes, boots)


class PlanBuilder:
    """Holds the estimates, other than the planner's, on which plans depend."""

    def __init__(
        self, node: int, sessions: SessionTable, ledger: GrantLedger, load: WorkerLoad
    ) -> None:
        self.receivers = ReceiverMonitor(node)
        self._node, self._load = node, load
        self._sessions, self._ledger = sessions, ledger
        # By frame, the lowest of the windows that cover it, if any of them sheds frames.
        self._served_counts: dict[int, int] = {}
        self._draft: _Draft | None = None
        self._last_batch_ns = LATEST_BATCH_NS  # of the newest plan that is not shed
        # The frame grants of other replicas that the planner has not observed: frame and rows.
        self._foreign_grants = deque[tuple[int, list[int]]](maxlen=EVIDENCE_WINDOW_FRAMES)
        self._restored: tuple[Sequence[GrantSet], int, Plan] | None = None  # with its pole count

    def adopt_plan(self, frame: int, plan: FramePlan) -> None:
        """Continue from the choices of the replica that planned frame."""
        self.receivers.adopt_exclusions(frame, plan.excluded_nodes)
        self._record_served_count(frame, plan.window_offsets, plan.served_count)
        if plan.frame_grants.pole_rows:
            self._foreign_grants.append((frame, plan.frame_grants.pole_rows))

    def continue_plan(self, frame: int, phase_ns: int, previous: FramePlan) -> FramePlan:
        """Return what the decided windows imply for frame, whose own plan is not decided."""
        served_count = self._served_counts.get(frame, SKIP_PERIOD_FRAMES)
        is_served = is_frame_served(frame, phase_ns, served_count)
        return FramePlan(
            previous.receivers,
            previous.first_batch_offset_ns,
            is_shed=previous.is_shed or not is_served,
            last_batch_offset_ns=previous.last_batch_offset_ns,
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
        settings, last_settings = get_settings(frame), get_settings(frame + LAST_WINDOW_OFFSET)
        is_own = owner_node == self._node  # Another owner sheds by its own load.
        served_count = compute_served_count(self._load.planned_share if is_own else 1)
        # A frame is served only if all the windows that cover it include it.
        lowest_count = min(served_count, self._served_counts.get(frame, served_count))
        is_served = is_frame_served(frame, settings.layout.phase_ns, lowest_count)
        offsets = self._ledger.choose_offsets(frame, not self._load.needs_prompt_plans)
        self._record_served_count(frame, offsets, served_count)
        while self._foreign_grants:
            granted_frame, rows = self._foreign_grants.popleft()
            is_recent = frame - granted_frame <= EVIDENCE_WINDOW_FRAMES
            if is_recent and get_settings(granted_frame).pole_ids == pipeline.pole_ids:
                pipeline.observe_grants(granted_frame, rows)
        draft = self._draft
        # The plan of a shed frame only renews windows, for which the previous draft will do.
        if is_served or not (
            draft and draft.settings is settings and draft.served_count == served_count
        ):
            draft = self._run_planner(frame, settings, pipeline, mode, served_count)
        has_window = settings.revision == last_settings.revision  # It stays within its epoch.
        receivers: tuple[int, ...] = (owner_node,)  # A relay would cost two more wake-ups.
        if not (self._load.is_shedding and is_own):
            receivers = self.receivers.choose_receivers(
                settings, owner_node, draft.granted_fraction
            )
        if len(receivers) == REPLICA_COUNT and settings.routing == "pair":
            # A distant third receiver would close every frame earlier, which loses more uploads.
            pair = self.receivers.choose_receivers(settings, owner_node, granted_fraction=1)
            pair_close_ns = min(compute_latest_close_ns(pair), LATEST_BATCH_NS)
            if compute_latest_close_ns(receivers) < pair_close_ns - POLL_INTERVAL_NS:
                receivers = pair
        first_ns = last_ns = SHED_CLOSE_OFFSET_NS
        frame_grants = NO_GRANTS
        hello_bytes = [budget.get_hello_bytes(frame) for budget in settings.budgets]
        if is_served:
            latest_ns = compute_latest_close_ns(receivers)
            plan = draft.plan
            if pipeline.pole_ids != settings.pole_ids:  # The estimates have the pipeline's rows.
                plan = transfer_plan(plan, settings.pole_ids, pipeline.pole_ids)
            first_ns, last_ns = pipeline.predict_batch_offsets_ns(plan, latest_ns)
            self._last_batch_ns = last_ns
            frame_grants, replaced_bytes = draft.build_frame_grants(frame, self._ledger)
            if replaced_bytes:
                hello_bytes = list(map(operator.sub, hello_bytes, replaced_bytes))
        return FramePlan(
            receivers=receivers,
            first_batch_offset_ns=first_ns,
            last_batch_offset_ns=last_ns,
            is_shed=not is_served,
            served_count=served_count,
            revision=last_settings.revision,
            hello_bytes=tuple(hello_bytes),
            frame_grants=frame_grants,
            window_content=draft.build_window_content(frame) if has_window else b"",
            window_offsets=offsets,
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

    def sum_granted_bytes(self, collection: FrameCollection, settings: SectorSettings) -> list[int]:
        """Return by radio sector what poles may send in the frame of collection, with hellos."""
        limits = self.restore_plan(collection, len(collection.pole_ids)).byte_limits
        hello_bytes = itertools.chain(collection.plan.hello_bytes, itertools.repeat(0))
        return [
            int(limits[budget.rows.start : budget.rows.stop].sum()) + next(hello_bytes)
            for budget in settings.budgets
        ]

    def _record_served_count(self, frame: int, offsets: tuple[int, int], served_count: int) -> None:
        """Record the served_count of the window in the plan of frame."""
        if self._served_counts or served_count < SKIP_PERIOD_FRAMES:
            counts = {key: count for key, count in self._served_counts.items() if key >= frame}
            for offset in range(*offsets) if served_count < SKIP_PERIOD_FRAMES else ():
                counts[frame + offset] = min(counts.get(frame + offset, served_count), served_count)
            self._served_counts = counts

    def _run_planner(
        self,
        frame: int,
        settings: SectorSettings,
        pipeline: SectorPipeline,
        mode: PlanMode,
        served_count: int,
    ) -> _Draft:
        roster = self._sessions.get_roster(pipeline.pole_ids)
        spare_hello_bytes = None
        has_same_poles = pipeline.pole_ids == settings.pole_ids
        if settings.has_spare_hellos and has_same_poles:
            spare_hello_bytes = settings.compute_spare_hello_bytes(frame)
            spare_hello_bytes[roster.is_legacy] = 0
        budgets_bytes = {b.sector_id: b.compute_available_bytes(frame) for b in settings.budgets}
        plan = pipeline.plan_frame(
            frame,
            [budgets_bytes.get(item.sector, 0) for item in pipeline.layout.radio_layouts],
            roster.is_booted,
            self._sessions.take_hello_poles(),
            mode,
            roster.bundle_users,
            self._sessions.extra_header_bytes,
            spare_hello_bytes,
            self._last_batch_ns,
        )
        if not has_same_poles:
            plan = transfer_plan(plan, pipeline.pole_ids, settings.pole_ids)
            roster = self._sessions.get_roster(settings.pole_ids)
        draft = self._draft
        if not (
            draft
            and draft.plan is plan
            and draft.settings is settings
            and draft.roster is roster
            and draft.served_count == served_count
        ):
            self._draft = draft = _Draft(plan, settings, roster, served_count)
        return draft
