"""Loss and delay of every pole's radio channel, as a function of the seed and the time only."""

import math
from collections import deque
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MILLISECOND_NS
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.radio.delay_trace import load_delay_trace
from polefuse.simulation.scenario import CutPoles, RadioSettings, Scenario, SetRadio

SLOT_NS = 10 * MILLISECOND_NS
MEAN_SPIKE_SLOTS = 20
UPLINK, DOWNLINK = range(2)

_RANDOM_STREAM = 0x4AD10
_JITTER_SAMPLE_COUNT = 1 << 14
# Slots are drawn in batches, on warm caches, and retained for datagrams that are relayed late.
_BATCH_SLOT_COUNT = 16
_RETAINED_SLOT_COUNT = 3 * _BATCH_SLOT_COUNT


class _Slot(NamedTuple):
    settings: RadioSettings
    is_lost: list[list[bool]]  # [direction][pole]
    is_cut: list[bool]  # [pole]
    delay_ns: list[float]  # [pole]
    jitter_ns: float
    jitter_indices: list[list[int]]  # [direction][pole]


class _TwoStateChains:
    """Independent on/off Markov chains that consume one random number per chain and slot."""

    def __init__(self, generator: np.random.Generator, shape: tuple[int, ...]) -> None:
        self._generator = generator
        self._on_fraction = math.nan
        self.is_on: NDArray[np.bool_] = np.zeros(shape, np.bool_)

    def advance_slot(self, on_fraction: float, mean_on_slots: float) -> None:
        draws = self._generator.random(self.is_on.shape)
        if on_fraction != self._on_fraction or on_fraction in (0, 1):
            # Start from the stationary distribution, so that a new setting applies at once.
            self._on_fraction = on_fraction
            self.is_on = draws < on_fraction
            return
        # An off period lasts at least one slot, so a high on_fraction lengthens the on periods.
        exit_probability = min(1 / mean_on_slots, (1 - on_fraction) / on_fraction)
        entry_probability = exit_probability * on_fraction / (1 - on_fraction)
        self.is_on = draws < np.where(self.is_on, 1 - exit_probability, entry_probability)


class ChannelState:
    """The channels of one sector in the current 10 ms slot. Lists are indexed by pole row."""

    def __init__(
        self, scenario: Scenario, sector: int, pole_ids: NDArray[np.int64], first_slot: int = 0
    ) -> None:
        pole_count = len(pole_ids)
        self._base_settings = scenario.radio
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
        self._jitter_samples: list[float] = self._generator.random(_JITTER_SAMPLE_COUNT).tolist()
        self._trace_phases = self._generator.random(pole_count)
        self._loss = _TwoStateChains(self._generator, (2, pole_count))
        self._spikes = _TwoStateChains(self._generator, (pole_count + 1,))  # last: sector-wide
        self._spike_scales = np.zeros(pole_count + 1)
        self._slots: deque[_Slot] = deque(maxlen=_RETAINED_SLOT_COUNT)
        self._end_slot = first_slot  # the first that has not been drawn
        self._no_cuts = [False] * pole_count
        self.advance_to(first_slot * SLOT_NS)

    def advance_to(self, offset_ns: int) -> None:
        """Select the slot that contains offset_ns, measured from the start of warm-up.

        An offset before the retained slots selects the oldest of them.
        """
        while self._end_slot <= offset_ns // SLOT_NS:
            for _ in range(_BATCH_SLOT_COUNT):
                self._slots.append(self._draw_slot(self._end_slot * SLOT_NS))
                self._end_slot += 1
        self._slot = self._slots[max(offset_ns // SLOT_NS - self._end_slot, -len(self._slots))]
        self.settings, self.is_lost, self.is_cut = self._slot[:3]

    def draw_delay_ns(self, direction: int, pole_row: int) -> int:
        """Return the delay of the next datagram of pole_row in this slot, jitter included."""
        slot = self._slot
        indices = slot.jitter_indices[direction]
        indices[pole_row] = index = (indices[pole_row] + 1) % _JITTER_SAMPLE_COUNT
        return int(slot.delay_ns[pole_row] + slot.jitter_ns * self._jitter_samples[index])

    def _get_settings(self, offset_ns: int) -> RadioSettings:
        overrides = {
            name: value
            for event in self._radio_events
            if event.is_active(offset_ns)
            for name in RadioSettings.__struct_fields__
            if (value := getattr(event, name)) is not None
        }
        return msgspec.structs.replace(self._base_settings, **overrides)

    def _draw_slot(self, offset_ns: int) -> _Slot:
        # Every slot consumes the same random numbers under any settings, so two scenarios that
        # differ in one event have equal channels outside that event.
        settings = self._get_settings(offset_ns)
        self._loss.advance_slot(settings.loss, settings.burst_length)
        jitter_draws = self._generator.random(self._loss.is_on.shape)
        spike_scales = self._draw_spike_scales(settings.spike_fraction)
        if settings.delay_trace is None:
            delay_ms = settings.delay_ms + settings.spike_ms * spike_scales
            jitter_ms = settings.jitter_ms
        else:
            trace = load_delay_trace(settings.delay_trace)
            delay_ms, jitter_ms = trace.sample_delays_ms(self._trace_phases, offset_ns), 0
        cuts = [mask for event, mask in self._cuts if event.is_active(offset_ns)]
        return _Slot(
            settings,
            self._loss.is_on.tolist(),
            np.logical_or.reduce(cuts).tolist() if cuts else self._no_cuts,
            (delay_ms * MILLISECOND_NS).tolist(),
            jitter_ms * MILLISECOND_NS,
            (jitter_draws * _JITTER_SAMPLE_COUNT).astype(np.int64).tolist(),
        )

    def _draw_spike_scales(self, spike_fraction: float) -> NDArray[np.float64]:
        """Return each pole's extra delay as a fraction of spike_ms."""
        was_on = self._spikes.is_on
        # The union of a pole's own spikes and the sector's covers spike_fraction of the time.
        on_fraction = 1 - math.sqrt(1 - spike_fraction)
        self._spikes.advance_slot(on_fraction, MEAN_SPIKE_SLOTS)
        new_scales = 0.5 + 0.5 * self._generator.random(len(was_on))
        self._spike_scales = np.where(was_on, self._spike_scales, new_scales) * self._spikes.is_on
        return np.maximum(self._spike_scales[:-1], self._spike_scales[-1:])
