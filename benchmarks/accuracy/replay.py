"""Runs one sector's planner, poles, radio, codec and fusion in a plain loop.

It omits encryption, replication and subscribers, so it is several times faster than a
virtual-clock run. Tuning and ablations use it; the headline figures use the virtual clock.
"""

from collections import Counter
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy.recordings import Recording, concatenate_frames
from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import decode_measurements
from polefuse.codec.encoding import encode_tokens
from polefuse.config.site import HELLO_PERIOD_STEP, HELLO_WIRE_BYTES, MAX_HELLO_PERIOD
from polefuse.constants import (
    EVIDENCE_WINDOW_FRAMES,
    FRAME_PERIOD_NS,
    GRANT_WINDOW_FRAMES,
    IP_UDP_HEADER_BYTES,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
    compute_budget_bytes,
)
from polefuse.evaluation.scoring import ScoreCounts, allocate_counts, count_matches
from polefuse.fusion.interface import FusedFrame
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.planner.close_rule import POLL_INTERVAL_NS
from polefuse.planner.modes import PlanMode
from polefuse.planner.observations import FrameBatch
from polefuse.planner.sector_planner import SectorPlanner, create_policies
from polefuse.planner.thinning import exclude_skipping_poles
from polefuse.pole.encoder import EncodedFrame
from polefuse.pole.images import take_view
from polefuse.pole.selection import Selection, TokenSelector
from polefuse.pole.views import ViewMonitor
from polefuse.replication.limits import WINDOW_LEAD_FRAMES
from polefuse.sector.grant_ledger import list_cohort_rows
from polefuse.simulation.radio.channel import ChannelState
from polefuse.simulation.radio.link import SectorRadio
from polefuse.simulation.radio.slots import DOWNLINK
from polefuse.simulation.scenario import WARM_UP_FRAMES, Scenario
from polefuse.wire.grant import Grant
from polefuse.wire.plan import Plan, allocate_plan
from polefuse.wire.reassembly import Arrivals
from polefuse.wire.sizes import (
    MAX_DATAGRAM_TOKEN_BYTES,
    MAX_SUMMARY_BYTES,
    PROTECTION_NONE,
    PROTECTION_REPEAT,
    REPEAT_DELAY_NS,
    compute_upload_wire_bytes,
)
from polefuse.wire.upload import REPEAT_ORDINAL

GRANT_OFFSETS_NS = tuple(offset_ms * MILLISECOND_NS for offset_ms in (0, 90))
HELLO_BUDGET_FRACTION = 0.025


class Datagram(NamedTuple):
    offset_ns: int  # of sending, then of arrival
    pole: int
    ordinal: int
    wire_bytes: int


class Upload(NamedTuple):
    selection: Selection
    token_ordinals: np.ndarray  # [token], the datagram that holds it
    datagram_count: int


class ReplayResult(NamedTuple):
    counts: ScoreCounts
    totals: Counter  # after warm-up
    close_offsets_ns: list[int]


def split_upload(pole: int, grant: Grant, selection: Selection) -> tuple[Upload, list[Datagram]]:
    """Pack selection into datagrams, followed by those of the grant's protection."""
    token_counts, payload_bytes = [0], [0]
    for rate in selection.rates.tolist():
        if payload_bytes[-1] + rate > MAX_DATAGRAM_TOKEN_BYTES:
            token_counts.append(0)
            payload_bytes.append(0)
        token_counts[-1] += 1
        payload_bytes[-1] += rate
    datagrams = []
    for ordinal, sizes in enumerate(zip(token_counts, payload_bytes, strict=True)):
        summary_bytes = 0 if ordinal else len(selection.summary)
        wire_bytes = compute_upload_wire_bytes(*sizes, summary_bytes, PROTECTION_NONE, 0)
        datagrams.append(Datagram(grant.send_offset_ns, pole, ordinal, wire_bytes))
    if grant.protection == PROTECTION_REPEAT:
        offset_ns = grant.send_offset_ns + REPEAT_DELAY_NS
        datagrams.append(Datagram(offset_ns, pole, REPEAT_ORDINAL, datagrams[0].wire_bytes))
    token_ordinals = np.arange(len(token_counts)).repeat(token_counts)
    return Upload(selection, token_ordinals, len(token_counts)), datagrams


def convert_to_arrivals(datagrams: list[Datagram]) -> Arrivals:
    offsets_ns, poles, ordinals, wire_bytes = np.array(datagrams, np.int64).reshape(-1, 4).T.copy()
    return Arrivals(poles, ordinals, wire_bytes, offsets_ns)


