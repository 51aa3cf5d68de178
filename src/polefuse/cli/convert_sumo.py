"""polefuse convert-sumo"""

import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import pyarrow as pa
import pyarrow.csv as arrow_csv
import typer

from polefuse.cli.extras import require_extra
from polefuse.constants import FRAME_PERIOD_S
from polefuse.errors import InputError
from polefuse.simulation.scenario import MAX_DURATION_S, WARM_UP_FRAMES

_TRAJECTORY_FILE_NAME = "trajectories.csv"
_SCENARIO_FILE_NAME = "scenario.toml"
_SCENARIO_TEMPLATE = """\
{intersection_comments}
duration_s = {duration_s:.1f}

[site]
intersections = {intersection_count}
# The simulator places intersections on a grid. At this spacing no camera or radar reaches another.
block_length_m = 200

[traffic]
trajectories = "{trajectory_file_name}"
"""


def _write_trajectories(timesteps: Iterator[pa.Table], path: Path, fcd_path: Path) -> float:
    """Write all timesteps to path, and return the time of the last."""
    rows = next(timesteps, None)
    if rows is None:
        raise InputError(
            f"{fcd_path}: no vehicle or person is near a signal; "
            "export FCD in network coordinates, without --fcd-output.geo"
        )
    with arrow_csv.CSVWriter(path, rows.schema) as writer:
        writer.write(rows)
        for rows in timesteps:
            writer.write(rows)
    return float(rows["time_s"][0].as_py())


def _convert_files(
    network_path: Path,
    fcd_path: Path,
    type_paths: list[Path],
    merge_distance_m: float,
    directory: Path,
) -> str:
    """Write the trajectory and scenario files to directory, and return a summary."""
    with require_extra("sumo"):
        from polefuse.simulation.world import sumo

    intersections = sumo.find_intersections(network_path, merge_distance_m)
    timesteps = sumo.convert_timesteps(fcd_path, intersections, sumo.read_vehicle_types(type_paths))
    end_s = _write_trajectories(timesteps, directory / _TRAJECTORY_FILE_NAME, fcd_path)
    recorded_s = end_s - (WARM_UP_FRAMES - 1) * FRAME_PERIOD_S
    scenario_text = _SCENARIO_TEMPLATE.format(
        intersection_comments="".join(
            f"# Intersection {index} at ({x_m:.1f}, {y_m:.1f}): SUMO junctions {node_ids!r}\n"
            for index, (node_ids, x_m, y_m) in enumerate(intersections)
        ),
        duration_s=min(max(recorded_s, FRAME_PERIOD_S), MAX_DURATION_S),
        intersection_count=len(intersections),
        trajectory_file_name=_TRAJECTORY_FILE_NAME,
    )
    (directory / _SCENARIO_FILE_NAME).write_text(scenario_text, encoding="utf-8")
    return f"Converted {end_s:g} s of traffic at {len(intersections)} intersections."


def run_command(
    network_path: Annotated[Path, typer.Argument(metavar="NETWORK", help="SUMO .net.xml file.")],
    fcd_path: Annotated[Path, typer.Argument(metavar="FCD", help="FCD export, .xml or .xml.gz.")],
    output_directory: Annotated[
        Path, typer.Option("--output", help="Directory for trajectories.csv and scenario.toml.")
    ],
    type_paths: Annotated[
        list[Path] | None,
        typer.Option("--types", help="Route or additional file with vType elements; repeatable."),
    ] = None,
    merge_distance_m: Annotated[
        int, typer.Option(min=0, max=100, help="Signal nodes this close form one intersection.")
    ] = 25,
) -> None:
    """Convert a SUMO network and its FCD export to a trajectory file and a scenario."""
    file_names = (_TRAJECTORY_FILE_NAME, _SCENARIO_FILE_NAME)
    try:
        for name in file_names:
            if (output_directory / name).exists():
                raise InputError(f"--output: {output_directory / name} already exists")
        output_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=output_directory) as staging_directory:
            summary = _convert_files(
                network_path, fcd_path, type_paths or [], merge_distance_m, Path(staging_directory)
            )
            for name in file_names:
                Path(staging_directory, name).rename(output_directory / name)
    except OSError as error:
        raise InputError(f"--output {output_directory}: {error.strerror}") from None
    typer.echo(f"{summary} Run it with:\n  polefuse run {output_directory / _SCENARIO_FILE_NAME}")
