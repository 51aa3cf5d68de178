"""The production pole agents of one sector, with their clocks and reboots. It performs no I/O."""

from collections.abc import Callable, Mapping, Sequence
from random import Random

import numpy as np

from polefuse.codec.bundle import ModelBundle
from polefuse.config.pole_file import ReplicaAddress, build_pole_file
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, TOKENS_PER_POLE
from polefuse.pole.agent import PoleAgent
from polefuse.pole.clock import ClockReading
from polefuse.pole.encoder import (
    DEFAULT_SENSOR,
    EncodedFrame,
    EncoderOutput,
    NoView,
    shift_capture_times,
)
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import RebootPoles, SkewClock
from polefuse.simulation.scheduler import NEVER_NS, Scheduler
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.site_history import find_sector

# Real poles quantize their views at the same time, each in about 0.1 ms. One process would delay
# the last pole by the sum, so the agents get their views early. They send nothing before capture.
_SUBMIT_LEAD_NS = 27 * MILLISECOND_NS
# A shorter window keeps the caches warm, but delays the sends that are due meanwhile.
_SUBMIT_WINDOW_NS = 12 * MILLISECOND_NS
# A rollout reaches the last pole this much later than the first, which is after the nodes switch.
_BUNDLE_COPY_NS = 5_000 * MILLISECOND_NS
# From the command that adds a pole to the start of its agent.
_KEY_COPY_NS = 1_000 * MILLISECOND_NS


class AgentFleet:
    """Runs on scheduler, and calls send_datagram(pole row, node ID, payload) for each datagram."""

    def __init__(
        self,
        context: SectorContext,
        scheduler: Scheduler,
        send_datagram: Callable[[int, int, bytes], None],
    ) -> None:
        self._context = context
        self._scheduler = scheduler
        self._send_datagram = send_datagram
        self._random = Random(
            f"poles {context.scenario.seed} {context.sector.id} {context.start_ns}"
        )
        self._pole_files = [
            build_pole_file(context.site, context.sector, pole, context.pole_keys[pole.id])
            for pole in context.sector.poles
        ]
        rows = list(range(context.layout.pole_count))
        self._agents: list[PoleAgent | None] = [None] * len(rows)
        self._installed_bundles: list[list[ModelBundle]] = [[] for _ in rows]
        self._power_off_counts = [1] * len(rows)
        self._clock_offsets_ns = [0] * len(rows)
        self._timers_ns = [NEVER_NS] * len(rows)
        self._schedule_installation()
        self._schedule_events()

    def receive_datagram(self, row: int, payload: bytes) -> None:
        if agent := self._agents[row]:
            agent.receive_datagram(self._read_clock(row), payload)
            self._set_timer(row, agent)

    def find_replica(self, row: int, node: int) -> ReplicaAddress | None:
        """Return the address under which the pole of row knows node."""
        replicas = agent.replicas if (agent := self._agents[row]) else ()
        return next((replica for replica in replicas if replica.node == node), None)

    def _schedule_installation(self) -> None:
        """Start each pole when it has a key file. Those of a new sector use no running uplink."""
        context, history = self._context, self._context.history
        initial = find_sector(history.initial, context.sector.id) or context.sector
        start_times_ns = {pole.id: context.power_on_ns for pole in initial.poles}
        for offset_ns, target, _ in history.changes:
            for pole in (find_sector(target, context.sector.id) or initial).poles:
                start_times_ns.setdefault(pole.id, context.start_ns + offset_ns + _KEY_COPY_NS)
        for row, pole in enumerate(context.sector.poles):
            self._scheduler.call_at(start_times_ns[pole.id], self._power_on, [row])

    def _schedule_events(self) -> None:
        context, call_at = self._context, self._scheduler.call_at
        for rollout_ns, bundle in context.rollouts:
            for row in range(len(self._agents)):
                delay_ns = row * _BUNDLE_COPY_NS // len(self._agents)
                call_at(rollout_ns + delay_ns, self._install_bundle, row, bundle)
        for event in context.scenario.events:
            if not isinstance(event, RebootPoles | SkewClock):
                continue
            is_selected = select_poles(context.scenario, event)[context.layout.pole_ids]
            rows = np.flatnonzero(is_selected).tolist()
            start_ns = context.start_ns + event.start_offset_ns
            end_ns = event.end_offset_ns and context.start_ns + event.end_offset_ns
            if isinstance(event, RebootPoles):
                call_at(start_ns, self._power_off, rows)
                call_at(end_ns or start_ns, self._power_on, rows)
                continue
            offset_ns = round(event.offset_ms * MILLISECOND_NS)
            call_at(start_ns, self._step_clocks, rows, offset_ns)
            if end_ns:
                call_at(end_ns, self._step_clocks, rows, -offset_ns)

    def _install_bundle(self, row: int, bundle: ModelBundle) -> None:
        self._installed_bundles[row].append(bundle)
        if agent := self._agents[row]:
            agent.add_bundle(bundle)

    def _power_off(self, rows: list[int]) -> None:
        for row in rows:
            self._power_off_counts[row] += 1
            self._agents[row] = None
            self._timers_ns[row] = NEVER_NS

    def _power_on(self, rows: list[int]) -> None:
        for row in rows:
            self._power_off_counts[row] -= 1
            if self._power_off_counts[row] == 0:
                boot_id = self._random.randrange(1, 2**63)
                self._agents[row] = agent = self._create_agent(row, boot_id)
                for bundle in self._installed_bundles[row]:
                    agent.add_bundle(bundle)
                self._set_timer(row, agent)

    def _create_agent(self, row: int, boot_id: int) -> PoleAgent:
        return PoleAgent(
            self._pole_files[row], self._context.bundle, boot_id, self._read_clock(row)
        )

    def _step_clocks(self, rows: list[int], offset_ns: int) -> None:
        for row in rows:
            self._clock_offsets_ns[row] += offset_ns

    def _read_clock(self, row: int) -> ClockReading:
        now_ns = self._scheduler.now_ns
        return (now_ns, now_ns + self._clock_offsets_ns[row])

    def _set_timer(self, row: int, agent: PoleAgent) -> None:
        deadline_ns = agent.get_deadline_ns()
        if deadline_ns < self._timers_ns[row]:
            self._timers_ns[row] = deadline_ns
            self._scheduler.call_at(deadline_ns, self._handle_timer, row, deadline_ns)

    def _handle_timer(self, row: int, deadline_ns: int) -> None:
        if deadline_ns == self._timers_ns[row] and (agent := self._agents[row]):
            self._timers_ns[row] = NEVER_NS
            for node, payload in agent.poll_datagrams(self._read_clock(row)):
                self._send_datagram(row, node, payload)
            self._set_timer(row, agent)


