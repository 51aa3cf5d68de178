"""polefuse serve."""

from pathlib import Path
from typing import Annotated

import typer

from polefuse.errors import InputError
from polefuse.server.runtime.supervisor import prepare_node, run_node


def run_command(
    node: Annotated[str, typer.Option(help="Name or ID of this node in the site file.")],
    data: Annotated[Path, typer.Option(help="Directory for this node's saved results.")],
    site: Annotated[
        Path, typer.Option(envvar="POLEFUSE_SITE", help="Directory from `polefuse init`.")
    ] = Path(),
    listen: Annotated[
        str | None, typer.Option(help="Local address to listen on.", show_default="all interfaces")
    ] = None,
    cores: Annotated[
        str,
        typer.Option(
            metavar="N,N,...",
            help="The CPU core of each worker.",
            show_default="one each on a server with as many cores as workers",
        ),
    ] = "",
    prepare: Annotated[
        bool,
        typer.Option(
            "--prepare", help="Only check the site files and compile the kernels, for an upgrade."
        ),
    ] = False,
) -> None:
    """Run one node of a site until SIGINT or SIGTERM. Logs go to standard error as JSON."""
    try:
        core_indices = [int(core) for core in cores.split(",")] if cores else []
    except ValueError:
        raise InputError(f"--cores: expected numbers separated by commas, got {cores!r}") from None
    if prepare:
        prepare_node(site, node)
    else:
        run_node(site, node, data, listen_host=listen, cores=core_indices)
