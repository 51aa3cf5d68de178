"""polefuse site."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli.admin_options import (
    SiteOption,
    connect_administrator,
    exit_on_cluster_error,
    report_progress,
    require_confirmation,
)
from polefuse.cli.server_addresses import parse_address
from polefuse.config import site_edits
from polefuse.config.site import DEFAULT_PORT, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.server.admin.histories import DEFAULT_TIMEOUT_S, HistoryOperator, bootstrap_site

command = typer.Typer(no_args_is_help=True)

NodeArgument = Annotated[str, typer.Argument(help="Name or ID of a node.")]
DestroyedOption = Annotated[
    bool,
    typer.Option("--destroyed", help="Declare that the node is down and will never run again."),
]


def _change_site(site_directory: Path, edit: Callable[[Site], Site]) -> None:
    with connect_administrator(site_directory) as administrator:
        administrator.require_no_local_edits()
        administrator.change_site(edit(administrator.site))
        report_progress(f"The site is at revision {administrator.site.revision}.")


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


@command.command("restore")
def restore_history(
    without_data: Annotated[
        bool, typer.Option("--without-data", help="Start sectors of which no node has a copy anew.")
    ] = False,
    yes: Annotated[bool, typer.Option("--yes", help="Confirm the loss.")] = False,
    site: SiteOption = Path(),
) -> None:
    """Resume service on nodes that were started from copies of their data directories."""
    with connect_administrator(site) as administrator:
        require_confirmation("Results that no running node holds are declared lost for good", yes)
        administrator.push_directory()
        directory, running = administrator.directory, administrator.site
        HistoryOperator(directory, running, running.sectors).restore_sectors(without_data)
        report_progress(f"The site is restored, at revision {administrator.site.revision}.")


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
    _change_site(
        site, lambda current: site_edits.add_node(current, name, host, port, workers, zone)
    )
    report_progress(
        f"Copy site.toml, access.json, ca.pem and nodes/{name}/ to {host}, run `polefuse serve "
        f"--node {name} --data DIRECTORY` there, then `polefuse site rebalance` here."
    )


@command.command()
def drain_node(node: NodeArgument, site: SiteOption = Path()) -> None:
    """Move all of a node's replicas, with their history, to the other nodes."""
    _change_site(site, lambda current: site_edits.set_drained(current, node, True))


@command.command()
def undrain_node(node: NodeArgument, site: SiteOption = Path()) -> None:
    """Let a drained node take replicas again at the next rebalance."""
    _change_site(site, lambda current: site_edits.set_drained(current, node, False))


@command.command()
def remove_node(
    node: NodeArgument, destroyed: DestroyedOption = False, site: SiteOption = Path()
) -> None:
    """Drain a node, and remove it from the site."""
    _change_site(site, lambda current: site_edits.remove_node(current, node, destroyed=destroyed))


@command.command()
def replace_node(
    old: Annotated[str, typer.Argument(help="The node to remove.")],
    new: Annotated[str, typer.Argument(help="A running node from add-node, without replicas.")],
    destroyed: DestroyedOption = False,
    site: SiteOption = Path(),
) -> None:
    """Move all of OLD's replicas to NEW, and remove OLD from the site."""
    _change_site(
        site, lambda current: site_edits.replace_node(current, old, new, destroyed=destroyed)
    )


@command.command()
def add_intersections(
    poles: Annotated[Path, typer.Argument(help="CSV of the new poles, as for `polefuse init`.")],
    budget_mbit_s: Annotated[float, typer.Option(help="Uplink budget of each new sector.")] = 20.0,
    site: SiteOption = Path(),
) -> None:
    """Add intersections to existing or new sectors, and write their poles' key files."""
    # Imported here because the CSV reader loads PyArrow, which the other commands do not need.
    from polefuse.config.pole_table import add_pole_table

    def add_rows(current: Site) -> Site:
        return site_edits.set_sectors(
            current, add_pole_table(current.sectors, poles, budget_mbit_s)
        )

    _change_site(site, add_rows)


@command.command()
def set_budget(
    sector: Annotated[str, typer.Argument(help="Name or ID of a sector.")],
    mbit_s: Annotated[float, typer.Argument(help="Uplink budget in Mbit/s.")],
    site: SiteOption = Path(),
) -> None:
    """Change a sector's uplink budget, from a frame that its replicas agree on."""
    _change_site(site, lambda current: site_edits.set_budget(current, sector, mbit_s))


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
        with connect_administrator(site) as administrator:
            administrator.require_no_local_edits()
            load_factors = administrator.measure_load_factors(measure_s)
    _change_site(site, lambda current: site_edits.rebalance_sectors(current, load_factors))


@command.command("apply")
def apply_site_file(
    force: Annotated[
        bool, typer.Option("--force", help="Apply a file that is older than the running site.")
    ] = False,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Do not ask before saved results are deleted.")
    ] = False,
    site: SiteOption = Path(),
) -> None:
    """Move the running site to the state that an edited site.toml describes."""
    with connect_administrator(site) as administrator:
        target, running = administrator.local_site, administrator.site
        if target.revision < running.revision:
            problem = (
                f"{administrator.directory.site_path} has revision = {target.revision}, but the "
                f"site is at {running.revision}"
            )
            if not force:
                raise InputError(f"{problem}; run `polefuse site pull`, or pass --force")
            if target.retention_days < running.retention_days:
                raise InputError(
                    f"{problem}, and its retention_days = {target.retention_days:g} would delete "
                    "results; run `polefuse site pull` first"
                )
        if deletion := administrator.describe_deletion(target):
            require_confirmation(deletion, is_confirmed)
        if {node.zone for node in set(target.nodes) - set(running.nodes)} - {""}:
            target = site_edits.set_sectors(target, target.sectors)  # separates replicas by zone
        administrator.change_site(target)
        report_progress(f"The site is at revision {administrator.site.revision}.")


@command.command("pull")
def pull_site_file(site: SiteOption = Path()) -> None:
    """Overwrite site.toml and access.json with those that the running site uses."""
    with connect_administrator(site) as administrator:
        administrator.pull_configuration()
        report_progress(f"Saved revision {administrator.site.revision}.")
