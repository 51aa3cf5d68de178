"""What a command must know about nodes whose data directories are empty or are copies."""

import contextlib
from collections.abc import Callable, Collection
from typing import Final

from msgspec.structs import replace

from polefuse.admin.cluster_view import ClusterView
from polefuse.admin.histories import list_interrupted_sectors
from polefuse.config.access import compute_key_id
from polefuse.config.configuration import Configuration, SectorEpoch
from polefuse.config.pole_edits import fill_empty_sector
from polefuse.config.revisions import seal_restored_revision, seal_revision
from polefuse.config.site import Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.node_api.status import NodeStatus

# Above the revisions of any site that has never been restored, whatever the clock reads.
_FIRST_RESTORE_REVISION: Final = 1_000_000
# Applies if the clock is behind that of an earlier restore.
_FALLBACK_REVISION_STEP: Final = 10_000


def choose_restore_revision(base: Configuration, frame: int) -> int:
    """Return the revision for a restore of base at frame.

    Frames pass faster than changes are decided, so it also exceeds the revisions that followed an
    earlier restore of which base has no record.
    """
    revision = _FIRST_RESTORE_REVISION + max(frame - base.site.first_frame, 0)
    highest_revision = max(base.site.revision, base.access.revision)
    if revision > highest_revision + 1:
        return revision
    return highest_revision + _FALLBACK_REVISION_STEP


def list_copy_ids(view: ClusterView) -> set[int]:
    """Return the IDs of the nodes that run on a copy which awaits `polefuse site restore`."""
    return {
        node.id
        for node, status in view.statuses.items()
        if has_history(status) and not any(item.replication.is_confirmed for item in status.sectors)
    }


def awaits_restore(view: ClusterView) -> bool:
    """Return whether a node in view runs on a copy, and none on its original data directory."""
    return bool(list_copy_ids(view)) and not view.has_confirmed_replica


def has_history(status: NodeStatus) -> bool:
    """Return whether the data directory of the node with status holds a sector's history."""
    return bool(status.stored_histories) or any(
        item.replication.history_id for item in status.sectors
    )


def supersede_epochs(site: Site, epochs: Collection[SectorEpoch]) -> Site:
    """Return a revision of site that gives up the changes that only epochs have, or else site.

    It is above all epochs, since a sector ignores other revisions, and it reserves their IDs.
    """
    intersection_ids = {key for item in site.sectors for key in item.used_intersection_ids}
    pole_ids = {key for item in site.sectors for key in item.used_pole_ids}
    sectors = []
    for sector in site.sectors:
        copies = [epoch.sector for epoch in epochs if epoch.sector.id == sector.id]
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
    expected_epochs = {
        SectorEpoch(site.revision, fill_empty_sector(item), site.retention_frames, site.routing)
        for item in site.sectors
    }
    if tuple(sectors) == site.sectors and all(
        epoch.revision < site.revision or epoch in expected_epochs for epoch in epochs
    ):
        return site
    site = seal_revision(replace(site, sectors=tuple(sectors)), site)
    revision = max(epoch.revision for epoch in epochs) + 1
    return seal_restored_revision(site, revision) if site.revision < revision else site


def describe_missing_input(
    directory: SiteDirectory,
    base: Configuration,
    has_bundle: Callable[[str], bool],
    successor: Configuration,
) -> str | None:
    """Return a missing file that successor needs, and that its command has created."""
    access, site = successor.access, successor.site
    if key_ids := set(access.root_key_ids[:1]) - set(base.access.root_key_ids):
        with contextlib.suppress(InputError):
            key_ids -= set(map(compute_key_id, directory.load_root_keys()))
        if key_ids:
            return f"root key {min(key_ids)}"
    for authority in set(access.authorities) - set(base.access.authorities):
        try:
            directory.load_authority(replace(access, authorities=(authority,)))
        except InputError:
            return "private key of a certificate authority"
    sectors = (*base.site.sectors, *list_interrupted_sectors(directory, site))
    if sector_ids := {item.id for item in site.sectors} - {item.id for item in sectors}:
        return f"history of sector {min(sector_ids)}"
    hashes = {item for sector in site.sectors for item in sector.bundle_hashes}
    for bundle_hash in hashes.difference(*(item.bundle_hashes for item in base.site.sectors)):
        if not has_bundle(bundle_hash):
            return f"bundle {bundle_hash}"
    return None
