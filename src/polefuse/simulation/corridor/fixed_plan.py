"""Coordinated fixed-time plans, as the baseline."""

import contextlib
import itertools
from typing import Final, NamedTuple

from polefuse.simulation.corridor.network import BLOCK_LENGTH_M, MAIN_SPEED_M_S, Corridor
from polefuse.simulation.corridor.traffic import Delays, SignalState, SumoTraffic
from polefuse.simulation.signals.coordinator import Coordination
from polefuse.simulation.signals.timing import TimingPlan

_CYCLES_S: Final = (40, 46, 52, 60, 75)
_MAIN_SHARES: Final = (0.48, 0.54, 0.6)
# Platoons move at about this share of the speed limit.
_PROGRESSION_SHARE: Final = 0.9
_STEP_S: Final = 0.5


class FixedPlan(NamedTuple):
    """main_share is the main street's part of the green. offset_s is between adjacent signals."""

    cycle_s: float
    main_share: float
    offset_s: float

    def get_coordination(self, signal: int, start_s: float) -> Coordination:
        """Return the same cycle for an actuated controller, in a run that begins at start_s."""
        green_s = self.main_share * (self.cycle_s - 2 * TimingPlan().clearance_s)
        return Coordination(self.cycle_s, green_s, start_s + signal * self.offset_s)

    def get_state(self, signal: int, time_s: float) -> SignalState:
        """Return the state of signal. The clearances equal those of the actuated controller."""
        timing, elapsed_s = TimingPlan(), (time_s - signal * self.offset_s) % self.cycle_s
        clearance_s = timing.clearance_s
        for phases, share in zip(
            timing.stages, (self.main_share, 1 - self.main_share), strict=True
        ):
            green_s = share * (self.cycle_s - 2 * clearance_s)
            if 0 <= elapsed_s < green_s + timing.yellow_s:
                return SignalState(phases, ()) if elapsed_s < green_s else SignalState((), phases)
            elapsed_s -= green_s + clearance_s
        return SignalState((), ())


def list_candidate_plans() -> list[FixedPlan]:
    """Return plans whose offsets alternate, or give one direction a green wave."""
    travel_s = round(BLOCK_LENGTH_M / (_PROGRESSION_SHARE * MAIN_SPEED_M_S))
    return [
        FixedPlan(cycle_s, share, offset_s)
        for cycle_s, share in itertools.product(_CYCLES_S, _MAIN_SHARES)
        for offset_s in (cycle_s / 2, travel_s)
    ]


def run_fixed_plan(
    corridor: Corridor, seed: int, plan: FixedPlan, step_s: float = _STEP_S
) -> Delays:
    """Simulate the demand of seed under plan."""
    with contextlib.closing(SumoTraffic(corridor, seed, step_s)) as traffic:
        for step in range(round(corridor.duration_s / step_s)):
            signals = range(corridor.signal_count)
            traffic.set_signals([plan.get_state(index, step * step_s) for index in signals])
            traffic.advance_to((step + 1) * step_s)
        return traffic.finish_run()


def run_without_signals(corridor: Corridor, seed: int) -> Delays:
    """Keep the main street green, so that the buses lose time only to its other vehicles."""
    with contextlib.closing(SumoTraffic(corridor, seed, _STEP_S)) as traffic:
        traffic.set_signals([SignalState(TimingPlan().stages[0], ())] * corridor.signal_count)
        traffic.advance_to(float(corridor.duration_s))
        return traffic.finish_run()
