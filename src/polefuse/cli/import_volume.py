"""polefuse import-volume."""

from pathlib import Path
from typing import Annotated

import typer

from polefuse.backup.volume_import import import_volume
from polefuse.errors import InputError


def run_command(
    volume: Annotated[
        Path, typer.Option(help="An earlier data directory or a backup, of any node of the site.")
    ],
    data: Annotated[Path, typer.Option(help="The data directory of a stopped node.")],
    omit_unknown: Annotated[
        bool,
        typer.Option("--omit-unknown", help="Leave out the intersections that the site lacks."),
    ] = False,
) -> None:
    """Add a volume's results to a stopped node, for the frames that read as lost."""
    if not (sectors := import_volume(volume, data, omit_unknown)):
        raise InputError(f"{volume} holds none of the sectors of {data}; use another node")
    for item in sectors:
        omission = f", without intersections {item.omitted_ids}" if item.omitted_ids else ""
        print(
            f"Sector {item.sector}: imported {item.imported_frame_count:,} frames{omission}; "
            f"{item.lost_frame_count:,} are still lost"
        )
