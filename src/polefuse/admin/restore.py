"""`polefuse site restore`: starts a new generation from the data that the running nodes hold.

No round decides it, because the voters may have lost their votes. Each node instead refuses it if
another restore has come first. Nothing that the nodes or the site directory lack is merged later.
"""

import contextlib
import functools
import time
from collections.abc import Callable, Collection, Iterator
from http import HTTPStatus
from typing import Final

import msgspec
from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient, ClusterError
from polefuse.admin.cluster_view import ClusterView
from polefuse.admin.connection import SiteConnection
from polefuse.admin.histories import DEFAULT_TIMEOUT_S, HistoryOperator, validate_histories
from polefuse.admin.map_transfers import MapTransfers
from polefuse.admin.progress import wait_for_sectors
from polefuse.admin.pull import copy_abandoned_files, report_as_applied, save_directory
from polefuse.admin.restore_credentials import (
    NewCredentials,
    describe_credentials,
    find_change_time,
    install_tokens,
    replace_credentials,
)
from polefuse.admin.restored_site import (
    add_retiring_replicas,
    describe_merge,
    merge_epochs,
    reserve_ids,
    select_newest_epochs,
)
from polefuse.config.configuration import (
    Configuration,
    RestoreRequest,
    SectorEpoch,
    merge_configurations,
)
from polefuse.config.files import SECRET_MODE, read_file, replace_file
from polefuse.config.revisions import (
    has_ancestor,
    is_decided,
    seal_released_revision,
    seal_revision,
)
from polefuse.config.site import Node, Record, Site, describe_generation
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.errors import InputError
from polefuse.node_api.status import NodeStatus

_POLL_INTERVAL_S: Final = 0.25


class _PendingRestore(Record, frozen=True):
    """The content of restore.json, with which a command takes over from interrupted ones."""

    # Those that the commands found on the disks, and those that they started.
    generations: frozenset[str] = frozenset()
    credentials: tuple[NewCredentials, ...] = ()  # that only some nodes may have adopted


