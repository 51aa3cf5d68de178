"""Changes of a running site's nodes, sectors and poles, one safe step at a time."""

from collections.abc import Collection

from msgspec.structs import replace

from polefuse.admin.access_changes import seal_access
from polefuse.admin.approaches import derive_approaches
from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.cluster_view import ClusterView, check_move, list_pending_work
from polefuse.admin.connection import OvertakenError, SiteConnection
from polefuse.admin.directory_updates import prepare_key_files
from polefuse.admin.histories import HistoryOperator, list_interrupted_sectors
from polefuse.admin.map_transfers import MapTransfers
from polefuse.admin.progress import ignore_map_saves, wait_for_sectors
from polefuse.admin.pull import report_as_applied, save_directory
from polefuse.admin.rebase import rebase_target
from polefuse.config.access import exclude_intersections
from polefuse.config.configuration import Configuration, validate_change
from polefuse.config.migration import plan_next_step
from polefuse.config.pole_edits import assign_key_salts, record_removals
from polefuse.config.revisions import has_same_settings
from polefuse.config.site import Site, count_radio_sectors
from polefuse.errors import InputError


def change_site(
    connection: SiteConnection, target: Site, vacated_ids: Collection[int] = ()
) -> None:
    """Move the running site to target, and update the site file and the pole files.

    Earlier commands' moves are awaited only off the nodes in vacated_ids, and off removed ones.
    """
    current = connection.site
    target = assign_key_salts(current, record_removals(current, target))
    # An unfinished move is part of the running site, and not of the state to reach.
    sectors = tuple(replace(sector, retiring=()) for sector in target.sectors)
    target = replace(target, sectors=sectors, generation=current.generation)
    validate_change(current, target)
    # A restore may first need a dead node replaced.
    if target.nodes == current.nodes or not has_same_settings(target, current):
        connection.require_data_volume(connection.fetch_view())
    _validate_bundles(connection, target)
    if target.map_hashes != current.map_hashes:
        nodes = connection.fetch_statuses()
        MapTransfers(connection.directory, connection.client, target, nodes).upload_new_maps(
            current
        )

    def load_arrays(sector: int, map_hash: str) -> dict[int, bytes]:
        nodes = connection.fetch_statuses()
        transfers = MapTransfers(connection.directory, connection.client, target, nodes)
        return transfers.load_arrays(sector, map_hash)

    target = derive_approaches(current, target, load_arrays)
    _require_stopped(connection, {*target.destroyed_node_ids} - {*current.destroyed_node_ids})
    prepare_key_files(connection.directory, current, target, connection.access)
    _reset_inherited_credentials(connection, target)
    try:
        _apply_steps(connection, target, {*vacated_ids, *target.removed_node_ids})
    except ClusterError as error:
        if connection.site.revision == current.revision:
            raise
        raise ClusterError(
            f"revision {connection.site.revision} is decided and takes effect by itself, but the "
            f"command stopped after it: {error}"
        ) from None
    if connection.site.revision == current.revision:  # No round has verified it.
        _require_current_site(connection)
    with report_as_applied():
        save_directory(connection)


def _reset_inherited_credentials(connection: SiteConnection, target: Site) -> None:
    """Keep what target adds from inheriting the credentials of IDs that a restore has freed."""
    current, previous = connection.site, connection.access
    pole_ids = target.key_salts.keys() - current.key_salts.keys()
    intersection_ids = {item.id for item in target.iterate_intersections()}.difference(
        item.id for item in current.iterate_intersections()
    )
    access = connection.revocations.reissue_pole_keys(
        exclude_intersections(previous, intersection_ids),
        pole_ids & connection.enforced_access.revoked_poles,
    )
    if access == previous:
        return
    connection.commit_configuration(seal_access(connection, access), connection.fetch_view())
    for token in previous.tokens:
        if lost_ids := sorted(intersection_ids.intersection(token.intersections)):
            connection.report(
                f"Token {token.name!r} loses intersection IDs {lost_ids}, which a restore has "
                "freed; create a new token if it is to read the added intersections"
            )


def _require_current_site(connection: SiteConnection) -> None:
    """Raise ClusterError unless a round rules out a later site, also an interrupted one."""
    connection.require_quorum(connection.fetch_view())
    site = connection.site
    while connection.settle_interrupted_change(is_required=True):
        if connection.site != site:
            raise OvertakenError(connection.configuration)


def _require_stopped(connection: SiteConnection, node_ids: set[int]) -> None:
    """Raise ClusterError if one of the nodes runs a replica, whose votes would be forgotten."""
    nodes = [node for node in connection.site.nodes if node.id in node_ids]
    for node, status in ClusterView(connection.client.fetch_statuses(nodes)).statuses.items():
        if status.sectors:
            raise ClusterError(f"node {node.name} is running; remove it without --destroyed")


