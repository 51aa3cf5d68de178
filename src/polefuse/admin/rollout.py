"""Rollout of a model bundle to the sectors of a running site."""

from collections import Counter
from collections.abc import Container, Sequence
from pathlib import Path

from polefuse.admin.cluster_client import ClusterClient, ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.admin.directory_updates import save_bundle_archive
from polefuse.admin.disk_forecast import count_retained_frames
from polefuse.admin.site_changes import change_site
from polefuse.config.site import Sector
from polefuse.config.site_directory import get_bundle_path
from polefuse.config.site_edits import set_bundle
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.sector.status import SectorStatus


def upload_bundle(connection: SiteConnection, archive: bytes) -> str:
    """Save archive on the running nodes and in the site directory, and return its hash."""
    client = ClusterClient(connection.directory, "admin")
    bundle_hash = client.push_bundle(list(connection.fetch_statuses()), archive)
    save_bundle_archive(connection.directory, bundle_hash, archive)
    return bundle_hash


def roll_out_bundle(
    connection: SiteConnection, archive: bytes, sectors: Sequence[Sector], force: bool
) -> Path:
    """Make archive the model of sectors, and return the file that their poles need.

    A sector also accepts the model that it used before. Without force, the command fails if a pole
    may still use the one before that.
    """
    bundle_hash = upload_bundle(connection, archive)
    states = connection.fetch_primary_states()
    for sector in sectors:
        if force or len(sector.bundle_hashes) < 2 or bundle_hash in sector.bundle_hashes:
            continue
        if (state := states.get(sector.id)) is None:
            raise ClusterError(
                f"the primary of sector {sector.name} did not answer, so its poles may still lack "
                f"bundle {sector.bundle_hashes[0]}; repeat the command, or pass --force"
            )
        if poles := _list_lagging_poles(state, connection.access.key_generations):
            raise ClusterError(
                f"poles {poles[:10]} of sector {sector.name} are silent or still lack bundle "
                f"{sector.bundle_hashes[0]}; install it, or pass --force to lock them out"
            )
    site_hash = (
        "" if all(item.bundle_hashes for item in sectors) else _preserve_site_bundle(connection)
    )
    change_site(connection, set_bundle(connection.site, sectors, bundle_hash, site_hash))
    return get_bundle_path(connection.directory.path, bundle_hash)


def _list_lagging_poles(state: SectorStatus, rekeyed_ids: Container[int] = ()) -> list[int]:
    """Return the poles that may use the sector's previous bundle, given its primary's state.

    An unheard pole counts, unless the primary has run throughout the retained history. One in
    rekeyed_ids always counts, since the primary forgets a pole's bundle with its key.
    """
    unseen_count = count_retained_frames(state.replica) - state.decided_frame_count
    # The stream of a new sector can omit its first frames. A restart omits more than a second.
    unheard_poles = [
        pole
        for pole in state.unheard_poles
        if unseen_count > FRAMES_PER_SECOND or pole in rekeyed_ids
    ]
    return sorted({*state.lagging_bundle_poles, *unheard_poles})


def _preserve_site_bundle(connection: SiteConnection) -> str:
    """Save the bundle that the site file names, which an upgrade may replace. Return its hash."""
    hashes = {node: status.model_hash for node, status in connection.fetch_statuses().items()}
    counts = Counter(hashes.values())
    node = max(hashes, key=lambda node: counts[hashes[node]])
    client = ClusterClient(connection.directory, "admin")
    return upload_bundle(connection, client.fetch_bundle(node, hashes[node]))
