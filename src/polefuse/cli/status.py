"""polefuse status"""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.table import Table

from polefuse.cli.admin_options import SiteOption
from polefuse.config.site_directory import SiteDirectory
from polefuse.server.admin.site_status import SiteSummary, fetch_site_summary

_NODE_HEADERS = (
    "Node",
    "Host",
    "State",
    "Primaries",
    "Replicas",
    "Lag (frames)",
    "Clock (ms)",
    "Disk (%)",
)
_SECTOR_HEADERS = (
    "Sector",
    "Ready replicas",
    "Primary",
    "Budget use (%)",
    "Silent poles",
    "Abstaining",
)
_MAX_PRINTED_PROBLEM_COUNT = 30


def _build_table(headers: Sequence[str], rows: Sequence[msgspec.Struct]) -> Table:
    table = Table(*headers, box=None, pad_edge=False)
    for row in rows:
        table.add_row(
            *("-" if cell is None else str(cell) for cell in msgspec.structs.astuple(row))
        )
    return table


def _print_summary(summary: SiteSummary) -> None:
    lines = summary.problems[:_MAX_PRINTED_PROBLEM_COUNT] or ["No problems."]
    if len(summary.problems) > len(lines):
        lines.append(f"and {len(summary.problems) - len(lines):,} more; --json lists all")
    tables = (
        _build_table(_NODE_HEADERS, summary.nodes),
        _build_table(_SECTOR_HEADERS, summary.sectors),
    )
    # Names come from the user's files, so they are not interpreted as markup.
    console = Console(markup=False, highlight=False, emoji=False)
    console.print(tables[0], "", tables[1], "", *lines, sep="\n")


def run_command(
    site_directory: SiteOption = Path(),
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Show nodes, replication lag, clock offsets, silent poles and budget use.

    The exit status is 1 if there is a problem.
    """
    summary = fetch_site_summary(SiteDirectory(site_directory))
    if as_json:
        print(msgspec.json.encode(summary).decode())
    else:
        _print_summary(summary)
    raise typer.Exit(1 if summary.problems else 0)
