"""Runs the corridor under each control, with the same demands."""

import functools
import multiprocessing
import os
import signal
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Final, NamedTuple, TypeVar

from polefuse.config.site import DEFAULT_RANGE_M, MAX_RANGE_M
from polefuse.constants import FRAME_PERIOD_S
from polefuse.simulation.corridor.closed_loop import (
    Control,
    LoopOutcome,
    run_cluster,
    run_ideal_detectors,
)
from polefuse.simulation.corridor.cluster import build_scenario
from polefuse.simulation.corridor.fixed_plan import (
    FixedPlan,
    list_candidate_plans,
    run_fixed_plan,
    run_without_signals,
)
from polefuse.simulation.corridor.network import Corridor, write_network, write_routes
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay

Value = TypeVar("Value")

_TUNING_SEED: Final = 0
_MAX_TUNING_S: Final = 780  # so that a longer run keeps the plan of the default one


class Variant(NamedTuple):
    """source is "fixed", "ideal" or "polefuse"."""

    name: str
    source: str
    has_priority: bool = False
    has_failure: bool = False
    range_m: float = DEFAULT_RANGE_M


VARIANTS: Final = (
    Variant("Tuned fixed plan", "fixed"),
    Variant("Ideal detectors", "ideal"),
    Variant("polefuse", "polefuse"),
    Variant("polefuse, node failure", "polefuse", has_failure=True),
    Variant("polefuse with priority", "polefuse", True, False, MAX_RANGE_M),
    Variant("polefuse with priority, node failure", "polefuse", True, True, MAX_RANGE_M),
    Variant("Ideal detectors with priority", "ideal", True, False, MAX_RANGE_M),
    Variant(f"Ideal detectors with priority from {DEFAULT_RANGE_M:g} m", "ideal", True),
)


class Experiment(NamedTuple):
    """outcomes has one entry per seed for each variant's name.

    free_delays_s has the buses' mean delay for each seed if the main street is always green.
    """

    plan: FixedPlan
    outcomes: dict[str, list[LoopOutcome]]
    free_delays_s: list[float]


def _run_variant(
    corridor: Corridor, profile: str, plan: FixedPlan, variant: Variant, seed: int
) -> LoopOutcome:
    if variant.source == "fixed":
        return LoopOutcome(run_fixed_plan(corridor, seed, plan, FRAME_PERIOD_S), {})
    control = Control(plan, variant.has_priority, variant.range_m)
    if variant.source == "ideal":
        return run_ideal_detectors(corridor, seed, control)
    return run_cluster(
        corridor,
        build_scenario(corridor, seed, profile, variant.range_m, variant.has_failure),
        control,
    )


def _reset_signals() -> None:
    """Let the parent end a worker. Its SUMO process then ends with the connection."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


def _run_jobs(
    jobs: Sequence[Callable[[], Value]], stage: str, progress: ProgressDisplay
) -> list[Value]:
    values: list[Value] = []
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else None
    progress.show_stage(stage, 0)
    with multiprocessing.get_context("fork").Pool(core_count, _reset_signals) as pool:
        for result in [pool.apply_async(job) for job in jobs]:
            values.append(result.get())
            progress.show_stage(stage, len(values) / len(jobs))
    return values


def run_experiment(
    corridor: Corridor, seeds: Sequence[int], profile: str, progress: ProgressDisplay
) -> Experiment:
    """Tune the fixed plan on another seed's demand, and then run every variant on seeds."""
    prepare_scenario(
        build_scenario(corridor, _TUNING_SEED, profile, DEFAULT_RANGE_M, False), progress
    )
    write_network(corridor)
    tuning = replace(corridor, duration_s=min(corridor.duration_s, _MAX_TUNING_S))
    write_routes(tuning, _TUNING_SEED)
    for seed in seeds:
        write_routes(corridor, seed)
    plans = list_candidate_plans()
    trials = [functools.partial(run_fixed_plan, tuning, _TUNING_SEED, plan) for plan in plans]
    delays_s = [item.other_s for item in _run_jobs(trials, "Tuning the fixed plan", progress)]
    plan = plans[delays_s.index(min(delays_s))]
    run_variant = functools.partial(_run_variant, corridor, profile, plan)
    jobs = [functools.partial(run_variant, variant, seed) for seed in seeds for variant in VARIANTS]
    outcomes = _run_jobs(jobs, "Simulating", progress)
    by_name = {item.name: outcomes[index :: len(VARIANTS)] for index, item in enumerate(VARIANTS)}
    trials = [functools.partial(run_without_signals, corridor, seed) for seed in seeds]
    free_delays = _run_jobs(trials, "Simulating without signals", progress)
    return Experiment(plan, by_name, [item.bus_s for item in free_delays])
