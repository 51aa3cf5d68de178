"""The commented TOML form of a site."""

from collections.abc import Iterator
from typing import Annotated

import msgspec
from msgspec.structs import replace

from polefuse.config.files import decode_toml, quote_toml_string
from polefuse.config.site import Node, Replica, Sector, Site, ZoneLink, merge_sectors
from polefuse.config.site_validation import validate_site
from polefuse.errors import InputError

_HEADER = """\
# polefuse site file. Change a running site with `polefuse site ...`, which rewrites this file.
# After editing it by hand, run `polefuse site apply`.
format_version = {site.format_version}
# Every change sets these two keys, by which nodes recognize an unedited file. Do not edit them.
revision = {site.revision}
lineage = {lineage}
{settings_revision}\
{generation}\
name = {name}
# Stored files name the site by these two keys, so never change them. No frame is earlier.
id = {id}
created_at = {created_at}
# Saved results are deleted after this many days.
retention_days = {site.retention_days}
# Vehicles and cyclists are published up to this distance from a centre, 40 to 200. An intersection
# may have its own range_m.
{range_line}
# Model bundle: "detections" for detectors that list objects, "compact" or "dense" for feature
# tokens, or a path from `polefuse fit`, relative to this file.
bundle = {bundle}
# How each sector's uplink budget is divided between its poles.
policy = {policy}
# "pair": poles upload through the primary and a standby, so a failover needs no abstain.
# "spread": through all three replicas. A failover loses a third of the uploads, not half, but
# every frame takes more CPU time. Use it if intersections have a single pole.
# "owner": to the primary only, which saves traffic between the nodes, but a failover abstains.
# journal/link-roofline.md compares them.
routing = "{site.routing}"
# Round trips between zones, such as {{ zones = ["east", "west"], round_trip_ms = 10 }}. Placement
# prefers the nearest two zones for a sector's first two replicas.
zone_links = [{zone_links}]
# IDs of removed nodes, which new nodes must not use.
removed_node_ids = {removed_node_ids}
# Those of them that were removed with --destroyed.
destroyed_node_ids = {destroyed_node_ids}
{map_hashes}\

# Nodes. Worker w serves the HTTP API on TCP port + w and other nodes on TCP port + workers + w.
# The poles of shard s send to UDP port + s. Use one worker per core.
# If the nodes have a zone, such as zone = "east", a sector's replicas are in three different ones.
"""
_GENERATION_LINES = '# `polefuse site restore` sets this key.\ngeneration = "{}"\n'
_SETTINGS_LINES = "# The revisions after this one changed only nodes.\nsettings_revision = {}\n"
_MAP_LINES = "# By sector ID, the file in maps/ from `polefuse map set`.\nmap_hashes = [\n{}]\n"
_SECTORS_COMMENT = """
# Sectors. The poles of a sector share one uplink.
#   budget_mbit_s  uplink budget, including IP and UDP headers
#   shard          the ID of an earlier sector, whose next five keys apply; never change it
#   load_factor    traffic relative to an average sector; placement balances by it
#   phase_ms       capture time within each 100 ms period; never change it
#   hello_period   frames between a pole's keep-alive datagrams; never change it
#   replicas       node ID and worker of the three replicas, in priority order
#   bundle_hashes  the model in use and those that poles may still use; see `site set-bundle`
# Positions are WGS 84 degrees. heading_deg is the compass bearing of a pole's x axis, clockwise
# from true north. latency_ms is how much older a pole's views are than it reports.
# Saved results refer to the IDs, so never reuse one.
"""
_SHARD_KEYS = ("load_factor", "phase_ms", "hello_period", "replicas", "retiring", "bundle_hashes")
_DEFAULT_SECTOR = Sector(0, "")


class SiteHeader(msgspec.Struct):
    """The part of a site file that suffices to reach the running site."""

    nodes: Annotated[tuple[Node, ...], msgspec.Meta(min_length=1)]
    revision: int = 1
    destroyed_node_ids: tuple[int, ...] = ()
    lineage: tuple[str, ...] = ()
    generation: str = ""


def parse_site(text: str) -> Site:
    """Return the validated site that text describes."""
    site = decode_toml(text, Site)
    for sector in site.sectors:
        for key in ("joined_sectors", *_SHARD_KEYS * (sector.shard_id != sector.id)):
            if getattr(sector, key) != getattr(_DEFAULT_SECTOR, key):
                raise InputError(f"sector {sector.id}: remove {key}, which its shard determines")
    site = replace(site, sectors=merge_sectors(site.sectors))
    validate_site(site)
    return site


