"""polefuse camera"""

import importlib.util
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli.extras import require_extra

command = typer.Typer(no_args_is_help=True)

CameraFileArgument = Annotated[Path, typer.Argument(help="The pole's camera file.")]


def require_camera_extra() -> AbstractContextManager[None]:
    """Return require_extra for the distribution that is installed."""
    is_pole_distribution = importlib.util.find_spec("polefuse.server") is None
    return require_extra("camera", "./deploy/pole" if is_pole_distribution else ".")


@command.command("snapshot")
def write_snapshots(camera_file: CameraFileArgument) -> None:
    """Save an image of each camera, with a web page for picking control points in it."""
    with require_camera_extra():
        from polefuse.camera.commissioning import take_snapshots

    for line in take_snapshots(camera_file):
        print(line, flush=True)


@command.command("calibrate")
def show_calibrations(camera_file: CameraFileArgument) -> None:
    """Show each camera's error in metres, its ground grid and what the detector finds."""
    with require_camera_extra():
        from polefuse.camera.commissioning import check_calibrations

    for line in check_calibrations(camera_file):
        print(line, flush=True)
