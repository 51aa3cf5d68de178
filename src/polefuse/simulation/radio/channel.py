"""Loss and delay of every pole's radio channel, as a function of the seed and the time only."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.radio.delay_trace import load_delay_trace
from polefuse.simulation.radio.slots import (
    CHAIN,
    JITTER_SAMPLE_COUNT,
    POLE_SLOT,
    SLOT_NS,
    SLOT_SETTINGS,
    Channels,
    count_slot_draws,
    draw_slots,
)
from polefuse.simulation.scenario import CutPoles, RadioSettings, Scenario, SetRadio

_RANDOM_STREAM = 0x4AD10
# Slots are drawn in batches, on warm caches, and retained for datagrams that are relayed late.
_BATCH_SLOT_COUNT = 16
_RETAINED_SLOT_COUNT = 3 * _BATCH_SLOT_COUNT


class ChannelState:
    """The channels of one sector in recent slots. Slot 0 begins with the warm-up."""

    def __init__(
        self, scenario: Scenario, sector: int, pole_ids: NDArray[np.int64], first_slot: int = 0
    ) -> None:
        pole_count = len(pole_ids)
        self._base_settings = scenario.radio
        self._default_capacity_mbit_s = scenario.site.budget_mbit_s
        self._radio_events = [
            event
            for event in sorted(scenario.events, key=lambda event: event.at_s)
            if isinstance(event, SetRadio) and event.sector in (None, sector)
        ]
        self._cuts = [
            (event, select_poles(scenario, event)[pole_ids])
            for event in scenario.events
            if isinstance(event, CutPoles)
        ]
        self._generator = np.random.default_rng(
            [scenario.seed, _RANDOM_STREAM, sector, -first_slot]
        )
        self._jitter_samples = self._generator.random(JITTER_SAMPLE_COUNT)
        self._trace_phases = self._generator.random(pole_count)
        self._chains = np.zeros(3 * pole_count + 1, CHAIN)
        self._chains["on_fraction"] = np.nan
        self._settings = np.zeros(_RETAINED_SLOT_COUNT, SLOT_SETTINGS)
        self._poles = np.zeros((_RETAINED_SLOT_COUNT, pole_count), POLE_SLOT)
        self._first_slot = self._end_slot = first_slot  # _end_slot has not been drawn
        self._draw_batch()

    def advance_to(self, offset_ns: int) -> Channels:
        """Return the slots up to the one that contains offset_ns, which counts from slot 0."""
        while self._end_slot <= offset_ns // SLOT_NS:
            self._draw_batch()
        return self._channels

    def get_loss_flags(self, offset_ns: int, direction: int) -> NDArray[np.bool_]:
        """Return by pole row whether a datagram is lost at offset_ns, in a retained slot."""
        self.advance_to(offset_ns)
        slot = (offset_ns // SLOT_NS - self._first_slot) % _RETAINED_SLOT_COUNT
        return self._poles["is_lost"][slot, :, direction].astype(np.bool_)

    def _get_settings(self, offset_ns: int) -> RadioSettings:
        overrides = {
            name: value
            for event in self._radio_events
            if event.is_active(offset_ns)
            for name in RadioSettings.__struct_fields__
            if (value := getattr(event, name)) is not None
        }
        return msgspec.structs.replace(self._base_settings, **overrides)

    def _draw_batch(self) -> None:
        # Every slot consumes the same random numbers under any settings, so two scenarios that
        # differ in one event have equal channels outside that event.
        start = (self._end_slot - self._first_slot) % _RETAINED_SLOT_COUNT
        rows = slice(start, start + _BATCH_SLOT_COUNT)
        offsets_ns = [(self._end_slot + index) * SLOT_NS for index in range(_BATCH_SLOT_COUNT)]
        settings, poles = list(map(self._get_settings, offsets_ns)), self._poles[rows]
        self._settings[rows] = [
            (
                item.capacity_mbit_s or self._default_capacity_mbit_s,
                item.loss,
                item.burst_length,
                item.delay_ms,
                item.jitter_ms if item.delay_trace is None else 0,
                item.spike_ms,
                item.spike_fraction,
            )
            for item in settings
        ]
        draws = self._generator.random((_BATCH_SLOT_COUNT, count_slot_draws(poles.shape[1])))
        draw_slots(self._chains, self._settings[rows], draws, poles)
        for index, offset_ns in enumerate(offsets_ns):
            if path := settings[index].delay_trace:
                trace = load_delay_trace(path)
                poles["delay_ms"][index] = trace.sample_delays_ms(self._trace_phases, offset_ns)
            for event, mask in self._cuts:
                if event.is_active(offset_ns):
                    poles["is_cut"][index] |= mask
        self._end_slot += _BATCH_SLOT_COUNT
        oldest_slot = max(self._end_slot - _RETAINED_SLOT_COUNT, self._first_slot)
        arrays = self._settings, self._poles, self._jitter_samples
        self._channels: Channels = (*arrays, self._first_slot, oldest_slot)
