"""polefuse status"""

import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
import typer
from rich.cells import cell_len, set_cell_size

from polefuse.admin.site_status import NodeSummary, SectorSummary, SiteSummary, fetch_site_summary
from polefuse.admin.survival import LossForecast
from polefuse.cli.admin_options import SiteOption
from polefuse.config.site_directory import SiteDirectory

_NODE_HEADERS = (
    "Node",
    "Host",
    "State",
    "Primaries",
    "Replicas",
    "Lag (frames)",
    "Clock (ms)",
    "Disk (%)",
    "Version",
    "Zone",
    "Busiest worker (%)",
)
_SECTOR_HEADERS = (
    "Sector",
    "Ready replicas",
    "Primary",
    "Budget use (%)",
    "Silent poles",
    "Abstaining",
)
_LOSS_HEADERS = ("After losing", "Survives", "Sectors stopped", "Busiest worker (%)")
_MAX_PRINTED_PROBLEM_COUNT = 30
_MAX_PRINTED_ROW_COUNT = 30

_Row = TypeVar("_Row", bound=msgspec.Struct)


def _format_cell(value: object) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    return "-" if value is None else str(value)


def _describe_weak_sensors(texts: dict[int, str]) -> list[str]:
    shown = sorted(texts)[:_MAX_PRINTED_PROBLEM_COUNT]
    lines = [f"pole {pole} is below the sensor requirements: {texts[pole]}" for pole in shown]
    if len(texts) > len(shown):
        lines.append(f"so are {len(texts) - len(shown):,} more poles; --json lists all")
    return lines


def _rank_node(row: NodeSummary) -> tuple[int, ...]:
    return row.state == "ready", -(row.lag_frames or 0), -(row.busiest_worker_percent or 0)


def _rank_sector(row: SectorSummary) -> tuple[int, ...]:
    return row.ready_replica_count, -(row.abstaining_count or 0), -(row.silent_pole_count or 0)


def _rank_loss(row: LossForecast) -> tuple[int, ...]:
    return not row.lost.startswith("zone "), row.survives, -row.busiest_worker_percent


def _format_table(
    headers: Sequence[str], rows: Sequence[_Row], rank_row: Callable[[_Row], tuple[int, ...]]
) -> list[str]:
    """A long table is cut to the rows with the lowest ranks, which most need an operator."""
    footer = [""]
    if len(rows) > _MAX_PRINTED_ROW_COUNT:
        footer.insert(0, f"the worst {_MAX_PRINTED_ROW_COUNT} of {len(rows):,}; --json lists all")
        rows = sorted(rows, key=rank_row)[:_MAX_PRINTED_ROW_COUNT]
    cells = [headers, *([*map(_format_cell, msgspec.structs.astuple(row))] for row in rows)]
    widths = [max(map(cell_len, column)) for column in zip(*cells, strict=True)]
    return [*("  ".join(map(set_cell_size, row, widths)).rstrip() for row in cells), *footer]


def _describe_unverified_poles(poles: list[int]) -> list[str]:
    if not poles:
        return []
    listed = ", ".join(map(str, sorted(poles)[:_MAX_PRINTED_PROBLEM_COUNT]))
    suffix = " and more; --json lists all" * (len(poles) > _MAX_PRINTED_PROBLEM_COUNT)
    return [f"{len(poles):,} pole(s) have never been verified against another: {listed}{suffix}"]


def _print_summary(summary: SiteSummary) -> None:
    lines = summary.problems[:_MAX_PRINTED_PROBLEM_COUNT] or ["No problems."]
    if len(summary.problems) > len(lines):
        lines.append(f"and {len(summary.problems) - len(lines):,} more; --json lists all")
    for line in (
        *_format_table(_NODE_HEADERS, summary.nodes, _rank_node),
        *_format_table(_SECTOR_HEADERS, summary.sectors, _rank_sector),
        *_format_table(_LOSS_HEADERS, summary.losses, _rank_loss),
        *_describe_weak_sensors(summary.weak_sensors),
        *summary.notes,
        *_describe_unverified_poles(summary.unverified_poles),
        *lines,
    ):
        # Names come from the user's files, and must not control the terminal.
        print(re.sub(r"[\x00-\x1f\x7f-\x9f]", "?", line))


def run_command(
    site_directory: SiteOption = Path(),
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Show nodes, sectors, faulty poles, and which losses the site would survive.

    The exit status is 1 if there is a problem.
    """
    summary = fetch_site_summary(SiteDirectory(site_directory))
    if as_json:
        print(msgspec.json.encode(summary).decode())
    else:
        _print_summary(summary)
    raise typer.Exit(1 if summary.problems else 0)
