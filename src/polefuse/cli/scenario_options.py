"""Options and signal handling shared by the commands that play a scenario."""

import contextlib
import signal
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from polefuse.evaluation.report import EXIT_INVALID_RUN
from polefuse.simulation.errors import InvalidRunError
from polefuse.simulation.scenario_file import DEFAULT_SCENARIO_NAME, list_built_in_names

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_SIGNAL_EXIT_BASE = 128

ScenarioArgument = Annotated[
    str | None,
    typer.Argument(
        metavar="[SCENARIO]",
        help=f"A TOML file, or one of {', '.join(list_built_in_names())}.",
        show_default=DEFAULT_SCENARIO_NAME,
    ),
]
OverridesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set", metavar="KEY=VALUE", help="Override a scenario key: site.budget_mbit_s=0.5."
    ),
]
ArchiveOption = Annotated[
    bool,
    typer.Option(
        "--archive/--no-archive", help="Write an archive to archive/ in the output directory."
    ),
]
OutputOption = Annotated[
    Path | None,
    typer.Option(
        "--output",
        metavar="DIR",
        help="Output directory. An earlier run in it is replaced.",
        show_default="a new directory under runs/",
    ),
]


@contextlib.contextmanager
def handle_run_exit(stop_exit_code: int | None = None) -> Iterator[None]:
    """Unwind on SIGINT or SIGTERM, and report an InvalidRunError as one line.

    stop_exit_code is the exit status after a signal, by default 128 plus its number.
    """

    def stop_run(signal_number: int, _: object) -> None:
        # A second signal must not interrupt the clean-up.
        for stop_signal in _STOP_SIGNALS:
            signal.signal(stop_signal, signal.SIG_IGN)
        sys.exit(_SIGNAL_EXIT_BASE + signal_number if stop_exit_code is None else stop_exit_code)

    for stop_signal in _STOP_SIGNALS:
        signal.signal(stop_signal, stop_run)
    try:
        yield
    except InvalidRunError as error:
        print(f"invalid run: {error}", file=sys.stderr)
        raise typer.Exit(EXIT_INVALID_RUN) from None
