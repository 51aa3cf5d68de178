"""Replays one configuration on several sectors in parallel and pools their scores."""

import dataclasses
import functools
import itertools
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Executor
from typing import Any

from benchmarks.accuracy.points import WORLD_KEYS
from benchmarks.accuracy.recordings import load_recording
from benchmarks.accuracy.replay import Replay, ReplayResult
from polefuse.codec.bundle import load_bundle
from polefuse.constants import FRAMES_PER_SECOND, MILLISECOND_NS
from polefuse.evaluation.scoring import compute_accuracy, sum_counts
from polefuse.planner.baselines import BaselineSettings
from polefuse.planner.sector_planner import BASELINE_TYPES, SectorPlanner
from polefuse.pole.images import Image
from polefuse.simulation.scenario_file import parse_scenario

TUNING_SEEDS = range(1_200_000, 1_200_012)
REPLAY_DURATION_S = 40


@dataclasses.dataclass(frozen=True)
class Trial:
    """A configuration. Each seed gives it one sector of 25 intersections."""

    budget_mbit_s: float
    bundle: str = "compact"
    policy: str = "marginal"
    parameters: dict[str, Any] = dataclasses.field(default_factory=dict)  # of `marginal`
    settings: BaselineSettings | None = None  # of a baseline
    scenario_keys: dict[str, Any] = dataclasses.field(default_factory=dict)
    replay_type: type[Replay] = Replay
    world: str = "field"


load_cached_bundle = functools.cache(load_bundle)


def create_replay(trial: Trial, seed: int) -> Replay:
    scenario = parse_scenario(
        {
            "seed": seed,
            "duration_s": REPLAY_DURATION_S,
            "site": {"intersections": 25, "budget_mbit_s": trial.budget_mbit_s},
            "planner": {"policy": trial.policy},
        }
        | WORLD_KEYS[trial.world]
        | trial.scenario_keys
    )
    bundle = load_cached_bundle(trial.bundle)
    parameters = {**bundle.planner_parameters, **trial.parameters}
    bundle = dataclasses.replace(bundle, planner_parameters=parameters)
    replay = trial.replay_type(scenario, load_recording(scenario, 0), bundle)
    if trial.settings is not None:
        policy = BASELINE_TYPES[trial.policy](replay.layout, bundle, [trial.settings])
        replay.planner = SectorPlanner(replay.layout, bundle, [policy], replay.fusion)
    return replay


def run_sector(trials: Sequence[Trial], seed: int) -> list[ReplayResult]:
    """Replay each of trials on one sector. Consecutive ones share the poles' tracked views."""
    results = []
    for _, group in itertools.groupby(
        trials, lambda trial: (trial.world, trial.bundle, trial.scenario_keys)
    ):
        images: list[list] = []
        for trial in group:
            replay = create_replay(trial, seed)
            replay.images = images
            result = replay.run_frames()
            results.append(result._replace(counts=result.counts.pool_intersections()))
            for pole_view in itertools.chain.from_iterable(images):
                for image in pole_view.sources:
                    if isinstance(image, Image):
                        image.is_sent = False
    return results


def summarize_results(results: Sequence[ReplayResult]) -> dict[str, Any]:
    accuracy = compute_accuracy(sum_counts([result.counts for result in results]))
    totals = sum((result.totals for result in results), Counter())
    frame_count = totals["frame_count"]
    delivered_bytes = max(totals["delivered_bytes"], 1)
    close_offsets_ns = [offset for result in results for offset in result.close_offsets_ns]
    return {
        "accuracy": accuracy.accuracy,
        "mean_ap": accuracy.mean_ap,
        "hazard_ap": accuracy.hazard_ap,
        "sent_mbit_s": totals["sent_bytes"] * 8e-6 * FRAMES_PER_SECOND / frame_count,
        "datagrams_per_frame": totals["datagram_count"] / frame_count,
        "tokens_per_frame": totals["token_count"] / frame_count,
        "hint_bytes_per_frame": totals["hint_bytes"] / frame_count,
        "mean_rate": totals["token_bytes"] / max(totals["token_count"], 1),
        "late_percent": 100 * totals["late_bytes"] / delivered_bytes,
        "abstain_percent": 100 * totals["abstain_count"] / totals["outcome_count"],
        "median_close_ms": statistics.median(close_offsets_ns) / MILLISECOND_NS,
        **accuracy.ap_by_class,
    }


def run_trials(
    executor: Executor, trials: Iterable[Trial], seeds: Sequence[int] = TUNING_SEEDS
) -> Iterator[dict[str, Any]]:
    """Yield the figures of each of trials, pooled over seeds."""
    results = executor.map(functools.partial(run_sector, list(trials)), seeds)
    return map(summarize_results, zip(*results, strict=True))