def parse_header(text: str) -> SiteHeader:
    """Return the header of a site file without parsing the sectors after it, which is slow."""
    end_offset = text.find("\n[[sectors]]", text.rfind("[[nodes]]") + 1)
    return decode_toml(text if end_offset < 0 else text[:end_offset], SiteHeader)


def format_site(site: Site) -> str:
    """Return site as commented TOML."""
    map_lines = "".join(f'  [{sector}, "{map_hash}"],\n' for sector, map_hash in site.map_hashes)
    revision = site.settings_revision
    header = _HEADER.format(
        site=site,
        id=quote_toml_string(site.id),
        name=quote_toml_string(site.name),
        lineage=_format_strings(site.lineage),
        settings_revision="" if revision is msgspec.UNSET else _SETTINGS_LINES.format(revision),
        generation=_GENERATION_LINES.format(site.generation) if site.generation else "",
        map_hashes=_MAP_LINES.format(map_lines) if map_lines else "",
        created_at=site.created_at.isoformat(),
        range_line=f"range_m = {site.range_m}" if site.range_m else "# range_m = 40",
        bundle=quote_toml_string(site.bundle),
        removed_node_ids=list(site.removed_node_ids),
        destroyed_node_ids=list(site.destroyed_node_ids),
        zone_links="".join(map(_format_zone_link, site.zone_links)),
        policy=quote_toml_string(site.policy),
    )
    sector_lines = (line for sector in site.radio_sectors for line in _format_sector(sector))
    return "".join([header, *map(_format_node, site.nodes), _SECTORS_COMMENT, *sector_lines])


def _format_zone_link(link: ZoneLink) -> str:
    return f"\n  {{ zones = {_format_strings(link.zones)}, round_trip_ms = {link.round_trip_ms} }},"


def _format_strings(texts: tuple[str, ...]) -> str:
    return f"[{', '.join(map(quote_toml_string, texts))}]"


def _format_node(node: Node) -> str:
    return (
        f"\n[[nodes]]\nid = {node.id}\nname = {quote_toml_string(node.name)}\n"
        f"host = {quote_toml_string(node.host)}\nport = {node.port}\nworkers = {node.workers}\n"
        + (f"zone = {quote_toml_string(node.zone)}\n" if node.zone else "")
        + ("drained = true\n" if node.drained else "")
    )


def _format_replicas(key: str, replicas: tuple[Replica, ...]) -> str:
    tables = (f"{{ node = {item.node}, worker = {item.worker} }}" for item in replicas)
    return f"{key} = [{', '.join(tables)}]\n" if replicas else ""


def _format_shard_keys(sector: Sector) -> Iterator[str]:
    yield (
        f"load_factor = {sector.load_factor}\n"
        f"phase_ms = {sector.phase_ms}\nhello_period = {sector.hello_period}\n"
    )
    yield _format_replicas("replicas", sector.replicas)
    yield _format_replicas("retiring", sector.retiring)
    if sector.bundle_hashes:
        yield f"bundle_hashes = {_format_strings(sector.bundle_hashes)}\n"


def _format_sector(sector: Sector) -> Iterator[str]:
    yield (
        f"\n[[sectors]]\nid = {sector.id}\nname = {quote_toml_string(sector.name)}\n"
        f"budget_mbit_s = {sector.budget_mbit_s}\n"
    )
    if sector.shard_id == sector.id:
        yield from _format_shard_keys(sector)
    else:
        yield f"shard = {sector.shard}\n"
    for key in ("removed_intersection_ids", "removed_pole_ids"):
        if ids := getattr(sector, key):
            yield f"{key} = {list(ids)}\n"
    for item in sector.intersections:
        yield (
            f"\n[[sectors.intersections]]\nid = {item.id}\nname = {quote_toml_string(item.name)}\n"
            f"latitude = {item.latitude}\nlongitude = {item.longitude}\n"
        )
        if item.range_m:
            yield f"range_m = {item.range_m}\n"
        if item.approaches_m:
            rings = msgspec.json.encode(item.approaches_m).decode()
            yield f"approaches_m = {rings}  # from the map; edits have no effect\n"
        yield "poles = [\n"
        for pole in item.poles:
            salt = f", key_salt = {quote_toml_string(pole.key_salt)}" if pole.key_salt else ""
            latency = f", latency_ms = {pole.latency_ms}" if pole.latency_ms else ""
            yield (
                f"  {{ id = {pole.id}, name = {quote_toml_string(pole.name)}, "
                f"latitude = {pole.latitude}, longitude = {pole.longitude}, "
                f"heading_deg = {pole.heading_deg}{latency}{salt} }},\n"
            )
        yield "]\n"
