"""Prints the planner's ablations and its comparisons with alternative designs."""

import argparse
import dataclasses
from concurrent.futures import ProcessPoolExecutor

from benchmarks.accuracy.points import STRAGGLER_RADIO
from benchmarks.accuracy.trials import Trial, run_trials
from experiments.planner import variants

SEEDS = range(201, 209)
NO_REPEATS = {"parameters": {"full_repeat_loss": 1.0}}


def zero_parameters(*names: str) -> dict:
    return {"parameters": dict.fromkeys(names, 0.0)}


def fix_rate(min_retained_information: float) -> dict:
    parameters = {"min_retained_information": min_retained_information}
    return {"parameters": parameters | {"upgrade_weight": 0.0}}


ABLATIONS = {
    "fixed rate (compact 3, dense 112)": fix_rate(0.75),
    "fixed rate (compact 4, dense 128)": fix_rate(0.92),
    "no late feedback": {"replay_type": variants.WithoutLateFeedback},
    "no hazard forecast": {"replay_type": variants.WithoutHazardForecast},
    "no pending grants": {"replay_type": variants.WithoutPendingGrants},
    "no error correlation": {"parameters": {"repeat_independence": 1.0}},
    "no value for an upload's age": zero_parameters("upload_age_value"),
}
CLOSE_RULES = {
    "timeout 55 ms": {"replay_type": variants.Timeout55},
    "timeout 75 ms": {"replay_type": variants.Timeout75},
    "timeout 95 ms": {"replay_type": variants.Timeout95},
    "timeout 115 ms": {"replay_type": variants.Timeout115},
    "wait for everything": {"replay_type": variants.WaitForEverything},
}
PROTECTIONS = {
    "none": NO_REPEATS,
    "always repeat": NO_REPEATS | {"replay_type": variants.AlwaysRepeat},
}
MODES = {
    "economy": {"replay_type": variants.EconomyMode},
    "minimal": {"replay_type": variants.MinimalMode},
}
WORK_REDUCTIONS = {
    "half of the uploads": {"replay_type": variants.HalfOfUploads},
    "three quarters of the uploads": {"replay_type": variants.ThreeQuartersOfUploads},
    "all uploads near hazards": {"replay_type": variants.AllUploadsNearHazards},
    "twice the token price": {"parameters": {"full_value_factor": 4.0}},
}
STRAGGLER_TRIALS = [
    Trial(*site, scenario_keys={"radio": STRAGGLER_RADIO})
    for site in ((20, "compact"), (20, "dense"), (1, "compact"))
]
STUDIES = {
    "ablations": ([Trial(0.25), Trial(3.5, "dense")], ABLATIONS),
    "close": ([Trial(20), *STRAGGLER_TRIALS], CLOSE_RULES),
    "protection": (STRAGGLER_TRIALS, PROTECTIONS),
    "modes": ([Trial(20), Trial(20, "dense")], MODES),
    "work": ([Trial(20)], WORK_REDUCTIONS),
}
COLUMNS = ("accuracy", "sent_mbit_s", "datagrams_per_frame", "late_percent", "median_close_ms")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m experiments.planner", description=__doc__)
    parser.add_argument("--studies", nargs="+", choices=STUDIES, default=list(STUDIES))
    parser.add_argument("--shard", default="0/1", help="I/N")
    parser.add_argument("--jobs", type=int)
    arguments = parser.parse_args()
    shard, shard_count = map(int, arguments.shard.split("/"))
    rows = [
        (study, label, dataclasses.replace(trial, **changes))
        for study in arguments.studies
        for trial in STUDIES[study][0]
        for label, changes in ({"shipped": {}} | STUDIES[study][1]).items()
    ][shard::shard_count]
    print("study", "bundle", "budget_mbit_s", "radio", "variant", *COLUMNS, sep="\t")
    with ProcessPoolExecutor(arguments.jobs) as executor:
        results = run_trials(executor, [trial for *_, trial in rows], SEEDS)
        for (study, label, trial), figures in zip(rows, results, strict=True):
            site = (
                trial.bundle,
                trial.budget_mbit_s,
                "stragglers" if trial.scenario_keys else "default",
            )
            cells = (f"{figures[name]:.2f}" for name in COLUMNS)
            print(study, *site, label, *cells, sep="\t", flush=True)


if __name__ == "__main__":
    main()
