"""polefuse site."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from polefuse.admin.directory_checks import (
    describe_discarded_lines,
    has_diverged_site_file,
    require_no_later_revision,
    require_no_local_edits,
)
from polefuse.admin.disk_forecast import describe_deletion
from polefuse.admin.histories import DEFAULT_TIMEOUT_S, bootstrap_site
from polefuse.admin.load_factors import measure_load_factors
from polefuse.admin.map_edits import describe_replaced_maps
from polefuse.admin.pull import pull_configuration
from polefuse.admin.rollout import roll_out_bundle
from polefuse.admin.site_changes import change_site
from polefuse.cli import site_poles, site_restore
from polefuse.cli.admin_options import (
    SiteOption,
    apply_edit,
    connect_site,
    edit_running_site,
    exit_on_cluster_error,
    report_progress,
    require_confirmation,
)
from polefuse.cli.server_addresses import parse_address
from polefuse.config import site_edits
from polefuse.config.revisions import compute_checksum
from polefuse.config.site import DEFAULT_PORT, DEFAULT_RANGE_M, MAX_RANGE_M, Sector, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError

command = typer.Typer(no_args_is_help=True)
command.add_typer(site_poles.command)
command.command("restore")(site_restore.restore_site)

NodeArgument = Annotated[str, typer.Argument(help="Name or ID of a node.")]
DestroyedOption = Annotated[
    bool,
    typer.Option("--destroyed", help="Declare that the node is down and will never run again."),
]
SectorsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--sector",
        help="Name or ID of a sector, which selects its shard. May be repeated.",
        show_default="all",
    ),
]
_ROOT_KEY_REMINDER = (
    "The removed server still holds the root key, from which all pole keys derive. Run `polefuse "
    "keys rotate-root` to end that."
)


def _select_sectors(site: Site, names_or_ids: list[str] | None) -> tuple[Sector, ...]:
    """Return the shards of the named sectors, since a shard has one model."""
    return tuple(dict.fromkeys(map(site.get_sector, names_or_ids or ()))) or site.sectors


@command.command("bootstrap")
def bootstrap_history(
    timeout_s: Annotated[
        float, typer.Option(min=0, help="How long to wait for the nodes.")
    ] = DEFAULT_TIMEOUT_S,
    site: SiteOption = Path(),
) -> None:
    """Start a new site's history, once, after all its nodes are up."""
    with exit_on_cluster_error():
        count = bootstrap_site(SiteDirectory(site), timeout_s)
    report_progress(f"Started {count} sector(s)." if count else "The site is already bootstrapped.")


@command.command()
def add_node(
    name: Annotated[str, typer.Argument(help="Name of the new node.")],
    address: Annotated[str, typer.Argument(metavar="HOST[:PORT]", help="Its name or IP address.")],
    port: Annotated[
        int, typer.Option(help="Its first port, if the address has none.")
    ] = DEFAULT_PORT,
    workers: Annotated[int, typer.Option(help="Worker processes; one per core.")] = 2,
    zone: Annotated[str, typer.Option(help="Its zone, if the site has zones.")] = "",
    site: SiteOption = Path(),
) -> None:
    """Add a node and create its certificate. It gets sectors from rebalance or replace-node."""
    is_bare_ipv6 = address.count(":") > 1 and "[" not in address
    host, port = parse_address(f"[{address}]" if is_bare_ipv6 else address, "address", port)
    apply_edit(site, lambda current: site_edits.add_node(current, name, host, port, workers, zone))
    report_progress(
        f"Copy site.toml, access.json, ca.pem and nodes/{name}/ to {host}, run `polefuse serve "
        f"--node {name} --data DIRECTORY` there, then `polefuse site rebalance` here."
    )


@command.command()
def drain_node(node: NodeArgument, site: SiteOption = Path()) -> None:
    """Move all of a node's replicas, with their history, to the other nodes."""
    with edit_running_site(site) as connection:
        current = connection.site
        target = site_edits.set_drained(current, node, True, connection.down_ids)
        change_site(connection, target, [current.get_node(node).id])


@command.command()
def undrain_node(node: NodeArgument, site: SiteOption = Path()) -> None:
    """Let a drained node take replicas again at the next rebalance."""
    apply_edit(site, lambda current: site_edits.set_drained(current, node, False))


@command.command()
def remove_node(
    node: NodeArgument, destroyed: DestroyedOption = False, site: SiteOption = Path()
) -> None:
    """Drain a node, and remove it from the site."""
    with edit_running_site(site) as connection:
        current, down_ids = connection.site, connection.down_ids
        change_site(
            connection,
            site_edits.remove_node(current, node, destroyed=destroyed, down_ids=down_ids),
        )
    report_progress(_ROOT_KEY_REMINDER)


@command.command()
def replace_node(
    old: Annotated[str, typer.Argument(help="The node to remove.")],
    new: Annotated[str, typer.Argument(help="A running node from add-node, without replicas.")],
    destroyed: DestroyedOption = False,
    site: SiteOption = Path(),
) -> None:
    """Move all of OLD's replicas to NEW, and remove OLD from the site."""
    apply_edit(
        site, lambda current: site_edits.replace_node(current, old, new, destroyed=destroyed)
    )
    report_progress(_ROOT_KEY_REMINDER)