class PoleFleet(AgentFleet):
    """Agents that get their views from read_views, which returns those of the next frame."""

    def __init__(
        self,
        context: SectorContext,
        scheduler: Scheduler,
        read_views: Callable[[], Sequence[EncoderOutput]],
        send_datagram: Callable[[int, int, bytes], None],
    ) -> None:
        super().__init__(context, scheduler, send_datagram)
        self._read_views = read_views
        self._replaying_rows: set[int] = set()
        layout = context.layout
        self._schedule_frame(layout.get_capture_ns(layout.get_frame(context.power_on_ns) + 1))

    def _schedule_frame(self, capture_ns: int) -> None:
        self._scheduler.call_at(capture_ns - _SUBMIT_LEAD_NS, self._distribute_views, capture_ns)

    def _distribute_views(self, capture_ns: int) -> None:
        for row, view in enumerate(self._list_views(capture_ns)):
            lead_ns = _SUBMIT_LEAD_NS - row * _SUBMIT_WINDOW_NS // len(self._agents)
            # A pole with a fast clock would send an early view before its capture.
            submit_ns = capture_ns if self._clock_offsets_ns[row] else capture_ns - lead_ns
            self._scheduler.call_at(submit_ns, self._submit_view, row, capture_ns, view)
        self._schedule_frame(capture_ns + FRAME_PERIOD_NS)

    def _list_views(self, capture_ns: int) -> Sequence[EncoderOutput]:
        if capture_ns >= self._context.start_ns:
            return self._read_views()
        # Before the warm-up the roads are empty. Unanswered grants would look like a failed link.
        empty_view = EncodedFrame(
            np.zeros((TOKENS_PER_POLE, self._context.bundle.token_width), np.float16),
            np.zeros(TOKENS_PER_POLE, np.float32),
            np.zeros((TOKENS_PER_POLE, 2), np.float32),
        )
        return [empty_view] * len(self._agents)

    def _submit_view(self, row: int, capture_ns: int, view: EncoderOutput) -> None:
        if agent := self._agents[row]:
            # A pole numbers its view by its own clock, right or wrong.
            frame = agent.get_nearest_frame((capture_ns, capture_ns + self._clock_offsets_ns[row]))
            if isinstance(view, Mapping) and view and row not in self._replaying_rows:
                # The sensors of a recording replace the one that saw the empty road.
                view = {DEFAULT_SENSOR: NoView.UNUSED, **view}
                self._replaying_rows.add(row)
            if offset_ns := self._clock_offsets_ns[row]:
                view = shift_capture_times(view, offset_ns)
            agent.submit_frame(self._read_clock(row), frame, view)
            self._set_timer(row, agent)
