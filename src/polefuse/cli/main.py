"""Dispatch to the subcommands, importing only the one that is invoked."""

import contextlib
import gc
import importlib
import importlib.util
import os
import sys
from collections.abc import Iterator
from typing import Annotated

import typer

from polefuse import __version__
from polefuse.errors import InputError

# Subcommand NAME is the function `run_command` or the Typer group `command` of polefuse.cli.NAME.
COMMAND_SUMMARIES = {
    "run": "Play a scenario on a local cluster and print the report.",
    "up": "Run a local cluster with simulated poles until interrupted.",
    "report": "Score and check the records of a run.",
    "init": "Create a site file, certificates and keys.",
    "serve": "Run one node of a site.",
    "compile": "Compile the kernels ahead, so that nodes and runs start at once.",
    "pole": "Run the agent of one pole.",
    "camera": "Take snapshots from a pole's cameras, and check their calibration.",
    "simulate": "Run simulated poles, radio and subscribers against a site's nodes.",
    "subscribe": "Print an intersection's results as they arrive.",
    "get": "Print one saved result.",
    "export": "Write saved results to Parquet or JSON Lines.",
    "archive": "Keep a site's tracks, counts and conflicts as Parquet, in a directory or S3.",
    "counts": "Print or export an archive's turning counts.",
    "conflicts": "Rank an archive's near misses, or its intersections by them.",
    "studies": "Serve the dashboard's page of an archive's counts and conflicts.",
    "status": "Show nodes, sectors, faulty poles, and which losses the site would survive.",
    "trace": "Explain why recent frames were slow or abstained.",
    "keys": "Add, revoke and rotate pole keys, API tokens and certificates.",
    "site": "Change the nodes, poles, budgets and model of a running site.",
    "map": "Set and get the map of approaches, stop lines and detector zones.",
    "backup": "Copy the data directory of a running or stopped node.",
    "import-volume": "Add a late volume's results for the frames that read as lost.",
    "fit": "Fit a model bundle to a recording, or to tokens and labels.",
    "convert-sumo": "Convert a SUMO network and its FCD export to a trajectory file.",
    "ntcip": "Actuate signal controllers' detectors, request bus priority, and log the signals.",
    "corridor": "Measure the delay of a SUMO corridor whose signals polefuse drives.",
    "simulate-controller": "Run a simulated NTCIP signal controller, to try `ntcip` without one.",
    "mqtt": "Publish results to an MQTT broker as SAE J3224 SDSM JSON.",
}


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"polefuse {__version__}")
        raise typer.Exit


def _accept_global_options(
    _: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    pass


def build_application(invoked_name: str | None) -> typer.Typer:
    """Return the command group, with invoked_name loaded and the others listed for --help."""
    application = typer.Typer(
        help="Fuse roadside sensor uploads into one saved result per intersection every 100 ms.",
        callback=_accept_global_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    for name, summary in COMMAND_SUMMARIES.items():
        module_name = f"polefuse.cli.{name.replace('-', '_')}"
        if not importlib.util.find_spec(module_name):
            continue  # The pole's distribution has only its own commands.
        if name != invoked_name:
            application.command(name, help=summary)(lambda: None)
            continue
        module = importlib.import_module(module_name)
        if hasattr(module, "run_command"):
            application.command(name)(module.run_command)
        else:
            application.add_typer(module.command, name=name, help=summary)
    return application


@contextlib.contextmanager
def _freeze_new_objects() -> Iterator[None]:
    """Keep the garbage collector from visiting imported modules, which live until the exit."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


def main() -> None:
    """Run the polefuse command."""
    # Parallelism comes from processes; BLAS thread pools would compete with them for cores.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        with _freeze_new_objects():
            application = build_application(sys.argv[1] if len(sys.argv) > 1 else None)
        application(prog_name="polefuse")
    except InputError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