@command.command()
def set_bundle(
    bundle: Annotated[
        str, typer.Argument(help="compact, dense, or a directory from `polefuse fit`.")
    ],
    sectors: SectorsOption = None,
    force: Annotated[
        bool, typer.Option("--force", help="Lock out poles that lack the bundle now in use.")
    ] = False,
    site: SiteOption = Path(),
) -> None:
    """Roll out a model bundle. A pole keeps contributing with the previous one until it has it."""
    # Imported here because the other commands do not need Numba.
    from polefuse.bundles.checks import validate_new_bundle
    from polefuse.codec.bundle import load_bundle
    from polefuse.codec.bundle_archive import pack_bundle

    validate_new_bundle(load_bundle(bundle))
    with connect_site(site) as connection:
        require_no_local_edits(connection)
        chosen = _select_sectors(connection.site, sectors)
        typer.echo(roll_out_bundle(connection, pack_bundle(bundle), chosen, force))
        names = [item.name for shard in chosen for item in shard.radio_sectors]
        suffix = f": {', '.join(names)}" if sectors else ""
        report_progress(f"Copy this file to the poles of {len(names)} sector(s){suffix}.")


@command.command()
def revert_bundle(sectors: SectorsOption = None, site: SiteOption = Path()) -> None:
    """Return sectors to the bundle that they used before their last set-bundle."""
    apply_edit(
        site, lambda current: site_edits.revert_bundle(current, _select_sectors(current, sectors))
    )


@command.command()
def set_budget(
    sector: Annotated[str, typer.Argument(help="Name or ID of a sector.")],
    mbit_s: Annotated[float, typer.Argument(help="Uplink budget in Mbit/s.")],
    site: SiteOption = Path(),
) -> None:
    """Change a sector's uplink budget, from a frame that its replicas agree on."""
    apply_edit(site, lambda current: site_edits.set_budget(current, sector, mbit_s))


@command.command()
def set_range(
    range_m: Annotated[
        float,
        typer.Argument(min=DEFAULT_RANGE_M, max=MAX_RANGE_M, help="Metres from the centre."),
    ],
    intersections: Annotated[
        list[str] | None,
        typer.Option("--intersection", help="Name or ID. May be repeated.", show_default="all"),
    ] = None,
    site: SiteOption = Path(),
) -> None:
    """Change how far from a centre vehicles and cyclists are published."""
    apply_edit(site, lambda current: site_edits.set_range(current, range_m, intersections or ()))


@command.command()
def rebalance(
    measure_s: Annotated[
        float,
        typer.Option(
            min=0, max=3600, help="First set load_factor from this many seconds of CPU use."
        ),
    ] = 0,
    site: SiteOption = Path(),
) -> None:
    """Even out the workers' load, also with any one node or zone down, moving few replicas."""
    load_factors = {}
    if measure_s:
        with connect_site(site) as connection:
            require_no_local_edits(connection)
            load_factors = measure_load_factors(connection, measure_s)
    with edit_running_site(site) as connection:
        target = site_edits.rebalance_sectors(connection.site, load_factors)
        change_site(connection, target, [node.id for node in target.nodes])


@command.command("apply")
def apply_site_file(
    force: Annotated[
        bool, typer.Option("--force", help="Apply a file that is older than the running site.")
    ] = False,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Do not ask before deleting results, poles or maps.")
    ] = False,
    site: SiteOption = Path(),
) -> None:
    """Move the running site to the state that an edited site.toml describes."""
    with connect_site(site) as connection:
        require_no_later_revision(connection)
        target, running = connection.local_site, connection.site
        is_repetition = compute_checksum(target) == compute_checksum(running)
        is_diverged = has_diverged_site_file(connection) and not is_repetition
        if is_outdated := target.revision < running.revision or is_diverged:
            problem = (
                f"{connection.directory.site_path} has revision = {target.revision}, but the "
                f"site is at {running.revision}"
            )
            if is_diverged:
                problem += " of another branch"
            if not force:
                raise InputError(f"{problem}; run `polefuse site pull`, or pass --force")
            if target.retention_days < running.retention_days:
                raise InputError(
                    f"{problem}, and its retention_days = {target.retention_days:g} would delete "
                    "results; run `polefuse site pull` first"
                )
            if text := describe_discarded_lines(running, target):
                report_progress(f"These lines of the running site are discarded:{text}")
        if lines := [*describe_replaced_maps(connection, target, lists_all=is_outdated)]:
            report_progress("\n".join(lines))
            require_confirmation("map_hashes replaces these maps", is_confirmed)
        kept_ids = {pole.id for sector in target.sectors for pole in sector.poles}
        if lost_ids := {pole.id for sector in running.sectors for pole in sector.poles} - kept_ids:
            require_confirmation(f"{len(lost_ids)} pole(s) are removed permanently", is_confirmed)
        statuses = connection.fetch_statuses().values()
        if deletion := describe_deletion(running, target, statuses, datetime.now(UTC)):
            require_confirmation(deletion, is_confirmed)
        # A file without edits describes the unfinished moves, so they are this command's purpose.
        change_site(
            connection,
            site_edits.separate_zones(running, target),
            [node.id for node in running.nodes if is_repetition],
        )
        report_progress(f"The site is at revision {connection.site.revision}.")


@command.command("pull")
def pull_site_file(site: SiteOption = Path()) -> None:
    """Overwrite site.toml and access.json with those that the running site uses."""
    with connect_site(site, replaces_abandoned=True) as connection:
        pull_configuration(connection)
        report_progress(f"Saved revision {connection.site.revision}.")
