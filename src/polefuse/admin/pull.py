"""Writes the running site's configuration to the site directory."""

import contextlib
import shutil
from collections.abc import Iterator

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.cluster_view import ClusterView
from polefuse.admin.connection import SiteConnection
from polefuse.admin.directory_checks import (
    copy_edited_site_file,
    is_unknown_revision,
    require_no_later_revision,
)
from polefuse.admin.directory_updates import save_bundle_archive, save_configuration
from polefuse.admin.histories import (
    HistoryOperator,
    list_interrupted_sectors,
    remove_initial_markers,
)
from polefuse.admin.map_transfers import MapTransfers, list_absent_maps
from polefuse.bundles.archives import read_bundle_archive
from polefuse.config.revisions import has_abandoned
from polefuse.errors import InputError


@contextlib.contextmanager
def report_as_applied() -> Iterator[None]:
    """Let an InputError say that only the site directory lacks a change."""
    try:
        yield
    except InputError as error:
        raise InputError(
            f"the running site has the change, but this directory does not: {error}. Correct that, "
            "and run `polefuse site pull`"
        ) from None


def save_directory(connection: SiteConnection) -> None:
    """Write the configuration with its bundles and maps, since backups may predate them."""
    directory = connection.directory
    with connection.lock_directory():
        sectors = connection.site.sectors
        for bundle_hash in {item for sector in sectors for item in sector.bundle_hashes}:
            if read_bundle_archive(directory.path, bundle_hash):
                continue
            if archive := connection.client.find_bundle(connection.fetch_statuses(), bundle_hash):
                save_bundle_archive(directory, bundle_hash, archive)
            else:
                connection.report(
                    f"Neither this directory nor a running node has bundle {bundle_hash}"
                )
        if list_absent_maps(directory, site := connection.site):
            nodes = connection.fetch_statuses()
            for problem in MapTransfers(directory, connection.client, site, nodes).download_maps():
                connection.report(problem)
        save_configuration(directory, connection.site, connection.access)


def copy_abandoned_files(connection: SiteConnection) -> bool:
    """Keep a copy of each file that a restore has abandoned, and return whether there was one."""
    directory, header, revisions = connection.directory, connection.initial_header, {}
    if has_abandoned(connection.site, header.revision, header.lineage):
        revisions[directory.site_path] = header.revision
    if (access := connection.load_local_access()) and connection.is_abandoned(access):
        revisions[directory.access_path] = access.revision
    for path, revision in revisions.items():
        copy_path = shutil.copy(path, path.with_stem(f"{path.stem}-abandoned-{revision}"))
        connection.report(
            f"A restore has abandoned the changes in {path}. It is kept as {copy_path}; repeat "
            "those that you still need, above all its revocations"
        )
    return bool(revisions)


def pull_configuration(connection: SiteConnection) -> None:
    """Write the configuration in use, also over a site file whose sectors are invalid."""
    directory, view = connection.directory, connection.fetch_view()
    if copy_abandoned_files(connection):
        save_directory(connection)
        connection.initial_header = directory.load_header()
    is_empty = connection.lacks_data_volume(view)
    is_unmounted = is_empty and not connection.list_blocking_voters(view)
    # A vote below the mount points would replace the one that the nodes need after the mount.
    if not is_empty:
        if is_unknown_revision(connection.site, connection.initial_header):
            connection.access = connection.running_access  # A refused pull sends no local file.
            connection.settle_interrupted_change()
            require_no_later_revision(connection)
            connection.adopt_local_access(connection.load_local_access())
        connection.settle_interrupted_change()
    elif is_unmounted:
        connection.report("The nodes' data directories are empty, so they may lack later changes")
    require_no_later_revision(connection)
    view = connection.fetch_view()
    copy_edited_site_file(connection)
    save_directory(connection)
    remove_initial_markers(directory, view.statuses.values())
    if sectors := list_interrupted_sectors(directory, connection.site):
        try:
            HistoryOperator(directory, connection.site, sectors).bootstrap_sectors()
        except ClusterError as error:
            connection.report(
                f"A new sector has not started ({error}); run `polefuse site bootstrap`"
            )
    if not is_empty:
        _require_adoption(connection, view)
    elif not is_unmounted:
        raise ClusterError(
            f"saved revision {connection.site.revision}, but too few voters answered to confirm it"
        )


def _require_adoption(connection: SiteConnection, view: ClusterView) -> None:
    """Raise ClusterError unless a quorum is known to use the configuration that was saved."""
    saved = connection.configuration
    holders = [
        node
        for node, status in view.statuses.items()
        if status.site_revision >= saved.site.revision
        and status.access_revision >= saved.access.revision
    ]
    try:
        connection.create_proposer(view).wait_for_adoption(saved, holders)
    except ClusterError as error:
        raise ClusterError(f"saved revision {saved.site.revision}; {error}") from None
