"""polefuse conflicts"""

from typing import Annotated, Final

import typer

from polefuse.archive.conflict_query import (
    CONFLICT_COLUMNS,
    KIND_NAMES,
    ConflictQuery,
    RankingKey,
    iterate_conflict_csv,
    iterate_ranking_csv,
)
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

_MAX_LIMIT: Final = 10**12


def run_command(
    location: ArchiveArgument,
    start: StartOption = None,
    end: EndOption = None,
    output_path: CsvOption = None,
    zone_name: TimeZoneOption = None,
    intersections: IntersectionsOption = None,
    kinds: Annotated[
        list[str] | None, typer.Option("--kind", help=f"Only these of {', '.join(KIND_NAMES)}.")
    ] = None,
    min_severity: Annotated[
        float, typer.Option(min=0, max=1000, help="Omit milder conflicts.")
    ] = 0.0,
    ranking_key: Annotated[
        RankingKey | None,
        typer.Option(
            "--rank",
            help="List intersections instead, by expected conflicts per hour or the worst one.",
        ),
    ] = None,
    limit: Annotated[
        int | None, typer.Option(min=1, max=_MAX_LIMIT, help="Write only the first rows.")
    ] = None,
) -> None:
    """Write the near misses as CSV, worst first, or rank the intersections by them."""
    kinds = parse_choices(kinds, KIND_NAMES, "--kind")
    catalog, ids, period, zone = open_selection(location, start, end, zone_name, intersections)
    query = ConflictQuery(ids, period, zone, kinds, min_severity, limit)
    if ranking_key:
        write_csv(iterate_ranking_csv(catalog, query, ranking_key), output_path)
    else:
        write_csv(
            iterate_conflict_csv(catalog, query), output_path, CONFLICT_COLUMNS.index("url") + 1
        )
