"""The scenarios behind each figure of journal/accuracy.md."""

import itertools
from typing import Any, NamedTuple

from polefuse.simulation.scenario import Scenario
from polefuse.simulation.scenario_file import parse_scenario

REPORT_SEEDS = (401, 402, 403, 404, 405)
TUNED_POLICIES = ("filling", "sector_top_k", "rotating")
BUDGETS_MBIT_S = {
    "compact": (0.125, 0.18, 0.25, 0.35, 0.5, 1, 2, 20),
    "dense": (2.5, 5, 10, 20),
}
# Float16 tokens are the same in both bundles, and need more than 20 Mbit/s to near the ceiling.
CONFIDENCE_BUDGETS_MBIT_S = (5, 20)
HERD_SITES = (("dense", 5), ("compact", 0.5))
HERD_POLICIES = ("marginal", "sector_top_k")
RADIO_SITES = (("compact", 20), ("dense", 20), ("compact", 1))
HALVED_SITES = (("dense", 20), ("compact", 1))
RATIO_SITES = [("compact", budget) for budget in (0.25, 0.5, 1, 2)]
RATIO_SITES += [("dense", budget) for budget in (5, 10, 20)]
HEADLINE_SITES = (*(("compact", budget) for budget in (20, 1, 0.25)), ("dense", 20), ("dense", 5))

WORLD_KEYS = {
    "standard": {},
    "field": {"traffic": {"behaviour": "rough"}, "sensors": {"profile": "field"}},
}
PERFECT_RADIO = {"loss": 0, "jitter_ms": 0, "spike_fraction": 0}
STRAGGLER_RADIO = {"loss": 0.15, "spike_fraction": 0.2}
CUT_START_S, CUT_DURATION_S = 2, 5


class Point(NamedTuple):
    study: str
    bundle: str
    budget_mbit_s: float
    policy: str = "marginal"

    def format_file_name(self, seed: int) -> str:
        return "-".join(map(str, (*self, seed))) + ".npz"


CEILING = Point("ceiling", "compact", 200, "all_tokens")


def list_curve_points() -> list[Point]:
    """Return the points of the accuracy-against-bytes curves, grouped by bundle and policy."""
    curves = [("compact", "confidence", CONFIDENCE_BUDGETS_MBIT_S)]
    curves += [("compact", "object_list", BUDGETS_MBIT_S["compact"])]
    for bundle, budgets in BUDGETS_MBIT_S.items():
        curves += [(bundle, policy, budgets) for policy in (*TUNED_POLICIES, "marginal")]
    return [
        Point("curve", bundle, budget, policy)
        for bundle, policy, budgets in curves
        for budget in budgets
    ]


def list_points() -> list[Point]:
    points = [CEILING, *list_curve_points()]
    for study, site, policy in itertools.product(("herd", "no_herd"), HERD_SITES, HERD_POLICIES):
        points.append(Point(study, *site, policy))
    for study, site in itertools.product(("perfect", "stragglers", "cut"), RADIO_SITES):
        points.append(Point(study, *site))
    points += [Point("standard", *site) for site in HEADLINE_SITES]
    return points + [Point("halved", *site) for site in HALVED_SITES]


def build_scenario(point: Point, seed: int, intersection_count: int, duration_s: float) -> Scenario:
    sectors = range(-(-intersection_count // 25))
    cut = {"kind": "cut_poles", "fraction": 0.25, "pattern": "one_per_intersection"}
    halving = {"kind": "set_radio", "at_s": 0, "capacity_mbit_s": point.budget_mbit_s / 2}
    study_keys: dict[str, dict[str, Any]] = {
        "ceiling": {"radio": PERFECT_RADIO},
        "perfect": {"radio": PERFECT_RADIO},
        "stragglers": {"radio": STRAGGLER_RADIO},
        "herd": {"events": [{"kind": "bus_herd", "at_s": 0, "sector": s} for s in sectors]},
        "halved": {"events": [halving]},
        "cut": {
            "events": [cut | {"at_s": CUT_START_S, "duration_s": CUT_DURATION_S}],
            "duration_s": CUT_START_S + 3 * CUT_DURATION_S,
        },
    }
    keys = {
        "seed": seed,
        "duration_s": duration_s,
        "site": {"intersections": intersection_count, "budget_mbit_s": point.budget_mbit_s},
        "model": {"bundle": point.bundle},
        "planner": {"policy": point.policy},
    }
    keys |= WORLD_KEYS["standard" if point.study == "standard" else "field"]
    return parse_scenario(keys | study_keys.get(point.study, {}))
