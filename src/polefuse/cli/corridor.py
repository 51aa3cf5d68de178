"""polefuse corridor"""

import tempfile
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli.extras import require_extra
from polefuse.cli.scenario_options import handle_run_exit
from polefuse.errors import InputError
from polefuse.simulation.progress import ProgressDisplay


class SensorProfile(StrEnum):
    STANDARD = "standard"
    FIELD = "field"


def run_command(
    output_directory: Annotated[
        Path, typer.Option("--output", metavar="DIR", help="Directory for the report.")
    ],
    signal_count: Annotated[int, typer.Option("--signals", min=1, max=25)] = 5,
    seed_count: Annotated[int, typer.Option("--seeds", min=1, max=100)] = 5,
    first_seed: Annotated[int, typer.Option(min=1, max=10**9)] = 1,
    duration_s: Annotated[
        int, typer.Option(min=300, max=7200, help="Of each run. None depart in its last 180 s.")
    ] = 780,
    profile: Annotated[
        SensorProfile, typer.Option(help="The poles' sensors.")
    ] = SensorProfile.FIELD,
) -> None:
    """Compare a fixed plan, ideal detectors, polefuse and bus priority on a SUMO corridor."""
    with require_extra("corridor"):
        from polefuse.simulation.corridor.experiment import run_experiment
        from polefuse.simulation.corridor.network import Corridor
        from polefuse.simulation.corridor.report import OUTPUT_NAMES, format_report, write_report

    for path in filter(Path.exists, (output_directory / name for name in OUTPUT_NAMES)):
        raise InputError(f"--output: {path} already exists")
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        work_directory = tempfile.TemporaryDirectory(dir=output_directory)
    except OSError as error:
        raise InputError(f"--output {output_directory}: {error.strerror}") from None
    with handle_run_exit(), work_directory, ProgressDisplay() as progress:
        corridor = Corridor(signal_count, duration_s, Path(work_directory.name))
        seeds = range(first_seed, first_seed + seed_count)
        experiment = run_experiment(corridor, seeds, profile.value, progress)
    print(format_report(experiment))
    write_report(experiment, output_directory)
