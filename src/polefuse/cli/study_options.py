"""Options and output shared by the commands that query an archive."""

import csv
import io
import os
import sys
import tempfile
from collections.abc import Collection, Iterator
from datetime import tzinfo
from pathlib import Path
from typing import Annotated, Any, Final, NamedTuple

import typer

from polefuse.archive.catalog import Catalog
from polefuse.archive.periods import load_time_zone, parse_time
from polefuse.archive.store import Store
from polefuse.errors import InputError

ArchiveArgument = Annotated[
    str, typer.Argument(metavar="ARCHIVE", help="Directory or s3://BUCKET/PREFIX.")
]
StartOption = Annotated[
    str | None,
    typer.Option(
        "--from",
        metavar="TIME",
        help="Such as 2027-01-08, 2027-01-08T07:00, 2027-01-08T07:00-08:00 or yesterday.",
        show_default="the archive's start",
    ),
]
EndOption = Annotated[
    str | None,
    typer.Option(
        "--to",
        metavar="TIME",
        help="The first time that is not included.",
        show_default="the archive's end",
    ),
]
TimeZoneOption = Annotated[
    str | None,
    typer.Option(
        "--time-zone",
        help="Of the given and the printed times, such as America/Los_Angeles.",
        show_default="this host's",
    ),
]
IntersectionsOption = Annotated[
    list[str] | None, typer.Option("--intersection", help="ID or name. May be repeated.")
]
CsvOption = Annotated[
    Path | None,
    typer.Option(
        "--output",
        metavar="FILE.csv",
        help="File to write or replace.",
        show_default="standard output",
    ),
]
_MAX_SHOWN_ROW_COUNT: Final = 60
_MAX_SHOWN_BYTES: Final = 1 << 16


class Selection(NamedTuple):
    catalog: Catalog
    intersections: list[int]
    period: range
    zone: tzinfo


def open_selection(
    location: str,
    start: str | None,
    end: str | None,
    zone_name: str | None,
    names: list[str] | None,
) -> Selection:
    """Open the archive at location, and resolve the other options."""
    zone = load_time_zone(zone_name)
    first_frame, stop_frame = (
        None if text is None else parse_time(text, zone) for text in (start, end)
    )
    catalog = Catalog(Store(location))
    ids = catalog.select_intersections(names or ())
    return Selection(catalog, ids, catalog.resolve_period(ids, first_frame, stop_frame, zone), zone)


def parse_choices(texts: list[str] | None, choices: Collection[str], option: str) -> list[str]:
    """Return the values of an option that may be repeated, or list several with commas."""
    values = [value.strip() for text in texts or () for value in text.split(",")]
    for value in values:
        if value not in choices:
            raise InputError(f"{option}: expected one of {', '.join(choices)}, got {value!r:.60}")
    return values


def _print_table(parts: Iterator[Any], column_count: int) -> None:
    content = b""
    for part in parts:
        if len(content := content + bytes(part[:_MAX_SHOWN_BYTES])) >= _MAX_SHOWN_BYTES:
            break
    header, *rows = csv.reader(io.StringIO(content[: content.rindex(b"\n")].decode()))
    shown = [row[:column_count] for row in [header, *rows[:_MAX_SHOWN_ROW_COUNT]]]
    widths = [max(map(len, column)) for column in zip(*shown, strict=True)]
    for row in shown:
        print("  ".join(map(str.ljust, row, widths)).rstrip())
    if len(rows) > _MAX_SHOWN_ROW_COUNT:
        print(f"These are the first {_MAX_SHOWN_ROW_COUNT} rows. Use --output or a pipe for all.")


def write_csv(parts: Iterator[Any], path: Path | None, shown_column_count: int = 8) -> None:
    """Write parts to path, which changes only on success, or else to standard output."""
    if path is None and sys.stdout.isatty():
        _print_table(parts, shown_column_count)
    elif path is None:
        try:
            sys.stdout.buffer.writelines(parts)
            sys.stdout.flush()
        except BrokenPipeError:  # as after `| head`
            os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        except OSError as error:
            raise InputError(f"cannot write to standard output: {error.strerror}") from None
    elif path.suffix.lower() != ".csv":
        raise InputError(f"--output {path} must end in .csv")
    else:
        try:
            with tempfile.TemporaryDirectory(dir=path.parent) as directory:
                with (staged_path := Path(directory, path.name)).open("wb") as file:
                    file.writelines(parts)
                staged_path.replace(path)
        except OSError as error:
            raise InputError(f"cannot write {path}: {error.strerror}") from None