def tabulate_summaries(summaries: dict[int, bytes], pole_count: int) -> tuple[np.ndarray, ...]:
    """Return a FrameBatch's summaries and summary_lengths from summaries by pole row."""
    parts = [summaries.get(pole, b"") for pole in range(pole_count)]
    content = np.array(parts, f"S{MAX_SUMMARY_BYTES}").view(np.uint8).reshape(pole_count, -1)
    return content, np.fromiter(map(len, parts), np.int64)


def get_grant(plan: Plan, pole_row: int) -> Grant:
    """Return the grant that the pole of pole_row receives for plan."""
    return Grant(
        int(plan.byte_limits[pole_row]),
        int(plan.wildcard_counts[pole_row]),
        int(plan.wildcard_rates[pole_row]),
        int(plan.send_offsets_ns[pole_row]),
        int(plan.protections[pole_row]),
        int(plan.bundle_tags[pole_row]),
        plan.token_rates[pole_row],
        plan.hints[pole_row, : plan.hint_lengths[pole_row]],
        replaces_hello=bool(plan.replaces_hello[pole_row]),
        is_long_range=bool(plan.is_long_range[pole_row]),
    )


def collect_tokens(uploads: dict[int, Upload], readable: dict[int, set[int]]) -> list[np.ndarray]:
    """Return the pole rows, indices and rates of the tokens in the readable datagrams."""
    parts = [(np.zeros(0, np.int64),) * 3]
    for pole, ordinals in readable.items():
        upload = uploads[pole]
        indices, rates, _ = upload.selection
        if len(ordinals) < upload.datagram_count:
            is_readable = np.isin(upload.token_ordinals, list(ordinals))
            indices, rates = indices[is_readable], rates[is_readable]
        parts.append((np.full(len(indices), pole), indices, rates))
    return [np.concatenate(column) for column in zip(*parts, strict=True)]


