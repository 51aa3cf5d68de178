"""polefuse backup."""

import sys
import time
from pathlib import Path
from typing import Annotated

import typer

from polefuse.backup.node_backup import back_up_node
from polefuse.server.disk.data_directory import DataDirectory


def run_command(
    data: Annotated[Path, typer.Option(help="The node's data directory, as for `polefuse serve`.")],
    output: Annotated[Path, typer.Option(help="A new directory, or an earlier backup to update.")],
) -> None:
    """Copy the data directory of a running or stopped node."""
    start_s = time.time()
    summary = back_up_node(data, output)
    print(f"Backed up {summary.sector_count} shard(s); copied {summary.copied_bytes / 1e6:,.1f} MB")
    for problem in summary.problems:
        print(f"error: the backup is incomplete: {problem}", file=sys.stderr)
    if summary.problems:
        raise typer.Exit(1)
    try:
        DataDirectory(data).write_backup_time(start_s)
    except OSError as error:
        message = f"warning: the backup is complete, but its age is not monitored: {error}"
        print(message, file=sys.stderr)
