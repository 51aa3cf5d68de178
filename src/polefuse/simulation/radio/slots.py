"""The compiled model of the radio channels, whose state is constant during a slot."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import MILLISECOND_NS
from polefuse.jit import internal_kernel, kernel

SLOT_NS: Final = 10 * MILLISECOND_NS
MEAN_SPIKE_SLOTS: Final = 20
UPLINK, DOWNLINK = range(2)
JITTER_SAMPLE_COUNT: Final = 1 << 14

SLOT_SETTINGS: Final = np.dtype(
    [
        *((name, "f8") for name in ("capacity_mbit_s", "loss", "burst_length")),
        *((name, "f8") for name in ("delay_ms", "jitter_ms", "spike_ms", "spike_fraction")),
    ]
)
POLE_SLOT: Final = np.dtype(
    [
        ("delay_ms", "f8"),  # without jitter
        ("jitter_indices", "i2", 2),  # [direction], of the previous sample
        ("is_lost", "u1", 2),  # [direction]
        ("is_cut", "?"),
    ],
    align=True,
)
# An on/off Markov chain. A sector has one for the loss of each direction and pole, one for the
# spikes of each pole, and one for the spikes of the whole sector, in that order.
CHAIN: Final = np.dtype([("on_fraction", "f8"), ("spike_scale", "f8"), ("is_on", "?")], align=True)
# The rings SLOT_SETTINGS [slot] and POLE_SLOT [slot, pole], the jitter samples, the slot that
# the rings start with, and the oldest slot that they still hold.
Channels = tuple[NDArray[np.void], NDArray[np.void], NDArray[np.float64], int, int]


def count_slot_draws(pole_count: int) -> int:
    """Return how many uniform random numbers one slot consumes."""
    return 6 * pole_count + 2


@internal_kernel
def _advance_chain(chain: np.void, draw: float, on_fraction: float, mean_on_slots: float) -> None:
    if on_fraction != chain["on_fraction"] or not 0 < on_fraction < 1:
        # Start from the stationary distribution, so that a new setting applies at once.
        chain["on_fraction"], chain["is_on"] = on_fraction, draw < on_fraction
        return
    # An off period lasts at least one slot, so a high on_fraction lengthens the on periods.
    exit_probability = min(1 / mean_on_slots, (1 - on_fraction) / on_fraction)
    entry_probability = exit_probability * on_fraction / (1 - on_fraction)
    chain["is_on"] = draw < (1 - exit_probability if chain["is_on"] else entry_probability)


@kernel
def draw_slots(
    chains: NDArray[np.void],
    settings: NDArray[np.void],
    draws: NDArray[np.float64],
    poles: NDArray[np.void],
) -> None:
    """Advance chains through the slots of settings, and fill poles. draws is [slot, draw]."""
    count = poles.shape[1]
    for slot, item in enumerate(settings):
        # The union of a pole's own spikes and the sector's covers spike_fraction of the time.
        on_fraction = 1 - math.sqrt(1 - item["spike_fraction"])
        for index in range(count + 1):
            chain = chains[2 * count + index]
            if not chain["is_on"]:
                chain["spike_scale"] = 0.5 + 0.5 * draws[slot, 5 * count + 1 + index]
            _advance_chain(chain, draws[slot, 4 * count + index], on_fraction, MEAN_SPIKE_SLOTS)
            chain["spike_scale"] *= chain["is_on"]
        for row in range(count):
            pole = poles[slot, row]
            scale = max(chains[2 * count + row]["spike_scale"], chains[-1]["spike_scale"])
            pole["delay_ms"], pole["is_cut"] = item["delay_ms"] + item["spike_ms"] * scale, False
            for direction in (UPLINK, DOWNLINK):
                index = direction * count + row
                _advance_chain(
                    chains[index], draws[slot, index], item["loss"], item["burst_length"]
                )
                pole["is_lost"][direction] = chains[index]["is_on"]
                jitter_draw = draws[slot, 2 * count + index]
                pole["jitter_indices"][direction] = int(jitter_draw * JITTER_SAMPLE_COUNT)


@internal_kernel
def find_slot(channels: Channels, offset_ns: int) -> int:
    """Return the ring index of offset_ns. An earlier offset than the rings hold gets the oldest."""
    settings, _, _, first_slot, oldest_slot = channels
    return (max(offset_ns // SLOT_NS, oldest_slot) - first_slot) % len(settings)


@internal_kernel
def draw_delay_ns(channels: Channels, slot: int, direction: int, pole_row: int) -> int:
    """Return the delay of the next datagram of pole_row in slot, jitter included."""
    settings, poles, jitter_samples, _, _ = channels
    pole = poles[slot, pole_row]
    index = (pole["jitter_indices"][direction] + 1) % JITTER_SAMPLE_COUNT
    pole["jitter_indices"][direction] = index
    jitter_ns = settings[slot]["jitter_ms"] * MILLISECOND_NS * jitter_samples[index]
    return int(pole["delay_ms"] * MILLISECOND_NS + jitter_ns)
