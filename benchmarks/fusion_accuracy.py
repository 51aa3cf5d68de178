"""Scores fusion on the virtual clock: both worlds, three budgets, and shifts of the sensors.

Each row pools one run per seed. `--networks-off` scores the filter alone.
"""

import argparse
import dataclasses
from concurrent.futures import ProcessPoolExecutor

import msgspec

from polefuse.codec.bundle import load_bundle
from polefuse.evaluation.report import Report, build_report
from polefuse.fusion.parameters import FORMAT_VERSION
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.virtual.runner import summarize_scenario

FIELD = ("sensors.profile=field", "traffic.behaviour=rough")
GROUPS = {
    "worlds": {
        "Standard": (),
        "Standard, sorted tokens": ("sensors.token_order=sorted",),
        "Standard, shuffled tokens": ("sensors.token_order=shuffled",),
        "Standard, `dense`": ("model.bundle=dense",),
        "Field": FIELD,
        "Field, `dense`": (*FIELD, "model.bundle=dense"),
        "Field, 1 Mbit/s": (*FIELD, "site.budget_mbit_s=1"),
        "Field, 0.25 Mbit/s": (*FIELD, "site.budget_mbit_s=0.25"),
    },
    "shifts": {
        "Separate camera and radar tokens": (*FIELD, "sensors.merge_modalities=false"),
        "Night": (*FIELD, "traffic.condition=night"),
        "No latency": (*FIELD, "sensors.latency_ms=[0, 0]"),
        "Latency of 100 to 150 ms": (*FIELD, "sensors.latency_ms=[100, 150]"),
        "Twice the position noise": (*FIELD, "sensors.noise_scale=3"),
        "20 lasting false candidates per pole": (*FIELD, "sensors.extra_false_candidates=20"),
        "Cameras see 120 degrees": (*FIELD, "sensors.camera_field_deg=120"),
        "7 images a second": (*FIELD, "sensors.frame_rate_hz=7"),
        "4 images a second": (*FIELD, "sensors.frame_rate_hz=4"),
    },
    "cuts": {
        f"A quarter of the poles cut, {pattern}": (
            *FIELD,
            f'events=[{{kind="cut_poles", fraction=0.25, pattern="{pattern}"}}]',
        )
        for pattern in ("one_per_intersection", "random")
    },
}
COLUMNS = (
    *("Case", "Accuracy", "By seed", "mAP", "mAP at 0.5 m", "Hazard AP", "Conflict recall"),
    *("Alarm precision", "False alarms per intersection-hour", "Truth in ellipse"),
    "Missed, false and misclassified per 100",
)


def summarize_case(settings: tuple[str, ...], has_networks: bool) -> list:
    """Return the sector summaries of one run."""
    scenario = load_scenario("bolinas", settings)
    bundle = load_bundle(scenario.model.bundle)
    if not has_networks:
        parameters = {
            **bundle.fusion_parameters,
            "format_version": FORMAT_VERSION,
            "networks": None,
        }
        bundle = dataclasses.replace(bundle, fusion_parameters=parameters)
    return summarize_scenario(scenario, process_count=1, bundle=bundle)


def format_cells(report: Report, accuracies: list[float]) -> list[str]:
    conflicts = report.conflicts
    return [
        f"{report.accuracy:.1f}",
        ", ".join(f"{accuracy:.1f}" for accuracy in accuracies),
        *(f"{ap:.1f}" for ap in (report.mean_ap, report.mean_ap_at_half_metre, report.hazard_ap)),
        *(f"{share or 0:.1%}" for share in (conflicts.recall, conflicts.alarm_precision)),
        f"{conflicts.false_alarms_per_intersection_hour:.1f}",
        f"{report.tracks.ellipse_coverage:.1%}",
        ", ".join(f"{rate:.2f}" for rate in msgspec.structs.astuple(report.object_errors)[1:]),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="*", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4])
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE for every run")
    parser.add_argument("--networks-off", action="store_true")
    parser.add_argument("--jobs", type=int)
    arguments = parser.parse_args()
    cases = {name: case for group in arguments.groups for name, case in GROUPS[group].items()}
    common = ("site.intersections=50", "duration_s=30", *arguments.set)
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = {
            name: [
                executor.submit(
                    summarize_case, (*common, *case, f"seed={seed}"), not arguments.networks_off
                )
                for seed in arguments.seeds
            ]
            for name, case in (cases or {"As set": ()}).items()
        }
        print("|", " | ".join(COLUMNS), "|\n|" + "---|" * len(COLUMNS))
        for name, runs in futures.items():
            accuracies = [build_report(run.result()).accuracy for run in runs]
            report = build_report([summary for run in runs for summary in run.result()])
            print("|", " | ".join([name, *format_cells(report, accuracies)]), "|", flush=True)


if __name__ == "__main__":
    main()
