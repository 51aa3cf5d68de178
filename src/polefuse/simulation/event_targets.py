"""Seeded selection of the poles and subscribers that an event acts on."""

import numpy as np
from numpy.typing import NDArray

from polefuse.simulation.scenario import (
    CutPoles,
    DegradePoles,
    RebootPoles,
    Scenario,
    SkewClock,
    StallSubscribers,
)
from polefuse.simulation.world.grid import list_poles

PoleEvent = CutPoles | DegradePoles | RebootPoles | SkewClock

_RANDOM_STREAM = 0x7A26


def select_poles(scenario: Scenario, event: PoleEvent) -> NDArray[np.bool_]:
    """Return a mask, indexed by pole ID, of the poles that event acts on.

    The selection depends on the seed, at_s and the fraction only. It is therefore unaffected by
    other events, and degrade_poles selects the same poles as a random cut_poles with equal values.
    """
    generator = _create_generator(scenario, event.start_offset_ns)
    fraction = (event.pole_fraction or 0) if isinstance(event, SkewClock) else event.fraction
    pattern = event.pattern if isinstance(event, CutPoles) else "random"
    intersection_count, poles = scenario.site.intersections, list_poles(scenario)
    intersections, mask = poles["intersection"], np.zeros(poles["pole"].max() + 1, np.bool_)
    if pattern == "whole_intersections":
        selected = _select_lowest(generator.random(intersection_count), fraction)
        mask[poles["pole"]] = selected[intersections]
        return mask
    priorities = generator.random(len(poles))
    if pattern == "one_per_intersection":
        # No intersection loses a second pole before every intersection has lost one.
        corners = np.arange(len(poles)) - np.searchsorted(intersections, intersections)
        ranks = np.tile(np.arange(corners.max() + 1), (intersection_count, 1))
        priorities += generator.permuted(ranks, axis=1)[intersections, corners]
    mask[poles["pole"]] = _select_lowest(priorities, fraction)
    return mask


def select_subscribers(scenario: Scenario, event: StallSubscribers) -> NDArray[np.bool_]:
    """Return a mask, indexed by intersection ID, of the subscribers that event stalls."""
    generator = _create_generator(scenario, event.start_offset_ns)
    return _select_lowest(generator.random(scenario.site.intersections), event.fraction)


def _create_generator(scenario: Scenario, start_offset_ns: int) -> np.random.Generator:
    return np.random.default_rng([scenario.seed, _RANDOM_STREAM, start_offset_ns])


def _select_lowest(priorities: NDArray[np.float64], fraction: float) -> NDArray[np.bool_]:
    selected_count = max(round(fraction * len(priorities)), int(fraction > 0))
    mask = np.zeros(len(priorities), np.bool_)
    mask[np.argsort(priorities)[:selected_count]] = True
    return mask