class Replay:
    """One run of one sector. Experiments override its methods or replace its planner."""

    mode = PlanMode.NORMAL

    def __init__(self, scenario: Scenario, recording: Recording, bundle: ModelBundle) -> None:
        self.recording, self.layout, self.bundle = recording, recording.layout, bundle
        self.fusion = SectorFusion(self.layout, bundle)
        name, slot_count = scenario.planner.policy, self.fusion.slot_count
        [self.policy] = create_policies(name, self.layout, bundle, slot_count)
        self.planner = SectorPlanner(self.layout, bundle, [self.policy], self.fusion)
        self.selectors = [TokenSelector() for _ in self.layout.pole_ids]
        self.monitors = [ViewMonitor(bundle) for _ in self.layout.pole_ids]
        self.images: list[list] = []  # [frame][pole]: ViewMonitor.newest
        self._sent_tokens = np.zeros(recording.tokens.shape[1:], np.float16)  # by token index
        self.scenario = scenario
        self.radio = SectorRadio(scenario, self.layout, 0)
        self.downlink = ChannelState(scenario, self.layout.sector, self.layout.pole_ids)
        self.budget_bytes = compute_budget_bytes(scenario.site.budget_mbit_s)
        self.totals: Counter = Counter()
        self.close_offsets_ns: list[int] = []
        self.plans: dict[int, Plan] = {}
        self._evidence_frames = np.full(self.layout.intersection_count, -EVIDENCE_WINDOW_FRAMES)
        self.objects: list[dict[str, np.ndarray]] = []
        self.hazards: list[dict[str, np.ndarray]] = []

    def run_frames(self) -> ReplayResult:
        """Play the whole recording and score it."""
        for frame in range(len(self.recording.tokens)):
            if frame == WARM_UP_FRAMES:
                self.totals.clear()
            self.run_frame(frame, self.get_plan(frame))
            self.plan_ahead(frame)
        intersection_ids = self.layout.intersection_ids
        counts = allocate_counts(len(intersection_ids))
        for predictions, truth in (
            (self.objects, self.recording.truth_objects),
            (self.hazards, self.recording.truth_hazards),
        ):
            count_matches(counts, intersection_ids, concatenate_frames(predictions), truth)
        return ReplayResult(counts, self.totals, self.close_offsets_ns[WARM_UP_FRAMES:])

    def get_plan(self, frame: int) -> Plan:
        """Return the grants of frame. A repeatable one has the hint from the plan of its window."""
        stop_frame = frame - WINDOW_LEAD_FRAMES + 1
        self.plans.pop(stop_frame - GRANT_WINDOW_FRAMES - 1, None)
        plan = newest = self.plans.get(frame) or allocate_plan(self.layout.pole_count)
        for window_frame in range(stop_frame - GRANT_WINDOW_FRAMES, stop_frame):
            window = self.plans.get(window_frame, newest)
            rows = np.array(list_cohort_rows(window_frame, self.layout.pole_count), np.int64)
            rows = rows[window.is_repeatable[rows] & newest.is_repeatable[rows]]
            if window is not newest and len(rows):
                plan = Plan._make(map(np.copy, plan)) if plan is newest else plan
                plan.hints[rows], plan.hint_lengths[rows] = (
                    window.hints[rows],
                    window.hint_lengths[rows],
                )
        return exclude_skipping_poles(plan, frame)

    def plan_ahead(self, frame: int) -> None:
        self.plans[frame + PLAN_LEAD_FRAMES] = self.plan_frame(frame + PLAN_LEAD_FRAMES, 0)

    def plan_frame(self, frame: int, reserved_bytes: int) -> Plan:
        reserved_bytes += self.compute_hello_bytes()
        self.totals["sent_bytes"] += reserved_bytes
        is_reachable = np.ones(self.layout.pole_count, np.bool_)
        budget_bytes = self.budget_bytes - reserved_bytes
        return self.planner.plan_frame(frame, [budget_bytes], is_reachable, self.mode)

    def compute_hello_bytes(self) -> int:
        cycle_bytes = HELLO_WIRE_BYTES * self.layout.pole_count
        limits = cycle_bytes // MAX_HELLO_PERIOD, cycle_bytes // HELLO_PERIOD_STEP
        return int(np.clip(HELLO_BUDGET_FRACTION * self.budget_bytes, *limits))

    def select_tokens(self, frame: int, pole: int, grant: Grant) -> Selection:
        _, view = take_view(self.images[frame][pole], frame * FRAME_PERIOD_NS)
        if view is None:
            return Selection(np.zeros(0, np.int64), np.zeros(0, np.int64), b"")
        self._sent_tokens[pole] = view.token_bits.view(np.float16)
        return self.selectors[pole].select_tokens(frame, view, grant)

    def capture_views(self, frame: int) -> None:
        """Run the poles' trackers on frame, unless images holds their output already."""
        if frame == len(self.images):
            arrays = self.recording.tokens, self.recording.salience, self.recording.location_xy_m
            for pole, monitor in enumerate(self.monitors):
                encoded = EncodedFrame(*(array[frame, pole] for array in arrays))
                monitor.add_output(encoded, frame * FRAME_PERIOD_NS)
            self.images.append([monitor.newest for monitor in self.monitors])

    def transmit_uploads(self, frame: int, plan: Plan) -> tuple[dict[int, Upload], list[Datagram]]:
        """Return the uploads by pole, and their delivered datagrams in order of arrival."""
        capture_ns, is_grant_lost = frame * FRAME_PERIOD_NS, np.ones(len(self.selectors), np.bool_)
        for offset_ns in GRANT_OFFSETS_NS:
            is_grant_lost &= self.downlink.get_loss_flags(capture_ns + offset_ns, DOWNLINK)
        uploads, sent, delivered = {}, [], []
        for pole in np.flatnonzero((plan.byte_limits > 0) & ~is_grant_lost).tolist():
            grant = get_grant(plan, pole)
            selection = self.select_tokens(frame, pole, grant)
            uploads[pole], datagrams = split_upload(pole, grant, selection)
            sent += datagrams
        for offset_ns, pole, ordinal, wire_bytes in sorted(sent):
            self.totals["sent_bytes"] += wire_bytes
            send_ns = capture_ns + min(offset_ns, FRAME_PERIOD_NS - 1)
            arrival_ns = self.radio.send_uplink(send_ns, pole, 0, wire_bytes - IP_UDP_HEADER_BYTES)
            if arrival_ns is not None:
                delivered.append(
                    Datagram(arrival_ns - send_ns + offset_ns, pole, ordinal, wire_bytes)
                )
        self.totals["datagram_count"] += len(sent)
        return uploads, sorted(delivered)

    def collect_until_close(
        self, plan: Plan, uploads: dict[int, Upload], delivered: list[Datagram]
    ) -> tuple[int, dict[int, set[int]], np.ndarray]:
        """Return the count of on-time datagrams, the readable ones and the complete poles."""
        is_complete = np.zeros(self.layout.pole_count, np.bool_)
        readable: dict[int, set[int]] = {}
        count, has_arrived, radio = 0, is_complete.copy(), self.planner.radio
        first_ns, last_ns = radio.predict_batch_offsets_ns(plan)
        for now_ns in (*range(first_ns, last_ns, POLL_INTERVAL_NS), last_ns):
            while count < len(delivered) and delivered[count].offset_ns <= now_ns:
                _, pole, ordinal, _ = delivered[count]
                readable.setdefault(pole, set()).add(0 if ordinal == REPEAT_ORDINAL else ordinal)
                is_complete[pole] = len(readable[pole]) == uploads[pole].datagram_count
                count, has_arrived[pole] = count + 1, True
            if radio.is_nearly_complete(plan, has_arrived, 1.0):
                break
        self.close_offsets_ns.append(now_ns)
        return count, readable, is_complete

    def run_frame(self, frame: int, plan: Plan) -> None:
        self.capture_views(frame)
        uploads, delivered = self.transmit_uploads(frame, plan)
        on_time_count, readable, is_complete = self.collect_until_close(plan, uploads, delivered)
        poles, indices, rates = collect_tokens(uploads, readable)
        payload = encode_tokens(self.bundle, self._sent_tokens[poles, indices], rates)
        measurements = decode_measurements(self.bundle, payload, rates.cumsum() - rates, rates)
        summaries = tabulate_summaries(
            {pole: uploads[pole].selection.summary for pole in readable}, len(is_complete)
        )
        arrivals, late = map(
            convert_to_arrivals, (delivered[:on_time_count], delivered[on_time_count:])
        )
        batch = FrameBatch(frame, poles, indices, measurements, *summaries, is_complete, arrivals)
        fused = self.fuse_batch(plan, batch)
        self.fusion.calibration.monitor.run_steps()
        self.planner.observe_frame(plan, batch, fused.token_slots)
        if len(late.pole_rows):
            late_ordinals: dict[int, set[int]] = {}
            for _, pole, ordinal, _ in delivered[on_time_count:]:
                late_ordinals.setdefault(pole, set()).add(ordinal)
            self.planner.observe_late(frame, late, *collect_tokens(uploads, late_ordinals)[:2])
        self._evidence_frames[self.layout.pole_intersection_rows[list(readable)]] = frame
        self.record_predictions(fused, frame - self._evidence_frames < EVIDENCE_WINDOW_FRAMES)
        self.totals.update(
            frame_count=1,
            hint_bytes=int(plan.hint_lengths[plan.byte_limits > 0].sum()),
            token_count=len(poles),
            token_bytes=int(rates.sum()),
            delivered_bytes=sum(datagram.wire_bytes for datagram in delivered),
            late_bytes=int(late.wire_bytes[~is_complete[late.pole_rows]].sum()),
        )

    def fuse_batch(self, plan: Plan, batch: FrameBatch) -> FusedFrame:
        return self.fusion.fuse_frame(*batch[:4], self.planner.compute_coverage(plan, batch))

    def record_predictions(self, fused: FusedFrame, has_result: np.ndarray) -> None:
        objects, hazards = fused.objects, fused.hazards
        self.totals.update(outcome_count=len(has_result), abstain_count=int((~has_result).sum()))
        object_rows, hazard_rows = (
            np.arange(len(has_result)).repeat(np.diff(table.offsets))
            for table in (objects, hazards)
        )
        x_m, y_m = objects.position_xy_m.T
        keys = object_rows << 32 | objects.object_ids
        order = keys.argsort()
        first, second = order[keys[order].searchsorted(hazard_rows << 32 | hazards.object_ids.T)]
        member_columns = {"id": objects.object_ids, "x_m": x_m, "y_m": y_m}
        object_columns = member_columns | {"class": objects.class_indices}
        object_columns["velocity_x_m_s"], object_columns["velocity_y_m_s"] = (
            objects.velocity_xy_m_s.T
        )
        hazard_columns = {
            f"{prefix}_{name}": column[members]
            for prefix, members in (("a", first), ("b", second))
            for name, column in member_columns.items()
        }
        for tables, rows, columns, scores in (
            (self.objects, object_rows, object_columns, objects.scores),
            (self.hazards, hazard_rows, hazard_columns, hazards.scores),
        ):
            columns |= {"intersection": self.layout.intersection_ids[rows], "score": scores}
            tables.append({name: column[has_result[rows]] for name, column in columns.items()})
