"""polefuse run"""

import contextlib
from enum import StrEnum
from typing import Annotated

import typer

from polefuse.cli import report
from polefuse.cli.scenario_options import (
    ArchiveOption,
    OutputOption,
    OverridesOption,
    ScenarioArgument,
    handle_run_exit,
)
from polefuse.simulation.output_directory import check_output_directory, open_output_directory
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.real.launcher import run_real
from polefuse.simulation.replay.baselines import record_baselines
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.virtual.runner import VirtualRun


class Clock(StrEnum):
    REAL = "real"
    VIRTUAL = "virtual"


def run_command(
    source: ScenarioArgument = None,
    output: OutputOption = None,
    clock: Annotated[
        Clock,
        typer.Option(help="real: processes, sockets and disks. virtual: deterministic and faster."),
    ] = Clock.REAL,
    overrides: OverridesOption = None,
    has_archive: ArchiveOption = False,
) -> None:
    """Start nodes, radio, poles and subscribers, play a scenario, and print the report.

    Exit status: 0 promises held, 1 a promise was broken, 2 bad input, 3 invalid run.
    """
    scenario = load_scenario(source, overrides or ())
    with handle_run_exit(), ProgressDisplay() as progress:
        check_output_directory(output)
        bundle = prepare_scenario(scenario, progress)
        with open_output_directory(output, scenario) as output_directory:
            if clock is Clock.REAL:
                run_real(scenario, bundle, output_directory, progress, has_archive=has_archive)
            else:
                with contextlib.closing(VirtualRun(scenario, bundle, output_directory)) as run:
                    run.play_scenario(
                        progress, output_directory / "archive" if has_archive else None
                    )
            record_baselines(scenario, bundle, output_directory)
            progress.close()
            progress.print_message(f"Writing report.json and report.html to {output_directory}")
            report.run_command(output_directory)
