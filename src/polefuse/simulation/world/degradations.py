"""The effect of a scenario's degrade_poles events on each pole of a sector."""

import math

import numpy as np

from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import DegradePoles, Scenario
from polefuse.simulation.world.objects import RecordArray

# All zeros is a healthy pole.
DEGRADATION_DTYPE = np.dtype(
    [
        ("angle_rad", np.float64),  # anticlockwise
        ("offset_m", np.float64),
        ("delay_s", np.float64),
        ("is_frozen", np.bool_),
        ("is_blind", np.bool_),
        ("is_noise", np.bool_),
    ],
    align=True,
)


class DegradationSchedule:
    """Different modes combine. Of overlapping events with one mode, the later start wins."""

    def __init__(self, scenario: Scenario, layout: SectorLayout) -> None:
        events = [event for event in scenario.events if isinstance(event, DegradePoles)]
        self._events = [
            (event, select_poles(scenario, event)[layout.pole_ids])
            for event in sorted(events, key=lambda event: event.at_s)
        ]
        self._pole_count = layout.pole_count
        delays_ms = [event.delay_ms for event in events if event.mode == "stale"]
        self.max_delay_s = max(delays_ms, default=0) / 1000

    def compute_degradations(self, step: int) -> RecordArray:
        """Return each pole's DEGRADATION_DTYPE state at step."""
        poles: RecordArray = np.zeros(self._pole_count, DEGRADATION_DTYPE)
        for event, is_selected in self._events:
            if not event.is_active(step * FRAME_PERIOD_NS):
                continue
            if event.mode == "misaligned":
                poles["angle_rad"][is_selected] = math.radians(event.angle_deg)
                poles["offset_m"][is_selected] = event.offset_m
            elif event.mode == "stale":
                poles["delay_s"][is_selected] = event.delay_ms / 1000
            else:
                poles[f"is_{event.mode}"][is_selected] = True
        return poles
