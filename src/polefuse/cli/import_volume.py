"""polefuse import-volume."""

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
    if not (sectors := import_volumes(volume, data, omit_unknown)):
        names = " or ".join(map(str, volume))
        raise InputError(f"{names} holds none of the sectors of {data}; use another node")
    for item in sectors:
        omission = f", without intersections {item.omitted_ids}" if item.omitted_ids else ""
        print(
            f"Sector {item.sector}: imported {item.imported_frame_count:,} frames{omission}; "
            f"{item.lost_frame_count:,} are still lost"
        )
