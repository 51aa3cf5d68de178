"""Derives the site of a restore from the site file and the epochs in the data directories.

The file may predate the data, and a change may have run while the backups were made.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping

from msgspec.structs import replace

from polefuse.config.configuration import SectorEpoch
from polefuse.config.placement import place_sectors
from polefuse.config.revisions import get_settings_revision, has_same_settings
from polefuse.config.site import (
    DEFAULT_RANGE_M,
    SECONDS_PER_DAY,
    Intersection,
    Replica,
    Sector,
    Site,
    merge_sectors,
)
from polefuse.config.site_validation import validate_site
from polefuse.constants import FRAMES_PER_SECOND, REPLICA_COUNT
from polefuse.errors import InputError


def select_newest_epochs(epochs: Iterable[SectorEpoch]) -> dict[int, SectorEpoch]:
    """Return the epoch with the highest revision by sector ID."""
    return {item.sector.id: item for item in sorted(epochs, key=lambda item: item.revision)}


def merge_epochs(
    site: Site, epochs: Collection[SectorEpoch], has_bundle: Callable[[str], bool] = lambda _: True
) -> Site:
    """Return site with the sectors, later settings and maps, IDs and retention period of epochs.

    A sector of site keeps its bundles unless has_bundle holds for each hash that its epoch adds.
    """
    if not epochs:
        return site
    newest, sectors = select_newest_epochs(epochs), []
    settings_revision = get_settings_revision(site)
    for sector in site.sectors:
        epoch = newest.pop(sector.id, None)
        if epoch and epoch.revision > settings_revision:
            hashes = epoch.sector.bundle_hashes
            has_bundles = all(map(has_bundle, {*hashes} - {*sector.bundle_hashes}))
            # The nodes that run are those of site.
            sector = replace(
                _extract_sector(site, epoch),
                replicas=sector.replicas,
                retiring=sector.retiring,
                bundle_hashes=hashes if has_bundles else sector.bundle_hashes,
            )
        sectors.append(sector)
    sectors += (_place_sector(site, _extract_sector(site, newest[key])) for key in sorted(newest))
    merged = replace(site, sectors=tuple(sectors), map_hashes=_merge_maps(site, epochs))
    merged = reserve_ids(merged, [*site.sectors, *(epoch.sector for epoch in epochs)])
    known_ids = {*(node.id for node in site.nodes), *site.removed_node_ids}
    unknown_ids = sorted({node for epoch in epochs for node in epoch.node_ids} - known_ids)
    merged = replace(
        merged,
        removed_node_ids=(*site.removed_node_ids, *unknown_ids),
        destroyed_node_ids=(*site.destroyed_node_ids, *unknown_ids),
    )
    latest = max(epochs, key=lambda epoch: epoch.revision)
    if latest.revision > settings_revision:
        merged = replace(merged, routing=latest.routing)
    # A deletion is final, so not even a later revision of site shortens the period.
    if latest.retention_frames > site.retention_frames:
        retention_days = latest.retention_frames / (SECONDS_PER_DAY * FRAMES_PER_SECOND)
        merged = replace(merged, retention_days=retention_days)
    try:
        validate_site(merged)
    except InputError as error:
        remedy = "Use a site directory of the same branch as the data"
        if newest:
            remedy = f"Move the directories of sectors {sorted(newest)} out of the data directories"
        raise InputError(
            f"the data directories contradict the site file ({error}); nothing was changed. "
            + remedy
        ) from None
    return merged


def has_later_settings(site: Site, epochs: Collection[SectorEpoch]) -> bool:
    """Return whether epochs are of a later revision, from which merge_epochs takes a setting."""
    revision = max((max(item.revision, item.map_revision) for item in epochs), default=0)
    return revision > get_settings_revision(site) and not has_same_settings(
        site, merge_epochs(site, epochs)
    )


def _merge_maps(site: Site, epochs: Collection[SectorEpoch]) -> tuple[tuple[int, str], ...]:
    """Return site.map_hashes with the maps of later revisions, and of the sectors that it lacks."""
    hashes: dict[int, str | None] = dict(site.map_hashes)
    known_ids = {sector.id for sector in site.sectors}
    for epoch in sorted(epochs, key=lambda item: item.map_revision):
        is_new = epoch.sector.id not in known_ids
        if epoch.map_revision > get_settings_revision(site) or (is_new and epoch.map_hash):
            hashes[epoch.sector.id] = epoch.map_hash
    return tuple(sorted((key, value) for key, value in hashes.items() if value))


def describe_merge(site: Site, merged: Site) -> Iterator[str]:
    """Yield one line for each difference between site and its result of merge_epochs."""
    if merged.retention_days != site.retention_days:
        yield (
            f"The data has retention_days = {merged.retention_days:g}, which replaces the site "
            f"file's {site.retention_days:g}"
        )
    if merged.routing != site.routing:
        yield f"The data has routing = {merged.routing!r}, which replaces {site.routing!r}"
    previous = {sector.id: sector for sector in site.sectors}
    remapped_ids = {key for key, _ in {*site.map_hashes} ^ {*merged.map_hashes}}
    for sector in merged.sectors:
        if sector.id not in previous:
            yield f"The data has sector {sector.name}, which is added to the site file"
        elif sector != previous[sector.id]:
            yield f"The data has later settings of sector {sector.name} than the site file"
        if sector.id in remapped_ids:
            yield f"The data has a later map of sector {sector.name} than the site file"
    if node_ids := sorted({*merged.removed_node_ids} - {*site.removed_node_ids}):
        yield (
            f"The data names nodes {node_ids}, which the site file lacks. They count as destroyed; "
            "`polefuse import-volume` can add their results afterwards"
        )


def _extract_sector(site: Site, epoch: SectorEpoch) -> Sector:
    """Invert fill_empty_sector and Site.resolve_ranges for the sector of epoch."""
    versions = (item for item in site.sectors if item.id == epoch.sector.id)
    known = {item.id: item for version in versions for item in version.intersections}

    def extract_intersection(item: Intersection) -> Intersection:
        range_m, old = item.range_m or DEFAULT_RANGE_M, known.get(item.id)
        if old and site.get_range_m(old) == range_m:
            return replace(item, range_m=old.range_m)
        is_default = range_m == (site.range_m or DEFAULT_RANGE_M)
        return replace(item, range_m=None if is_default else range_m)

    sector = epoch.sector
    items = (x for x in sector.intersections if x.id not in sector.removed_intersection_ids)
    return replace(sector, intersections=tuple(map(extract_intersection, items)), retiring=())


def _place_sector(site: Site, sector: Sector) -> Sector:
    """Return sector with other replicas in place of those on nodes that site lacks."""
    workers = {node.id: node.workers for node in site.trusted_nodes}
    replicas = tuple(item for item in sector.replicas if item.worker < workers.get(item.node, 0))
    if len(replicas) < REPLICA_COUNT:
        sectors = (replace(sector, replicas=replicas),)
        replicas = place_sectors(sectors, site.trusted_nodes, site.zone_links)[0].replicas
    return replace(sector, replicas=replicas)


def add_retiring_replicas(site: Site, members: Mapping[int, tuple[int, ...]]) -> Site:
    """Return site with each node in members that no longer hosts its sector in sector.retiring.

    members is by sector ID. An epoch can change only with the votes of its members, unless they are
    declared destroyed, as the removed ones are here.
    """
    sectors, destroyed_ids = [], dict.fromkeys(site.destroyed_node_ids)
    for sector in site.sectors:
        hosts = {replica.node for replica in sector.replicas + sector.retiring}
        absent_ids = [node for node in members[sector.id] if node not in {*hosts, *destroyed_ids}]
        destroyed_ids |= dict.fromkeys(node for node in absent_ids if node in site.removed_node_ids)
        recalled = (Replica(node, 0) for node in absent_ids if node not in destroyed_ids)
        sectors.append(replace(sector, retiring=(*sector.retiring, *recalled)))
    return replace(site, sectors=tuple(sectors), destroyed_node_ids=tuple(destroyed_ids))


def reserve_ids(site: Site, versions: Collection[Sector]) -> Site:
    """Return site with the IDs that only versions of its sectors have listed as removed."""
    intersection_ids = {key for item in site.sectors for key in item.used_intersection_ids}
    pole_ids = {key for item in site.sectors for key in item.used_pole_ids}
    known_ids = {sector.id for sector in site.radio_sectors}
    groups = defaultdict[int, list[Sector]](list)  # by the radio sector that reserves their IDs
    for item in (item for version in versions for item in version.radio_sectors):
        groups[item.id if item.id in known_ids else item.shard_id].append(item)
    sectors = []
    for sector in site.radio_sectors:
        copies = groups[sector.id]
        lost_ids = {key for item in copies for key in item.used_intersection_ids} - intersection_ids
        lost_pole_ids = {key for item in copies for key in item.used_pole_ids} - pole_ids
        intersection_ids |= lost_ids
        pole_ids |= lost_pole_ids
        sectors.append(
            replace(
                sector,
                removed_intersection_ids=(*sector.removed_intersection_ids, *sorted(lost_ids)),
                removed_pole_ids=(*sector.removed_pole_ids, *sorted(lost_pole_ids)),
            )
        )
    return replace(site, sectors=merge_sectors(sectors))
