"""The commands of `polefuse site` that change poles and intersections."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.directory_checks import require_no_local_edits
from polefuse.admin.site_changes import change_site
from polefuse.cli.admin_options import (
    SiteOption,
    apply_edit,
    connect_site,
    report_progress,
)
from polefuse.cli.server_addresses import ShardSizeOption
from polefuse.config import pole_edits, site_edits
from polefuse.config.intersection_ids import find_start_id
from polefuse.config.shards import group_sectors
from polefuse.config.site import MAX_POLE_LATENCY_MS, Pole, Site
from polefuse.errors import InputError
from polefuse.sector.status import LatencyCorrection, PoseCorrection

command = typer.Typer()


@command.command()
def add_intersections(
    poles: Annotated[Path, typer.Argument(help="CSV of the new poles, as for `polefuse init`.")],
    budget_mbit_s: Annotated[float, typer.Option(help="Uplink budget of each new sector.")] = 20.0,
    sectors_per_shard: ShardSizeOption = None,
    site: SiteOption = Path(),
) -> None:
    """Add intersections to existing or new sectors, and write their poles' key files."""
    # Imported here because the CSV reader loads PyArrow, which the other commands do not need.
    from polefuse.config.pole_table import add_pole_table

    def add_rows(current: Site) -> Site:
        sectors = add_pole_table(
            current.radio_sectors, poles, budget_mbit_s, find_start_id(current)
        )
        shards = group_sectors(sectors, current.nodes, sectors_per_shard, current.zone_links)
        return site_edits.set_sectors(current, shards)

    apply_edit(site, add_rows)


@command.command()
def update_poles(
    poles: Annotated[Path, typer.Argument(help="CSV of surveyed poles, as for `polefuse init`.")],
    site: SiteOption = Path(),
) -> None:
    """Apply a survey of existing intersections. A row with a new pole name adds that pole."""
    from polefuse.config.pole_table import apply_survey

    def edit_site(current: Site) -> Site:
        is_restored = find_start_id(current) is not None
        return replace(current, sectors=apply_survey(current.sectors, poles, is_restored))

    apply_edit(site, edit_site)


@command.command()
def move_pole(
    pole: Annotated[str, typer.Argument(help="Name or ID of a pole.")],
    latitude: Annotated[float | None, typer.Option(help="WGS 84 degrees.")] = None,
    longitude: Annotated[float | None, typer.Option(help="WGS 84 degrees.")] = None,
    heading: Annotated[
        float | None, typer.Option(help="Degrees clockwise from true north.")
    ] = None,
    latency_ms: Annotated[
        int | None,
        typer.Option(
            min=0, max=MAX_POLE_LATENCY_MS, help="How much older its views are than it reports."
        ),
    ] = None,
    intersection: Annotated[
        str | None, typer.Option(help="Name or ID of another intersection of its sector.")
    ] = None,
    site: SiteOption = Path(),
) -> None:
    """Change a pole's position, heading, latency or intersection. It keeps its ID and key."""
    values = {
        "latitude": latitude,
        "longitude": longitude,
        "heading_deg": heading,
        "latency_ms": latency_ms,
    }
    changes = {key: value for key, value in values.items() if value is not None}
    if not (changes or intersection):
        raise InputError("give --latitude, --longitude, --heading, --latency-ms or --intersection")

    def edit_site(current: Site) -> Site:
        moved = replace(current.get_pole(pole), **changes)
        if intersection:
            return pole_edits.reassign_pole(
                current, moved, current.get_intersection(intersection).id
            )
        return pole_edits.replace_poles(current, [moved])

    apply_edit(site, edit_site)


def _find_obstacle(
    item: PoseCorrection | LatencyCorrection, pole: Pole, is_named: bool, is_doubtful: bool
) -> str:
    """Return why item cannot be adopted for pole, or an empty string."""
    if isinstance(item, LatencyCorrection):
        if item.latency_ms > MAX_POLE_LATENCY_MS:
            return (
                f"A latency over {MAX_POLE_LATENCY_MS} ms cannot be compensated; repair the pole."
            )
    elif item.surveyed_pose != (pole.latitude, pole.longitude, pole.heading_deg):
        return "It already has a newer pose than its correction."
    elif item.is_provisional and is_doubtful:
        return "Its traffic has not confirmed that correction; survey it, and use `site move-pole`."
    return "Name it to adopt its correction." if item.is_ambiguous and not is_named else ""


@command.command()
def adopt_corrections(
    poles: Annotated[
        list[str] | None, typer.Argument(help="Names or IDs of poles.", show_default="all")
    ] = None,
    site: SiteOption = Path(),
) -> None:
    """Write the poses and latencies that `polefuse status` proposes into the site file.

    An ambiguous correction is adopted only if its pole is named.
    """
    with connect_site(site) as connection:
        require_no_local_edits(connection)
        running = connection.site
        by_id = {pole.id: pole for sector in running.sectors for pole in sector.poles}
        states = connection.fetch_primary_states()
        named_ids = [running.get_pole(pole).id for pole in poles or ()]
        for sector in running.sectors:
            is_selected = not poles or any(pole.id in named_ids for pole in sector.poles)
            if is_selected and sector.id not in states:
                raise ClusterError(
                    f"the primary of sector {sector.name} did not answer, so its corrections are "
                    "unknown; nothing was changed. Repeat the command, or name other sectors' poles"
                )
        corrections: list[PoseCorrection | LatencyCorrection] = []
        for state in states.values():
            corrections += state.pose_corrections
            corrections += state.latency_corrections
        corrections = [item for item in corrections if item.pole in (named_ids or by_id)]
        if missing_ids := set(named_ids) - {item.pole for item in corrections}:
            raise InputError(f"fusion has no correction for pole {min(missing_ids)}")
        corrected: dict[int, Pole] = {}
        doubtful_ids = {pole for state in states.values() for pole in state.doubtful_poles}
        for item in corrections:
            report_progress(f"Pole {item.pole}: {item.describe_offsets()}")
            pole = corrected.get(item.pole, by_id[item.pole])
            if reason := _find_obstacle(item, pole, bool(poles), item.pole in doubtful_ids):
                report_progress(f"Skipped pole {item.pole}. {reason}")
            elif isinstance(item, LatencyCorrection):
                corrected[pole.id] = replace(pole, latency_ms=item.latency_ms)
            else:
                offsets = item.east_m, item.north_m, item.heading_deg
                corrected[pole.id] = pole_edits.correct_pose(pole, *offsets)
        change_site(connection, pole_edits.replace_poles(running, corrected.values()))
        report_progress(f"Adopted {len(corrected)} correction(s).")


@command.command()
def remove_poles(
    poles: Annotated[list[str], typer.Argument(help="Names or IDs of poles.")],
    site: SiteOption = Path(),
) -> None:
    """Remove poles. Their keys stop working, and their IDs are never used again."""

    def edit_site(current: Site) -> Site:
        return pole_edits.remove_poles(current, {current.get_pole(pole).id for pole in poles})

    apply_edit(site, edit_site)


@command.command()
def remove_intersections(
    intersections: Annotated[list[str], typer.Argument(help="Names or IDs of intersections.")],
    site: SiteOption = Path(),
) -> None:
    """Remove intersections with their poles. Their results stay readable until they expire."""

    def edit_site(current: Site) -> Site:
        ids = {current.get_intersection(item).id for item in intersections}
        return pole_edits.remove_intersections(current, ids)

    apply_edit(site, edit_site)
