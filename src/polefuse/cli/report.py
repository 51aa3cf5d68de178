"""polefuse report"""

from pathlib import Path
from typing import Annotated

import typer

from polefuse.evaluation.directory import evaluate_directory
from polefuse.evaluation.text_report import print_report


def run_command(
    output_directory: Annotated[
        Path, typer.Argument(metavar="DIR", help="Directory that holds records/ or summaries/.")
    ],
) -> None:
    """Score and check the records of a run, and write report.json and report.html.

    Exit status: 0 promises held, 1 a promise was broken, 2 bad input, 3 invalid run.
    """
    report = evaluate_directory(output_directory)
    print_report(report)
    raise typer.Exit(report.get_exit_code())
