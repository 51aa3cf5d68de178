"""polefuse backup."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from polefuse.backup.node_backup import back_up_node


def run_command(
    data: Annotated[Path, typer.Option(help="The node's data directory, as for `polefuse serve`.")],
    output: Annotated[Path, typer.Option(help="A new directory, or an earlier backup to update.")],
) -> None:
    """Copy the data directory of a running or stopped node."""
    summary = back_up_node(data, output)
    print(
        f"Backed up {summary.sector_count} sector(s); copied {summary.copied_bytes / 1e6:,.1f} MB"
    )
    for problem in summary.problems:
        print(f"error: the backup is incomplete: {problem}", file=sys.stderr)
    if summary.problems:
        raise typer.Exit(1)
