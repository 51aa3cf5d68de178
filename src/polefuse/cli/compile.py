"""polefuse compile."""

from typing import Annotated

import typer

from polefuse.archive.writer import compile_archive_kernels
from polefuse.codec.bundle import BUILT_IN_NAMES, load_bundle
from polefuse.errors import InputError
from polefuse.jit import is_cache_writable
from polefuse.precompilation import compile_in_background
from polefuse.server.runtime.compilation import load_node_kernels
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario import Scenario


def run_command(
    simulator: Annotated[
        bool, typer.Option("--simulator", help="Also compile what `run` and `up` need.")
    ] = False,
) -> None:
    """Compile a node's kernels into NUMBA_CACHE_DIR, or else into the user's cache directory."""
    if not is_cache_writable():
        raise InputError(
            "cannot write to the kernel cache; set NUMBA_CACHE_DIR to a writable directory"
        )
    with ProgressDisplay() as progress:
        if simulator:
            with compile_in_background([compile_archive_kernels]):
                prepare_scenario(Scenario(), progress)
        else:
            load_node_kernels(
                load_bundle(BUILT_IN_NAMES[0]),
                "marginal",
                lambda fraction: progress.show_stage("Compiling kernels", fraction),
            )
