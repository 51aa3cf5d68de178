"""Tunes each baseline at each budget by coordinate descent, on the tuning seeds only.

`search` writes one file per bundle, policy and budget; `merge` writes them into the package.
"""

import argparse
import itertools
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.accuracy.points import list_curve_points
from benchmarks.accuracy.trials import TUNING_SEEDS, Trial, run_trials
from polefuse.constants import compute_budget_bytes
from polefuse.planner.baselines import (
    SETTINGS_PATH,
    BaselineSettings,
    load_settings_table,
    select_settings,
)

POLE_COUNT = 100
RATES = {"compact": (2, 3, 4, 5, 6, 8), "dense": (64, 80, 96, 112, 128, 144)}
FILTER_CHOICES = {
    "max_range_m": (35, 45, 55, 65, 80, 110, 255),
    "min_confidence_percent": (0, 15, 30, 45, 60, 75),
    "has_repeats": (False, True),
}
UPLOAD_CHOICES = (0.5, 0.67, 0.8, 1, 1.25, 1.5, 2, 2.5, 3, 3.5, 8)
AGE_CHOICES = (0, 1, 3, 10, 30, 100, 250)
MIN_TOKEN_CHOICES = (1, 2, 4, 6, 9, 13, 20)
FORECAST_CHOICES = (0.003, 0.01, 0.03, 0.1, 0.3, 0.6, 2.0)
MIN_IMPROVEMENT = 0.05
ROUND_COUNT = 2


def list_points() -> list[tuple[str, str, float]]:
    """Return each tuned (bundle, policy, budget_mbit_s)."""
    return [
        (point.bundle, point.policy, point.budget_mbit_s)
        for point in list_curve_points()
        if point.policy != "marginal"
    ]


def list_choices(bundle: str, policy: str) -> dict[str, tuple]:
    """Return the settings that policy's definition leaves open, with their ordered values."""
    if policy == "confidence":
        return FILTER_CHOICES
    choices = {"uploads_per_frame": UPLOAD_CHOICES, "rate": RATES[bundle]}
    if policy != "object_list":
        choices |= {"age_bonus_percent": AGE_CHOICES}
    if policy in ("filling", "sector_top_k"):
        choices |= {"min_token_count": MIN_TOKEN_CHOICES}
        choices |= dict.fromkeys(("min_hazard_forecast", "min_upload_forecast"), FORECAST_CHOICES)
    if policy == "filling":
        choices |= {"cell_size_m": (1.0, 2.0, 3.0, 5.0), "demand": (0.3, 0.8, 1.5, 2.5)}
    return choices | FILTER_CHOICES


def tune_point(
    executor: Executor, bundle: str, policy: str, budget_mbit_s: float, seed_count: int
) -> BaselineSettings:
    """Move one setting at a time to its better neighbour, starting from the shipped settings."""
    bytes_per_pole = compute_budget_bytes(budget_mbit_s) / POLE_COUNT
    best = select_settings(load_settings_table()[bundle][policy], bytes_per_pole)
    best = msgspec.structs.replace(best, bytes_per_pole=bytes_per_pole)
    scores: dict[BaselineSettings, float] = {}
    for name, values in ROUND_COUNT * list(list_choices(bundle, policy).items()):
        while True:
            index = values.index(getattr(best, name))
            options = [
                msgspec.structs.replace(best, **{name: value})
                for value in values[max(index - 1, 0) : index + 2]
            ]
            unscored = [option for option in options if option not in scores]
            trials = [Trial(budget_mbit_s, bundle, policy, settings=item) for item in unscored]
            results = run_trials(executor, trials, TUNING_SEEDS[:seed_count])
            scores.update(zip(unscored, (result["accuracy"] for result in results), strict=True))
            challenger = max(options, key=scores.__getitem__)
            if scores[challenger] < scores[best] + MIN_IMPROVEMENT:
                break
            best = challenger
    print(f"{bundle} {policy} {budget_mbit_s}: {scores[best]:.2f} after {len(scores)}", flush=True)
    return best


def merge_settings(directory: Path) -> None:
    table = load_settings_table()
    for bundle, policy, budget in list_points():
        path = directory / f"{bundle}-{policy}-{budget}.json"
        if path.exists():
            tuned = msgspec.json.decode(path.read_bytes(), type=BaselineSettings)
            entries = {entry.bytes_per_pole: entry for entry in (*table[bundle][policy], tuned)}
            table[bundle][policy] = [entries[key] for key in sorted(entries)]
        else:
            print(f"{path} is missing; that point keeps its settings")
    for (bundle, policy), group in itertools.groupby(list_points(), lambda point: point[:2]):
        shares = {compute_budget_bytes(budget) / POLE_COUNT for *_, budget in group}
        table[bundle][policy] = [x for x in table[bundle][policy] if x.bytes_per_pole in shares]
    table["dense"]["confidence"] = table["compact"]["confidence"]
    content = msgspec.json.encode(table)
    SETTINGS_PATH.write_bytes(content.replace(b'{"bytes_per', b'\n{"bytes_per') + b"\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=("search", "merge"))
    parser.add_argument("--output", type=Path, default=Path("runs/baseline-settings"))
    parser.add_argument("--shard", default="0/1", help="I/N")
    parser.add_argument("--seed-count", type=int, default=8)
    parser.add_argument("--jobs", type=int)
    arguments = parser.parse_args()
    if arguments.action == "merge":
        return merge_settings(arguments.output)
    arguments.output.mkdir(parents=True, exist_ok=True)
    shard, shard_count = map(int, arguments.shard.split("/"))
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for bundle, policy, budget in list_points()[shard::shard_count]:
            path = arguments.output / f"{bundle}-{policy}-{budget}.json"
            if not path.exists():
                settings = tune_point(executor, bundle, policy, budget, arguments.seed_count)
                path.write_bytes(msgspec.json.encode(settings))


if __name__ == "__main__":
    main()
