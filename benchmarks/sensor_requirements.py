"""Measures how the errors at a score of 0.5 depend on a detector's rate, noise and latency.

python -m benchmarks.sensor_requirements [--seed-count 4] [--jobs 3]

Each row changes one property of a single pole, which sees 30 s of signalized traffic per seed.
"""

import multiprocessing
from collections import Counter

import typer

from tests.support.fusion.detection_site import Case, DetectionSite

FIRST_SEED = 2000
BASE = Case(pole_count=1)
CASES = {
    "10 Hz, 0.1 m, no latency": BASE,
    **{f"{rate} Hz": BASE._replace(rates_hz=(rate,)) for rate in (5, 3, 2)},
    **{f"{noise} m of scatter": BASE._replace(noise_m=noise) for noise in (0.3, 0.5, 0.7)},
    **{f"{delay} s of latency": BASE._replace(delays_s=(delay,)) for delay in (0.25, 0.45)},
    "5 Hz, 0.3 m, 0.25 s": BASE._replace(rates_hz=(5,), noise_m=0.3, delays_s=(0.25,)),
    "2 Hz, 0.5 m, 0.35 s": BASE._replace(rates_hz=(2,), noise_m=0.5, delays_s=(0.35,)),
    "Two cameras, 0.5 m": BASE._replace(noise_m=0.5, sensor_names=(("camera", "wide"),)),
}


def count_errors(case: Case) -> Counter[str]:
    return Counter(DetectionSite(case).count_errors(case.duration_s))


def main(seed_count: int = 4, jobs: int = 1) -> None:
    count_errors(BASE._replace(duration_s=1))  # loads the kernels before the workers are forked
    print("| Sensor | Missed | False | Over 1.5 m off | False alarms, in results |")
    print("|---|--:|--:|--:|--:|")
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        for name, case in CASES.items():
            cases = [case._replace(seed=FIRST_SEED + index) for index in range(seed_count)]
            counts = sum(pool.map(count_errors, cases), Counter())
            kinds = "missed", "false", "misplaced"
            cells = [f"{100 * counts[kind] / counts['road_user']:.2f}" for kind in kinds]
            print(f"| {name} | {' | '.join(cells)} | {counts['alarm']} |", flush=True)


if __name__ == "__main__":
    typer.run(main)
