"""Tunes the parameters of `marginal` with an evolution strategy, on the tuning seeds only.

Each generation replays mirrored pairs of random changes to the parameters' logarithms. Both
members of a pair share one sector, so the difference of their accuracies excludes its difficulty.
"""

import argparse
import itertools
import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.accuracy.trials import TUNING_SEEDS, Trial, run_sector, summarize_results
from polefuse.codec.bundle import load_bundle
from polefuse.planner.parameters import PARAMETER_TYPES, Fraction, GrantRules, StandingRules

FIXED_NAMES = {
    *("camera_range_m", "radar_range_m"),
    *StandingRules._fields,
    *(name for name in GrantRules._fields if name.startswith(("min_", "window_"))),
}
FRACTION_NAMES = {
    name
    for parameter_type in PARAMETER_TYPES
    for name, field_type in parameter_type.__annotations__.items()
    if field_type == Fraction
}
PERTURBATION_SIGMA = 0.5
PAIRS_PER_SECTOR = 4


def read_initial_values(bundle_name: str, path: Path) -> dict:
    values = {}
    for parameter_type in PARAMETER_TYPES:
        values |= parameter_type._field_defaults
    values |= load_bundle(bundle_name).planner_parameters
    return values | (json.loads(path.read_text()) if path.exists() else {})


def apply_step(values: dict, step: np.ndarray) -> dict:
    """Multiply each tunable value, or its odds if it is a fraction, by exp(step)."""
    factors = iter(np.exp(step).tolist())
    changed = {}
    for name in sorted(values.keys() - FIXED_NAMES):
        value = values[name] * next(factors)
        value /= value + 1 - values[name] if name in FRACTION_NAMES else 1
        changed[name] = float(f"{value:.3g}")
    return values | changed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="JSON file to resume from and to write")
    parser.add_argument("--bundle", default="compact")
    parser.add_argument("--budgets", type=float, nargs="+", default=[0.25, 0.25, 0.5])
    parser.add_argument("--generations", type=int, default=30)
    parser.add_argument("--pairs", type=int, default=24)
    parser.add_argument("--learning-rate", type=float, default=0.4)
    parser.add_argument("--seed", type=int, default=0, help="of the random changes")
    parser.add_argument("--jobs", type=int)
    arguments = parser.parse_args()
    values = read_initial_values(arguments.bundle, arguments.output)
    dimension = len(values.keys() - FIXED_NAMES)
    generator = np.random.default_rng([arguments.seed, *json.dumps(values).encode()])
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for generation in range(arguments.generations):
            directions = generator.standard_normal((arguments.pairs, dimension))
            groups = []
            for index, group in enumerate(directions.reshape(-1, PAIRS_PER_SECTOR, dimension)):
                budget = arguments.budgets[(index + generation) % len(arguments.budgets)]
                steps = [sign * PERTURBATION_SIGMA * item for item in group for sign in (1, -1)]
                groups.append(
                    [
                        Trial(budget, arguments.bundle, parameters=apply_step(values, x))
                        for x in steps
                    ]
                )
            seeds = generator.choice(TUNING_SEEDS, len(groups), replace=False).tolist()
            results = itertools.chain.from_iterable(executor.map(run_sector, groups, seeds))
            scores = np.array([summarize_results([result])["accuracy"] for result in results])
            differences = scores[::2] - scores[1::2]
            gradient = differences @ directions / (len(differences) * differences.std())
            values = apply_step(values, arguments.learning_rate * gradient)
            arguments.output.write_text(json.dumps(values, indent=2) + "\n")
            print(f"generation {generation}: mean accuracy {scores.mean():.2f}", flush=True)


if __name__ == "__main__":
    main()