class SiteRestore:
    """Checks that the nodes can be restored, and changes nothing until restore_site.

    absent_names are the nodes with a replica that stay down. With allows_empty, a sector without
    a copy starts anew.
    """

    def __init__(
        self,
        directory: SiteDirectory,
        report: Callable[[str], None],
        allows_empty: bool = False,
        absent_names: Collection[str] = (),
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        self._directory, self._report = directory, report
        self._allows_empty, self._timeout_s = allows_empty, timeout_s
        self._pending = _PendingRestore()
        if directory.pending_restore_path.exists():
            decode = msgspec.json.Decoder(_PendingRestore).decode
            self._pending = read_file(directory.pending_restore_path, decode)
        self.connection = connection = SiteConnection(
            directory, report, replaces_abandoned=True, restore_client=self._create_client()
        )
        self._adopt_site_file()
        self._absent_ids = {connection.site.get_node(name).id for name in absent_names}
        self._statuses = self._wait_for_nodes(connection.site)
        self._generations = self._validate_volumes()
        epochs = connection.client.fetch_epochs(list(self._statuses))
        has_bundle = functools.cache(
            lambda key: bool(connection.client.find_bundle(self._statuses, key))
        )
        self._base, self._site = connection.site, merge_epochs(connection.site, epochs, has_bundle)
        sectors = self._site.sectors
        if len(sectors) > len(self._base.sectors):  # Their members are needed too.
            self._statuses = self._wait_for_nodes(self._site)
            self._generations = self._validate_volumes()
        for epoch in select_newest_epochs(epochs).values():
            self._validate_absent_nodes(epoch)
        empty_ids = validate_histories(sectors, self._statuses, allows_empty)
        for sector in (item for item in sectors if item.id in empty_ids):
            if absent_ids := self._absent_ids.intersection(sector.node_ids):
                raise ClusterError(
                    f"sector {sector.name} has no copy, and starts anew only with all members; "
                    f"start node {connection.site.get_node(min(absent_ids)).name}, if necessary "
                    "with an empty data directory. Nothing was changed"
                )

    def describe_recovered_settings(self) -> Iterator[str]:
        """Yield the lines that list what the restore takes from the data, not the site file."""
        return describe_merge(self._base, self._site)

    def describe_credentials(self) -> Iterator[str]:
        """Yield the lines that list what stays valid unless the credentials are replaced."""
        return describe_credentials(self.connection.site, self.connection.enforced_access)

    def restore_site(self, replaces_credentials: bool) -> None:
        """Start the generation, and return once all sectors serve. It can be repeated."""
        connection, site = self.connection, self._site
        statuses = connection.fetch_statuses()
        if connection.adopt_revisions(ClusterView(dict(statuses))) or connection.site != self._base:
            raise ClusterError("another command has changed the site meanwhile; repeat this one")
        access, credentials = connection.enforced_access, self._pending.credentials
        access = replace(access, changed_at=find_change_time(site, access))
        if replaces_credentials:
            keys = {node: item.credentials.public_key for node, item in self._statuses.items()}
            access, new_credentials = replace_credentials(self._directory, site, access, keys)
            credentials = (*credentials, new_credentials)
        restored = connection.configuration.start_generation(
            access, time.time_ns() // FRAME_PERIOD_NS, site
        )
        generations = self._generations | {restored.site.generation}
        with self._tolerate_read_only_directory(is_required=bool(credentials)):
            self._save_pending(_PendingRestore(generations, credentials))
        connection.client = self._create_client()
        connection.use_configuration(restored)
        self._send_generation(RestoreRequest(restored, self._generations))
        self._report(f"The nodes are in {describe_generation(restored.site.generation)}")
        with self._tolerate_read_only_directory(is_required=bool(credentials)):
            self._save_directory()
        transfers = MapTransfers(self._directory, connection.client, restored.site, self._statuses)
        transfers.upload_saved_maps()
        self._resume_sectors()
        with contextlib.suppress(OSError):
            self._directory.pending_restore_path.unlink(missing_ok=True)

    def list_absent_nodes(self) -> list[Node]:
        """Return the nodes of the site that take no part in the restore."""
        present_ids = {node.id for node in self._statuses}
        return [node for node in self.connection.site.trusted_nodes if node.id not in present_ids]

    def _create_client(self) -> ClusterClient:
        credentials = self._pending.credentials
        tokens = [item.tokens["admin"] for item in credentials]
        authorities_pem = "".join(item.authority for item in credentials)
        return ClusterClient(self._directory, "admin", tokens, authorities_pem)

    def _adopt_site_file(self) -> None:
        """Continue with the directory's site file if it is later than that of the nodes."""
        connection, running = self.connection, self.connection.site
        site = seal_released_revision(connection.local_site, running, running)
        is_other_branch = bool(set(site.lineage[-1:]) - set(running.lineage))
        if is_other_branch and site.revision == running.revision and not is_decided(site):
            return  # The operator has discarded the file by setting its revision.
        local = Configuration(site, connection.access)
        connection.use_configuration(merge_configurations(connection.configuration, local))

    def _wait_for_nodes(self, site: Site) -> dict[Node, NodeStatus]:
        """Return the statuses, once every node answers that has a replica and is not absent."""
        deadline_s = time.monotonic() + self._timeout_s
        for sector in site.sectors:
            if len(self._absent_ids.intersection(sector.node_ids)) > 1:
                raise InputError(
                    f"--without names two members of sector {sector.name}; start at least one of "
                    "them, if necessary with an empty data directory"
                )
        hosts = {item.node for sector in site.sectors for item in sector.replicas + sector.retiring}
        while True:
            view = ClusterView(self.connection.client.fetch_statuses(site.trusted_nodes))
            if running_ids := self._absent_ids & view.reachable_ids:
                name = site.get_node(min(running_ids)).name
                raise InputError(f"node {name} is running; stop it, or omit --without {name}")
            down_nodes = [node for node in view.failures if node.id in hosts - self._absent_ids]
            if not down_nodes:
                break
            if time.monotonic() > deadline_s:
                name, failure = down_nodes[0].name, view.failures[down_nodes[0]]
                raise ClusterError(
                    f"node {name} is unreachable: {failure.message}; nothing was changed. Start "
                    f"it, if necessary with an empty data directory, or pass --without {name}"
                )
            time.sleep(_POLL_INTERVAL_S)
        self.connection.adopt_revisions(view)
        for node in view.statuses:  # Each may have revocations that the others have not fetched.
            self.connection.client.fetch_configuration(node)
        return view.statuses

    def _validate_absent_nodes(self, epoch: SectorEpoch) -> None:
        """Raise ClusterError if the sector of epoch cannot resume without the absent nodes.

        Replacing a member of epoch takes the votes of all other old and new members.
        """
        site, member_ids = self._site, set(epoch.sector.node_ids)
        sector = next(item for item in site.sectors if item.id == epoch.sector.id)
        removed_ids = member_ids & {*site.removed_node_ids, *site.destroyed_node_ids}
        absent_ids = self._absent_ids & (member_ids.union(sector.node_ids) - removed_ids)
        if (absent_ids and removed_ids) or len(absent_ids & member_ids) > 1:
            name = site.get_node(min(absent_ids)).name
            raise ClusterError(
                f"the copies of sector {sector.name} predate a change of its members, which cannot "
                f"be completed without node {name}; nothing was changed. Start that node, if "
                "necessary with an empty data directory. If its address is gone, run `polefuse "
                f"site add-node` and `polefuse site replace-node {name} NEW --destroyed`, and then "
                "restore without --without"
            )

    def _validate_volumes(self) -> frozenset[str]:
        """Return the generations to replace. Raise ClusterError if the volumes do not fit."""
        site = self.connection.site
        volumes = {node.name: item.configuration.volume for node, item in self._statuses.items()}
        found = {name: volume.generations for name, volume in volumes.items()}
        for node, status in self._statuses.items():
            # A replica that started with an empty directory has the generation of its node.
            if any(sector.replication.history_id for sector in status.sectors):
                found[node.name] |= {status.configuration.generation}
        generations = frozenset[str]().union(*found.values())
        if generations and generations <= self._pending.generations:
            generations = self._pending.generations
        elif len(generations) > 1:
            details = "; ".join(
                f"{name} has {' and '.join(map(describe_generation, sorted(items)))}"
                for name, items in found.items()
                if items
            )
            raise ClusterError(
                f"the data directories are of several generations ({details}), so nothing was "
                "changed. Keep those of one generation, and start the other nodes with empty "
                "directories; `polefuse import-volume` can add their results afterwards"
            )
        for name, volume in volumes.items():
            revision = volume.site_revision
            # No checksum protects the first revision.
            if (
                volume.generations
                and revision > 1
                and not has_ancestor(site, revision, volume.site_checksum)
            ):
                raise ClusterError(
                    f"the data directory of node {name} has site revision {revision}, which the "
                    f"site at revision {site.revision} has abandoned, so its IDs may name other "
                    "intersections now. Nothing was changed. Start that node with a backup of the "
                    "present branch or with an empty directory, and use `polefuse import-volume`"
                )
        return generations

    def _send_generation(self, request: RestoreRequest) -> None:
        """Send request in the order of the node IDs, so that one of two commands fails at once."""
        client, generation = self.connection.client, request.configuration.site.generation
        nodes = sorted(self._statuses, key=lambda node: node.id)
        deadline_s, targets = time.monotonic() + self._timeout_s, nodes
        while True:
            for node in targets:
                failure = client.send_restore(node, request)
                if failure and failure.status == HTTPStatus.CONFLICT:
                    raise ClusterError(f"node {node.name} refused the restore: {failure.message}")
            time.sleep(_POLL_INTERVAL_S)
            view = ClusterView(client.fetch_statuses(nodes))
            targets = [
                node
                for node, status in view.statuses.items()
                if status.configuration.generation != generation
                or status.configuration.is_volume_refused
            ]
            if not (pending := [*targets, *view.failures]):
                return
            if time.monotonic() > deadline_s:
                raise ClusterError(
                    f"node {pending[0].name} has not saved the new generation; check its disk and "
                    "its log, and repeat the command"
                )

    def _save_directory(self) -> None:
        connection = self.connection
        copy_abandoned_files(connection)
        for credentials in self._pending.credentials:
            install_tokens(self._directory, connection.access, credentials)
        with report_as_applied():
            save_directory(connection)
        connection.initial_header = self._directory.load_header()
        self._save_pending(replace(self._pending, credentials=()))

    def _save_pending(self, pending: _PendingRestore) -> None:
        self._pending, content = pending, msgspec.json.encode(pending)
        replace_file(self._directory.pending_restore_path, content, SECRET_MODE)

    @contextlib.contextmanager
    def _tolerate_read_only_directory(self, is_required: bool) -> Iterator[None]:
        """Only new credentials need the directory. Its failure must not stop another restore."""
        try:
            yield
        except (InputError, OSError) as error:
            if is_required:
                raise InputError(f"{error}; correct that, and repeat the command") from None
            self._report(f"Warning: {error}. Correct that, and run `polefuse site pull`")

    def _resume_sectors(self) -> None:
        connection = self.connection
        while True:  # The copy of a recalled member may name further members.
            site = connection.site
            operator = HistoryOperator(
                self._directory, site, site.sectors, self._timeout_s, absent_ids=self._absent_ids
            )
            target = add_retiring_replicas(site, operator.fetch_members())
            epochs = connection.client.fetch_epochs(list(self._statuses))
            if (target := reserve_ids(target, [item.sector for item in epochs])) == site:
                break
            successor = Configuration(seal_revision(target, site), connection.access)
            connection.commit_configuration(successor, connection.fetch_view())
            with self._tolerate_read_only_directory(is_required=False), report_as_applied():
                save_directory(connection)
        operator.restore_sectors(self._allows_empty)
        # A sector resumes in the epoch of its copies, which may still have removed poles.
        sector_ids = [sector.id for sector in site.sectors if not sector.retiring]
        wait_for_sectors(connection.refresh_state, sector_ids, (), self._report)
        if any(sector.retiring for sector in connection.site.sectors):
            self._report("Some replicas are still moving; `polefuse site apply` waits for them")
