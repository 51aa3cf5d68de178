"""A command's connection to a running site: its configuration, and the rounds that change it."""

import contextlib
import functools
import time
from collections import Counter
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient, ClusterError
from polefuse.admin.cluster_view import ClusterView
from polefuse.admin.histories import is_bootstrapped
from polefuse.admin.proposer import ConfigurationProposer
from polefuse.admin.restored_site import has_later_settings
from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import (
    choose_revision,
    descends_from,
    has_abandoned,
    has_same_settings,
    is_decided,
    seal_released_revision,
)
from polefuse.config.revocations import Revocations
from polefuse.config.site import Node, Site, describe_generation
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.votes import compute_vote_weights, is_quorum
from polefuse.errors import InputError
from polefuse.node_api.status import NodeStatus
from polefuse.sector.status import SectorStatus

_CATCH_UP_TIMEOUT_S = 10.0
_CATCH_UP_POLL_INTERVAL_S = 0.1
ABANDONED_REMEDY = (
    "which a restore has abandoned; run `polefuse site pull`, which keeps a copy of the file, and "
    "repeat the changes that the copy holds"
)


class OvertakenError(ClusterError):
    """The nodes have decided another configuration than the proposed one."""

    def __init__(self, decided: Configuration) -> None:
        super().__init__(
            "another administrator's change, or that of an interrupted command, came first; "
            "this one was not applied, so run `polefuse site pull` and repeat it"
        )
        self.decided = decided


