"""polefuse counts"""

from typing import Annotated

import typer

from polefuse.archive.count_query import ALL_VALUES, CountQuery, iterate_count_csv
from polefuse.archive.layout import COUNT_KEYS, MOVEMENT_NAMES
from polefuse.archive.periods import BinSize
from polefuse.cli.study_options import (
    ArchiveArgument,
    CsvOption,
    EndOption,
    IntersectionsOption,
    StartOption,
    TimeZoneOption,
    open_selection,
    parse_choices,
    write_csv,
)
from polefuse.constants import CLASS_NAMES


def run_command(
    location: ArchiveArgument,
    start: StartOption = None,
    end: EndOption = None,
    output_path: CsvOption = None,
    zone_name: TimeZoneOption = None,
    intersections: IntersectionsOption = None,
    bin_size: Annotated[
        BinSize, typer.Option("--bin", help="The length of a row's period.")
    ] = BinSize.QUARTER,
    sum_over: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COLUMN,...",
            help=f"Add up leg, movement or class, which then read {ALL_VALUES!r}.",
        ),
    ] = None,
    movements: Annotated[
        list[str] | None,
        typer.Option("--movement", help=f"Only these of {', '.join(MOVEMENT_NAMES)}."),
    ] = None,
    classes: Annotated[
        list[str] | None, typer.Option("--class", help=f"Only these of {', '.join(CLASS_NAMES)}.")
    ] = None,
) -> None:
    """Write the volumes by leg, movement and class, and the crosswalk counts, as CSV.

    observed_share is the part of a bin that was observed. With none, the volume is empty.
    """
    keys = set(COUNT_KEYS).difference(parse_choices(sum_over, COUNT_KEYS, "--sum-over"))
    movements = parse_choices(movements, MOVEMENT_NAMES, "--movement")
    classes = parse_choices(classes, CLASS_NAMES, "--class")
    catalog, ids, period, zone = open_selection(location, start, end, zone_name, intersections)
    query = CountQuery(ids, period, zone, bin_size, keys, movements, classes)
    write_csv(iterate_count_csv(catalog, query), output_path)