def _validate_bundles(connection: SiteConnection, target: Site) -> None:
    """Raise InputError if target newly needs a bundle that is invalid, or on no node."""
    current = {item for sector in connection.site.sectors for item in sector.bundle_hashes}
    in_use = {item for sector in connection.site.sectors for item in sector.bundle_hashes[:1]}
    for sector in target.sectors:
        hashes = {*sector.bundle_hashes} - current | {*sector.bundle_hashes[:1]} - in_use
        for bundle_hash in hashes:
            _validate_bundle(connection, bundle_hash)
        current.update(hashes)
        in_use.update(hashes)


def _validate_bundle(connection: SiteConnection, bundle_hash: str) -> None:
    # Imported here because the other changes do not need Numba.
    from polefuse.bundles.checks import validate_bundle
    from polefuse.codec.bundle_archive import unpack_bundle

    if not (archive := connection.client.find_bundle(connection.fetch_statuses(), bundle_hash)):
        raise InputError(
            f"no running node has bundle {bundle_hash}; use `polefuse site set-bundle`"
        )
    validate_bundle(unpack_bundle(archive))


def _apply_steps(connection: SiteConnection, target: Site, vacated_ids: set[int]) -> None:
    target_replicas = {sector.id: sector.replicas for sector in target.sectors}
    moving_ids = {
        sector.id
        for sector in connection.site.sectors
        if sector.replicas != target_replicas[sector.id]
        or any(replica.node in vacated_ids for replica in sector.retiring)
    }
    view, is_first_step = connection.fetch_view(), True
    connection.adopt_revisions(view, adopts_site=False)
    awaited: Site | None = None
    while True:
        base = connection.site
        awaited = ignore_map_saves(awaited, base)
        migrating_ids = {
            sector.id
            for sector in base.sectors
            if sector.retiring and any(list_pending_work(awaited, sector, view))
        }
        if step := plan_next_step(base, target, migrating_ids):
            try:
                _apply_step(connection, step, moving_ids)
                base = step
            except OvertakenError as error:
                if is_first_step:
                    raise
                connection.adopt_configuration(error.decided)
        elif awaited_ids := migrating_ids & moving_ids:
            wait_for_sectors(connection.refresh_state, awaited_ids, moving_ids, connection.report)
        else:
            break
        (site, view), is_first_step = connection.refresh_state(), False
        if site.revision > base.revision:
            target = rebase_target(base, target, site)


def _apply_step(connection: SiteConnection, step: Site, moving_ids: set[int]) -> None:
    current, directory, report = connection.site, connection.directory, connection.report
    previous = {sector.id: sector for sector in current.sectors}
    changed = [sector for sector in step.sectors if sector != previous.get(sector.id)]
    if (step.retention_days, step.range_m) != (current.retention_days, current.range_m):
        changed = list(step.sectors)  # Each sector decides it as a new epoch.
    # A node that step removes still votes on it.
    nodes = {node.id: node for node in current.nodes + step.nodes}
    view = ClusterView(connection.client.fetch_statuses(list(nodes.values())))
    for sector in changed:
        check_move(step, previous.get(sector.id), sector, view)
    added = [sector for sector in changed if sector.id not in previous]
    new_ids = [sector.id for sector in added]
    for node, status in view.statuses.items():
        if stored_ids := status.stored_histories.keys() & new_ids:
            raise ClusterError(
                f"node {node.name} has results of a sector {min(stored_ids)} that the site file "
                "lacks, so nothing was changed. Run `polefuse site restore`, which adds that "
                f"sector again, or move sector-{min(stored_ids)} out of each data directory"
            )
    # The command that added these may have run in another copy of the directory.
    unstarted_ids = [s.id for s in changed if s.retiring and view.can_start_sector(s.id)]
    try:
        directory.mark_new_sectors(new_ids + unstarted_ids, step.lineage[-1])
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}; nothing was changed") from None
    connection.commit_configuration(Configuration(step, connection.access), view)
    report(f"Revision {step.revision}: {count_radio_sectors(changed)} sector(s) change")
    reachable_ids = [item.id for item in changed if not view.list_down_members(step, item)]
    # The member that step replaces may have failed before its new sector started.
    added += [
        sector
        for sector in list_interrupted_sectors(directory, step)
        if view.has_confirmed_replica
        if sector.retiring and sector.id in reachable_ids and not view.get_members(sector.id)
    ]
    if added:
        new_ids = new_ids if view.has_confirmed_replica else []
        HistoryOperator(directory, step, added, new_ids=new_ids).bootstrap_sectors()
    deferred_count = count_radio_sectors(item for item in changed if item.id not in reachable_ids)
    deferred_count += wait_for_sectors(connection.refresh_state, reachable_ids, moving_ids, report)
    if deferred_count:
        report(
            f"{deferred_count} sector(s) cannot decide the change until a failed node has "
            "returned or been replaced. Bundles, poses, removals and a lower budget or "
            "retention period apply at once"
        )
