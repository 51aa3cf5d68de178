"""polefuse import-volume."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from polefuse.backup.volume_import import import_volumes
from polefuse.errors import InputError


def run_command(
    volume: Annotated[
        list[Path],
        typer.Option(help="An earlier data directory or a backup, of any node. Repeatable."),
    ],
    data: Annotated[Path, typer.Option(help="The data directory of a stopped node.")],
    omit_unknown: Annotated[
        bool,
        typer.Option("--omit-unknown", help="Leave out the intersections that the site lacks."),
    ] = False,
) -> None:
    """Add a volume's results to a stopped node, for the frames that read as lost."""
    summary = import_volumes(volume, data, omit_unknown)
    if not (summary.sectors or summary.problems):
        names = " or ".join(map(str, volume))
        raise InputError(f"{names} holds none of the sectors of {data}; use another node")
    for item in summary.sectors:
        print(
            f"Sector {item.sector}: imported {item.imported.count_frames():,} frames; "
            f"{item.lost_frame_count:,} are still lost"
        )
    for problem in summary.problems:
        print(f"error: the import is incomplete: {problem}", file=sys.stderr)
    if summary.problems:
        raise typer.Exit(1)