class SiteConnection:
    """Holds the newest configuration of the nodes that directory lists. report prints progress.

    With replaces_abandoned, the command writes over an access.json that a restore has abandoned.
    restore_client is that of a restore, which alone may use nodes of an older generation.

    Attributes:
        initial_header: Of the site file, before any concurrent command could overtake the nodes.
        running_access: The nodes' access list. access is the directory's if that follows it.
    """

    def __init__(
        self,
        directory: SiteDirectory,
        report: Callable[[str], None],
        *,
        replaces_abandoned: bool = False,
        restore_client: ClusterClient | None = None,
    ) -> None:
        self.directory, self.report = directory, report
        self.client = restore_client or ClusterClient(directory, "admin")
        self._replaces_abandoned = replaces_abandoned
        self.initial_header = header = directory.load_header()
        local_access = self.load_local_access()
        view = ClusterView(self.client.fetch_statuses(header.nodes, header.revision))
        if not view.statuses:
            raise ClusterError(f"no node answered: {next(iter(view.failures.values())).message}")
        running = self._fetch_newest_configuration(view)
        self.use_configuration(running)
        self.running_access = running.access
        self.down_ids = {node.id for node in view.failures}
        is_later = (
            header.generation != self.site.generation and header.revision > self.site.revision
        )
        if is_later and not restore_client:
            raise InputError(
                f"{directory.site_path} is of {describe_generation(header.generation)}, but the "
                f"nodes that answered are of {describe_generation(self.site.generation)}, which a "
                "restore has replaced. If they hold backups, run `polefuse site restore`. "
                "Otherwise stop them, and start the restored nodes"
            )
        self.adopt_local_access(local_access)

    @property
    def configuration(self) -> Configuration:
        return Configuration(self.site, self.access)

    @property
    def revocations(self) -> Revocations:
        return self.client.get_revocations(self.site.generation)

    @property
    def enforced_access(self) -> AccessList:
        """The credentials that the nodes accept."""
        return self.revocations.restrict_access(self.access)

    @functools.cached_property
    def local_site(self) -> Site:
        """The site file before any change."""
        return self.directory.load_site()

    def use_configuration(self, configuration: Configuration) -> None:
        """Continue with configuration, whatever its revisions."""
        self.site: Site = configuration.site
        self.access: AccessList = configuration.access
        self.client.destroyed_ids = self.site.destroyed_node_ids

    def adopt_configuration(self, configuration: Configuration) -> None:
        """Continue with the newer parts of configuration."""
        site = choose_revision(self.site, configuration.site)
        self.use_configuration(
            Configuration(site, choose_revision(self.access, configuration.access))
        )

    def load_local_access(self) -> AccessList | None:
        """Return the content of access.json, if it exists."""
        return self.directory.load_access() if self.directory.access_path.exists() else None

    def is_abandoned(self, local: AccessList) -> bool:
        """Return whether a restore has abandoned the branch of local."""
        return is_decided(local) and has_abandoned(self.access, local.revision, local.lineage)

    def adopt_local_access(self, local: AccessList | None) -> None:
        """Keep a key revoked even if all nodes were started from earlier copies of their disks.

        Raise InputError if rewriting access.json could erase the only record of a revocation.
        """
        if local is None:
            return
        local, path = (
            seal_released_revision(local, self.access, self.site),
            self.directory.access_path,
        )
        if self.is_abandoned(local):
            if self._replaces_abandoned:
                return
            raise InputError(f"{path} has revision {local.revision}, {ABANDONED_REMEDY}")
        older, newer = sorted((local, self.access), key=lambda access: access.revision)
        if is_decided(local) and (
            descends_from(newer, older)
            or older.revision == 1
            or has_abandoned(newer, older.revision, older.lineage)
        ):
            self.access = newer
        elif is_decided(local) or newer is local:
            raise InputError(
                f"{path} has revision {local.revision}, which is damaged or of another branch than "
                f"the nodes' revision {self.access.revision}; move it elsewhere, run `polefuse "
                "site pull`, and repeat the revocations that it holds"
            )

    @contextlib.contextmanager
    def lock_directory(self) -> Iterator[None]:
        """Exclude other commands, and adopt the later revisions that they have already saved."""
        with self.directory.lock_files():
            with contextlib.suppress(InputError):
                if self.directory.load_header().revision > self.site.revision:
                    self.site = choose_revision(self.site, self.directory.load_site())
            if self.initial_header.generation != self.site.generation:
                self.directory.clear_revocations()
            self.directory.add_revocations(self.revocations)
            self.adopt_local_access(self.load_local_access())
            yield

    def fetch_view(self) -> ClusterView:
        """Return each node's status, or why it did not answer."""
        return ClusterView(self.client.fetch_statuses(self.site.nodes))

    def fetch_statuses(self) -> dict[Node, NodeStatus]:
        """Return the status of each node that answers."""
        return self.fetch_view().statuses

    def fetch_current_statuses(self) -> dict[Node, NodeStatus]:
        """Return the status of each node that has the access list, or adopts it within a timeout.

        A change waits only for a quorum, so the next command can find another node behind.
        """
        deadline_s = time.monotonic() + _CATCH_UP_TIMEOUT_S
        while True:
            statuses = self.fetch_statuses()
            current = {
                node: status
                for node, status in statuses.items()
                if status.access_revision >= self.access.revision
            }
            if len(current) == len(statuses) or time.monotonic() >= deadline_s:
                return current
            time.sleep(_CATCH_UP_POLL_INTERVAL_S)

    def fetch_primary_states(self) -> dict[int, SectorStatus]:
        """Return by sector ID the status of its primary, which alone judges the poles."""
        statuses = self.fetch_current_statuses().values()
        sectors = (sector for node in statuses for sector in node.sectors)
        return {
            item.id: item.state
            for item in sectors
            if item.state.is_owner and item.replication.is_ready
        }

    def refresh_state(self) -> tuple[Site, ClusterView]:
        """Follow the commands that others run during a move, which can take hours."""
        view = self.fetch_view()
        with contextlib.suppress(ClusterError):
            if self.adopt_revisions(view):
                view = self.fetch_view()
        return self.site, view

    def adopt_revisions(self, view: ClusterView, *, adopts_site: bool = True) -> bool:
        """Adopt the later revisions of the nodes in view, and return whether there were any."""
        if has_newer := any(
            status.access_revision > self.access.revision
            or (adopts_site and status.site_revision > self.site.revision)
            for status in view.statuses.values()
            if status.configuration_checksum
        ):
            newest = self._fetch_newest_configuration(view)
            self.adopt_configuration(newest if adopts_site else replace(newest, site=self.site))
        return has_newer

    def lacks_data_volume(self, view: ClusterView) -> bool:
        """Return whether the site has been started, but no node in view has any history."""
        is_empty = bool(view.statuses) and not view.has_history
        return is_empty and is_bootstrapped(self.directory, self.site)

    def list_blocking_voters(self, view: ClusterView) -> list[Node]:
        """Return the voters that are down in view, unless the others are a quorum."""
        weights = compute_vote_weights(self.site)
        down_nodes = [node for node in weights if node.id not in view.reachable_ids]
        return [] if is_quorum(weights, weights.keys() - down_nodes) else down_nodes

    def require_quorum(self, view: ClusterView) -> None:
        """Raise ClusterError unless a quorum of the voters is in view."""
        if down_nodes := self.list_blocking_voters(view):
            reasons = ", ".join(f"node {node.name} is down" for node in down_nodes[:3])
            raise ClusterError(f"too few voters answered: {reasons}; nothing was changed")

    def require_data_volume(self, view: ClusterView) -> None:
        """Raise ClusterError if mounting the nodes' volumes could hide every copy of a change."""
        if self.lacks_data_volume(view):
            self.require_quorum(view)
            raise ClusterError(
                "the data directories of all nodes that answered are empty, so nothing was "
                "changed; mount the data volumes and restart the nodes or, if the data is lost "
                "for good, run `polefuse site restore --without-data`"
            )

    def create_proposer(self, view: ClusterView) -> ConfigurationProposer:
        """Return the proposer of a successor of the configuration."""
        return ConfigurationProposer(
            self.client, self.configuration, view.reachable_ids, view.awaits_restore
        )

    def settle_interrupted_change(self, *, is_required: bool = False) -> bool:
        """Finish a change that the nodes may have decided, and rule out one that they have not.

        Return whether a change took effect. A failed round raises ClusterError if is_required, and
        is otherwise only reported.
        """
        base, view = self.configuration, self.fetch_view()
        proposer = self.create_proposer(view)
        try:
            decided = proposer.decide_successor(base)
        except ClusterError as error:
            if is_required:
                raise
            self.report(
                f"The change of an interrupted command may still take effect later ({error})"
            )
            return False
        if decided != base:
            failures = self.client.push_configuration(
                list(view.statuses), decided, proposer.can_skip_slow_nodes
            )
            proposer.wait_for_adoption(decided, view.statuses.keys() - failures.keys())
            self.use_configuration(decided)
            self.report("The change of an interrupted or concurrent command has taken effect")
        return decided != base

    def commit_configuration(
        self,
        proposed: Configuration,
        view: ClusterView,
        report_decision: Callable[[], None] = lambda: None,
    ) -> None:
        """Decide proposed, and wait until a quorum uses it. Raise OvertakenError if it loses."""
        if view.awaits_restore and not has_same_settings(proposed.site, self.site):
            self._require_current_settings(view)
        proposer = self.create_proposer(view)
        decided = proposer.decide_successor(proposed)
        failures = self.client.push_configuration(
            list(view.statuses), decided, proposer.can_skip_slow_nodes
        )
        if not proposer.was_applied(proposed, decided):
            raise OvertakenError(decided)
        report_decision()
        if len(failures) == len(view.statuses):
            raise ClusterError(
                f"no node saved the decided change ({next(iter(failures.values())).message}); "
                "it takes effect with the next command, so repeat this one"
            )
        holders = proposer.wait_for_adoption(decided, view.statuses.keys() - failures.keys())
        for node, failure in (view.failures | failures).items():
            if node in self.site.nodes and node not in holders:
                self.report(f"Node {node.name} will fetch the change later ({failure.message})")
        self.use_configuration(proposed)

    def _require_current_settings(self, view: ClusterView) -> None:
        """Raise ClusterError if a change of the settings would hide later ones from a restore."""
        if has_later_settings(self.site, self.client.fetch_epochs(list(view.statuses))):
            raise ClusterError(
                "the data directories have later settings than site revision "
                f"{self.site.revision}, so nothing was changed; run `polefuse site restore` first"
            )

    def _fetch_newest_configuration(self, view: ClusterView) -> Configuration:
        checksums = {node: status.configuration_checksum for node, status in view.statuses.items()}
        counts = Counter(checksums.values())
        nodes = sorted(filter(checksums.get, checksums), key=lambda node: -counts[checksums[node]])
        if not nodes:
            return self._seal_installed_configuration(view)
        # The site and the access list have separate revisions, so each may be newest elsewhere.
        fetch_configuration = functools.cache(self.client.fetch_configuration)
        site_node = max(nodes, key=lambda node: view.statuses[node].site_revision)
        access_node = max(nodes, key=lambda node: view.statuses[node].access_revision)
        return Configuration(
            fetch_configuration(site_node).site, fetch_configuration(access_node).access
        )

    def _seal_installed_configuration(self, view: ClusterView) -> Configuration:
        """Start a site whose nodes all have empty disks and a site file without a checksum."""
        if view.failures:
            raise ClusterError(
                "the nodes that answered have only an edited site file; start node "
                f"{next(iter(view.failures)).name}, which may hold the configuration in use"
            )
        nodes = list(view.statuses)
        configuration = self.client.fetch_configuration(nodes[0]).seal_documents()
        self.client.push_configuration(nodes, configuration)
        return configuration
