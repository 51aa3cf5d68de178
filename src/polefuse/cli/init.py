"""polefuse init"""

from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli.server_addresses import (
    ServersOption,
    ShardSizeOption,
    parse_server_addresses,
    parse_zone_links,
    parse_zones,
)
from polefuse.config.pole_table import add_pole_table
from polefuse.config.shards import group_sectors
from polefuse.config.site import MAX_WORKER_COUNT, Node, Site
from polefuse.config.site_builder import build_site, extract_sectors
from polefuse.config.site_directory import SiteDirectory, write_site_directory
from polefuse.errors import InputError

# Measured at 20 objects per intersection; see docs/measurements/performance.md.
STORED_BYTES_PER_RESULT = 330


def _resolve_bundle(bundle: str) -> str:
    """Validate bundle, and return it in a form that does not depend on the working directory."""
    # Imported here so that a mistake in the other arguments is reported before Numba loads.
    from polefuse.codec.bundle import BUILT_IN_NAMES, load_bundle

    load_bundle(bundle)
    return bundle if bundle in BUILT_IN_NAMES else str(Path(bundle).resolve())


def _get_initial_bundle(directory: SiteDirectory, site: Site) -> str:
    if any(sector.bundle_hashes for sector in site.sectors):
        raise InputError(f"{directory.path} has rolled out other bundles; select one with --bundle")
    return directory.resolve_bundle(site)


def _estimate_disk_bytes(site: Site) -> Counter[int]:
    """Return, by node ID, the size of one retention period of results."""
    disk_bytes: Counter[int] = Counter()
    for sector in site.sectors:
        for replica in sector.replicas:
            result_count = len(sector.intersections) * site.retention_frames
            disk_bytes[replica.node] += result_count * STORED_BYTES_PER_RESULT
    return disk_bytes


def run_command(
    poles: Annotated[
        Path,
        typer.Argument(
            help="CSV with name, intersection, sector, latitude, longitude, heading. Or another "
            "site's directory, whose sectors the new site takes over without their history."
        ),
    ],
    servers: ServersOption,
    retention_days: Annotated[
        float, typer.Option(help="Results older than this are deleted for good.")
    ],
    site_directory: Annotated[Path, typer.Option("--site", help="Directory to create.")] = Path(
        "site"
    ),
    name: Annotated[str, typer.Option(help="Name shown on the dashboard.")] = "polefuse",
    workers: Annotated[
        int, typer.Option(min=1, max=MAX_WORKER_COUNT, help="Cores per server.")
    ] = 2,
    budget_mbit_s: Annotated[
        float, typer.Option(help="Uplink budget of each sector of the CSV file.")
    ] = 20.0,
    bundle: Annotated[
        str | None,
        typer.Option(
            help="compact, dense, detections, or a path that every server and pole has.",
            show_default="compact, or that of the other site",
        ),
    ] = None,
    zones: Annotated[
        str, typer.Option(metavar="ZONE,...", help="The zone, such as a building, of each server.")
    ] = "",
    round_trips_ms: Annotated[
        str, typer.Option(metavar="ZONE:ZONE=MS,...", help="Round trips, if the zones' differ.")
    ] = "",
    sectors_per_shard: ShardSizeOption = None,
) -> None:
    """Create a site file, certificates, API tokens and one key file per pole."""
    addresses = parse_server_addresses(servers)
    zone_names = parse_zones(zones, len(addresses))
    zone_links = parse_zone_links(round_trips_ms, zone_names)
    nodes = [
        Node(index, f"node-{index}", host, port, workers, zone=zone_names[index])
        for index, (host, port) in enumerate(addresses)
    ]
    source = SiteDirectory(poles).load_site() if poles.is_dir() else None
    sectors = extract_sectors(source) if source else add_pole_table([], poles, budget_mbit_s)
    if bundle is None:
        bundle = _get_initial_bundle(SiteDirectory(poles), source) if source else "compact"
    site = build_site(
        name,
        nodes,
        group_sectors(sectors, nodes, sectors_per_shard, zone_links),
        retention_days=retention_days,
        bundle=_resolve_bundle(bundle),
        zone_links=zone_links,
        routing=source.routing if source else "pair",
        range_m=source.range_m if source else None,
    )
    directory = write_site_directory(site_directory, site)

    intersections = list(site.iterate_intersections())
    pole_count = sum(len(intersection.poles) for intersection in intersections)
    print(f"Wrote {directory.site_path}")
    print(
        f"Sectors: {len(sectors):,}; intersections: {len(intersections):,}; poles: {pole_count:,}"
    )
    if len(site.sectors) < len(sectors):
        print(f"The sectors share replicas in {len(site.sectors):,} shard(s).")
    print(f"Results of {retention_days:g} days at 20 objects per intersection, without headroom:")
    disk_bytes = _estimate_disk_bytes(site)
    for node in nodes:
        print(f"  {node.name} ({node.host}): {disk_bytes[node.id] / 1e9:,.1f} GB")
    print("Copy site.toml, access.json, ca.pem and nodes/NAME/ to each server, and run there:")
    print("  polefuse serve --node NAME --data DIRECTORY")
    print(f"When all servers are up, run once: polefuse site bootstrap --site {site_directory}")
    print("Give each pole its poles/ID.toml, and subscribers ca.pem and subscriber.token.")
