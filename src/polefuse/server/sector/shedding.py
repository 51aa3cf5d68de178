"""What a worker's load level means for a sector's plans: see journal/load-shedding.md."""

from typing import Final

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.planner.modes import PlanMode
from polefuse.replication.worker_load import LoadLevel

# Consecutive Fibonacci numbers. Multiples of their ratio spread evenly over [0, 1), modulo 1.
_STEP, _MODULUS = 610, 987
_PLAN_MODES: Final = {
    LoadLevel.ECONOMY: PlanMode.ECONOMY,
    LoadLevel.SATURATED: PlanMode.MINIMAL,
    LoadLevel.OVERLOADED: PlanMode.MINIMAL,
}


def choose_plan_mode(level: LoadLevel, has_busy_peer: bool) -> PlanMode:
    """Return the mode of a plan by a worker at level. Peers pay for the uploads too."""
    return _PLAN_MODES.get(level, PlanMode.ECONOMY if has_busy_peer else PlanMode.NORMAL)


def is_frame_admitted(frame: int, phase_ns: int, frame_share: float) -> bool:
    """Select frame_share of every sector's frames, evenly spaced and whoever owns the sector.

    Sectors of different phases select different frames, which evens out a worker's load.
    """
    return (frame * _STEP % _MODULUS / _MODULUS + phase_ns / FRAME_PERIOD_NS) % 1 < frame_share
