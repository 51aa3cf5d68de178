"""Application of configuration changes to a running site, one safe step at a time."""

import contextlib
import fcntl
import functools
import statistics
import time
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from datetime import UTC, datetime
from typing import Final

from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration, merge_configurations, validate_change
from polefuse.config.migration import plan_next_step
from polefuse.config.pole_edits import record_removals
from polefuse.config.revisions import choose_revision, compute_checksum, seal_revision
from polefuse.config.site import Node, Sector, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.server.admin.cluster_client import ClusterClient, ClusterError, Failure
from polefuse.server.admin.disk_forecast import describe_deletion
from polefuse.server.admin.histories import HistoryOperator
from polefuse.server.admin.proposer import ConfigurationProposer
from polefuse.server.sector.status import SectorStatus
from polefuse.server.status import HostedSectorStatus, NodeStatus

_POLL_INTERVAL_S: Final = 0.25
_MIN_MEASUREMENT_S: Final = 2.0
_REPORT_INTERVAL_S: Final = 5.0
# Copying history may take hours, so the timeout applies to the time without any progress.
_STALL_TIMEOUT_S: Final = 120.0
# The first pending replica may only be waiting for another one of its sector.
_MAX_LISTED_REPLICA_COUNT: Final = 4
# Long enough for a node's restart.
_UNREACHABLE_TIMEOUT_S: Final = 10.0


class _ClusterView:
    """The answers of nodes to one status request each."""

    def __init__(self, answers: dict[Node, NodeStatus | Failure]) -> None:
        self.statuses = {n: item for n, item in answers.items() if isinstance(item, NodeStatus)}
        self.failures = {n: item for n, item in answers.items() if isinstance(item, Failure)}
        self.reachable_ids = {node.id for node in self.statuses}
        self._sectors = {
            (node.id, sector.id): sector
            for node, status in self.statuses.items()
            for sector in status.sectors
        }

    def reaches_replicas(self, sector: Sector) -> bool:
        return all(replica.node in self.reachable_ids for replica in sector.replicas)

    def get_sector_status(self, node: int, sector: int) -> HostedSectorStatus | None:
        return self._sectors.get((node, sector))


class Administrator:
    """Keeps directory and the running nodes at the same configuration. report prints progress."""

    def __init__(self, directory: SiteDirectory, report: Callable[[str], None]) -> None:
        self.directory = directory
        self._report = report
        self._client = ClusterClient(directory, "admin")
        view = _ClusterView(self._client.fetch_statuses(directory.load_header().nodes))
        if not view.statuses:
            raise ClusterError(f"no node answered: {next(iter(view.failures.values())).message}")
        running = self._fetch_newest_configuration(view)
        self.site, self.access = running.site, running.access
        # A key stays revoked even if all nodes were started from earlier copies of their disks.
        with contextlib.suppress(InputError):
            self.access = choose_revision(running.access, directory.load_access())

    def _fetch_newest_configuration(self, view: _ClusterView) -> Configuration:
        checksums = {node: status.configuration_checksum for node, status in view.statuses.items()}
        counts = Counter(checksums.values())
        nodes = sorted(filter(checksums.get, checksums), key=lambda node: -counts[checksums[node]])
        if not nodes:
            return self._seal_installed_configuration(view)
        # The site and the access list have separate revisions, so each may be newest elsewhere.
        fetch_configuration = functools.cache(self._client.fetch_configuration)
        site_node = max(nodes, key=lambda node: view.statuses[node].site_revision)
        access_node = max(nodes, key=lambda node: view.statuses[node].access_revision)
        return Configuration(
            fetch_configuration(site_node).site, fetch_configuration(access_node).access
        )

    def _seal_installed_configuration(self, view: _ClusterView) -> Configuration:
        """Start a site whose nodes all have empty disks and a site file without a checksum."""
        if view.failures:
            raise ClusterError(
                "the nodes that answered have only an edited site file; start node "
                f"{next(iter(view.failures)).name}, which may hold the configuration in use"
            )
        nodes = list(view.statuses)
        configuration = self._client.fetch_configuration(nodes[0]).seal_documents()
        self._client.push_configuration(nodes, configuration)
        return configuration

    @functools.cached_property
    def local_site(self) -> Site:
        """The site file before any change."""
        return self.directory.load_site()

    def _fetch_view(self, site: Site) -> _ClusterView:
        return _ClusterView(self._client.fetch_statuses(site.nodes))

    def fetch_statuses(self) -> dict[Node, NodeStatus]:
        """Return the status of each node that answers."""
        return self._fetch_view(self.site).statuses

    def fetch_primary_states(self) -> dict[int, SectorStatus]:
        """Return by sector ID the status of its primary, which alone judges the poles."""
        sectors = (sector for node in self.fetch_statuses().values() for sector in node.sectors)
        return {
            item.id: item.state
            for item in sectors
            if item.state.is_owner and item.replication.is_ready
        }

    def require_no_local_edits(self) -> None:
        """Raise InputError if rewriting the site file would discard an edit."""
        local, running = self.local_site, self.site
        if local.revision >= running.revision and compute_checksum(local) != compute_checksum(
            running
        ):
            raise InputError(
                f"{self.directory.site_path} has edits that are not in use; run `polefuse site "
                "apply` to use them, or `polefuse site pull` to discard them"
            )

    def measure_load_factors(self, duration_s: float) -> dict[int, float]:
        """Return by sector ID the CPU time per pole over duration_s, relative to the mean."""
        start = self._fetch_view(self.site)
        time.sleep(max(duration_s, _MIN_MEASUREMENT_S))
        end = self._fetch_view(self.site)
        loads = dict.fromkeys((sector.id for sector in self.site.sectors), 0.0)
        for sector in self.site.sectors:
            for replica in sector.replicas:
                before = start.get_sector_status(replica.node, sector.id)
                after = end.get_sector_status(replica.node, sector.id)
                if (
                    before is None
                    or after is None
                    or after.serving.busy_seconds <= before.serving.busy_seconds
                ):
                    name = self.site.get_node(replica.node).name
                    raise ClusterError(f"cannot measure load while node {name} is down")
                loads[sector.id] += (
                    after.serving.busy_seconds - before.serving.busy_seconds
                ) / len(sector.poles)
        mean_load = statistics.fmean(loads.values())
        return {sector: round(load / mean_load, 3) for sector, load in loads.items()}

    def change_access(self, access: AccessList) -> None:
        """Make access the next revision of the access list."""
        access = seal_revision(access, self.access)
        self._commit_configuration(Configuration(self.site, access), self._fetch_view(self.site))
        with self._lock_directory():
            self._save_credentials(self.site)

    def change_site(self, target: Site) -> None:
        """Move the running site to target, and update the site file and the pole files."""
        target = record_removals(self.site, target)
        validate_change(self.site, target)
        # After an interrupted command, the local files are older than the running site.
        initial = min(self.site, self.local_site, key=lambda site: site.revision)
        initial_revision = self.site.revision
        try:
            self._apply_steps(target)
        except ClusterError as error:
            if self.site.revision == initial_revision:
                raise
            raise ClusterError(
                f"revision {self.site.revision} is decided and takes effect by itself, but the "
                f"command stopped after it: {error}"
            ) from None
        with self._lock_directory():
            self._save_directory(initial)

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[None]:
        """Exclude other commands, and adopt the later revisions that they have already saved."""
        with self.directory.get_token_path("admin").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            with contextlib.suppress(InputError):
                if self.directory.load_header().revision > self.site.revision:
                    self.site = choose_revision(self.site, self.directory.load_site())
            with contextlib.suppress(InputError):
                self.access = choose_revision(self.access, self.directory.load_access())
            yield

    def describe_deletion(self, target: Site) -> str | None:
        """Return which saved results a change to target deletes at once, if any."""
        statuses = self.fetch_statuses().values()
        return describe_deletion(self.site, target, statuses, datetime.now(UTC))

    def _apply_steps(self, target: Site) -> None:
        target_replicas = {sector.id: sector.replicas for sector in target.sectors}
        while True:
            view = self._fetch_view(self.site)
            # Keys may be changed during a move, which can take hours.
            if any(item.access_revision > self.access.revision for item in view.statuses.values()):
                self.access = choose_revision(
                    self.access, self._fetch_newest_configuration(view).access
                )
            migrating = [
                sector
                for sector in self.site.sectors
                if sector.retiring and any(_list_pending(self.site, sector, view))
            ]
            # An earlier move that a node's outage has stalled does not block other changes.
            awaited = [
                sector
                for sector in migrating
                if view.reaches_replicas(sector) or sector.replicas != target_replicas[sector.id]
            ]
            if step := plan_next_step(self.site, target, {sector.id for sector in migrating}):
                self._apply_step(step)
            elif awaited:
                self._wait_for_sectors(awaited)
            else:
                break

    def _apply_step(self, step: Site) -> None:
        previous = {sector.id: sector for sector in self.site.sectors}
        changed = [sector for sector in step.sectors if sector != previous.get(sector.id)]
        if step.retention_days != self.site.retention_days:
            changed = list(step.sectors)  # Each sector decides it as a new epoch.
        # A node that step removes still votes on it.
        nodes = {node.id: node for node in self.site.nodes + step.nodes}
        view = _ClusterView(self._client.fetch_statuses(list(nodes.values())))
        for sector in changed:
            _check_move(step, previous.get(sector.id), sector, view)
        self._commit_configuration(Configuration(step, self.access), view)
        self._report(f"Revision {step.revision}: {len(changed)} sector(s) change")
        if added := [sector for sector in changed if sector.id not in previous]:
            self.directory.mark_new_sectors(sector.id for sector in added)
            HistoryOperator(self.directory, step, added).bootstrap_sectors()
        complete = [sector for sector in changed if view.reaches_replicas(sector)]
        if deferred_count := len(changed) - len(complete):
            self._report(
                f"{deferred_count} sector(s) will change once all their nodes are up; "
                "only a lower budget or retention period applies at once"
            )
        self._wait_for_sectors(complete)

    def push_directory(self) -> None:
        """Send the directory's decided revisions to nodes that were started from old copies."""
        local = Configuration(self.local_site, self.directory.load_access())
        newest = merge_configurations(Configuration(self.site, self.access), local)
        nodes = list(self._fetch_view(newest.site).statuses)
        for node, failure in self._client.push_configuration(nodes, newest).items():
            raise ClusterError(f"node {node.name} refused the site directory: {failure.message}")
        self.site, self.access = newest.site, newest.access

    def pull_configuration(self) -> None:
        """Write the configuration in use, also over a site file whose sectors are invalid."""
        try:
            previous = self.local_site
        except InputError:
            previous = replace(self.site, sectors=())
        self._save_directory(previous)

    def _save_directory(self, previous: Site) -> None:
        """Write the key files that changed since previous, then the configuration in use."""
        directory, site = self.directory, self.site
        previous_ids = {node.id for node in previous.nodes}
        for node in site.nodes:
            if node.id not in previous_ids or not directory.get_certificate_path(node).exists():
                directory.create_node_secrets(node, self.access)
        self._save_credentials(previous)
        # Written last, so that repeating an interrupted command finds the same differences.
        directory.save_site(site)

    def _save_credentials(self, previous: Site) -> None:
        previous_settings = _list_pole_settings(previous, self.directory.load_access())
        if changed := _list_pole_settings(self.site, self.access) - previous_settings:
            self.directory.write_pole_files(self.site, self.access, [pole for pole, _ in changed])
        for sector in self.site.sectors:
            for pole in sector.removed_pole_ids:
                self.directory.get_pole_path(pole).unlink(missing_ok=True)
        self.directory.save_access(self.access)

    def _commit_configuration(self, proposed: Configuration, view: _ClusterView) -> None:
        base = Configuration(self.site, self.access)
        proposer = ConfigurationProposer(self._client, base, view.reachable_ids)
        decided = proposer.decide_successor(proposed)
        failures = self._client.push_configuration(list(view.statuses), decided)
        if not decided.descends_from(proposed):
            raise ClusterError(
                "another administrator's change, or that of an interrupted command, came first; "
                "this one was not applied, so run `polefuse site pull` and repeat it"
            )
        if len(failures) == len(view.statuses):
            raise ClusterError(
                f"no node saved the decided change ({next(iter(failures.values())).message}); "
                "it takes effect with the next command, so repeat this one"
            )
        for node, failure in (view.failures | failures).items():
            if node in self.site.nodes:
                self._report(f"Node {node.name} will fetch the change later ({failure.message})")
        self.site, self.access = proposed.site, proposed.access

    def _wait_for_sectors(self, sectors: list[Sector]) -> None:
        previous_pending: list[str] = []
        progress_s = reachable_s = report_s = time.monotonic()
        while sectors:
            view = self._fetch_view(self.site)
            pending = [
                text for sector in sectors for text in _list_pending(self.site, sector, view)
            ]
            if not pending:
                return
            now_s = time.monotonic()
            member_ids = {node for sector in sectors for node in sector.node_ids}
            if not (down_ids := member_ids - view.reachable_ids):
                reachable_s = now_s
            elif now_s - reachable_s > _UNREACHABLE_TIMEOUT_S:
                raise ClusterError(
                    f"node {self.site.get_node(min(down_ids)).name} is down; start it and repeat "
                    "the command, or pass --destroyed to remove-node or replace-node"
                )
            if pending != previous_pending:
                previous_pending, progress_s = pending, now_s
            if now_s - progress_s > _STALL_TIMEOUT_S:
                raise ClusterError(
                    f"no progress for {_STALL_TIMEOUT_S:.0f} s: "
                    f"{'; '.join(pending[:_MAX_LISTED_REPLICA_COUNT])}; "
                    "repeat the command to continue"
                )
            if now_s - report_s > _REPORT_INTERVAL_S:
                report_s = now_s
                self._report(f"Waiting for {len(pending)} replica(s); {pending[0]}")
            time.sleep(_POLL_INTERVAL_S)


def _list_pole_settings(site: Site, access: AccessList) -> set[tuple[int, Hashable]]:
    """Return the ID of each pole, with those inputs of its key file that can change."""
    return {
        (
            pole.id,
            (
                pole.name,
                sector.replicas,
                access.key_generations.get(pole.id),
                access.root_key_ids[:1],
            ),
        )
        for sector in site.sectors
        for pole in sector.poles
    }


def _check_move(site: Site, previous: Sector | None, sector: Sector, view: _ClusterView) -> None:
    """Raise ClusterError unless a sector that gains a replica has all its new members running."""
    previous_replicas = previous.replicas if previous else ()
    if set(sector.replicas) == set(previous_replicas):
        return
    for replica in sector.retiring:
        name, is_running = site.get_node(replica.node).name, replica.node in view.reachable_ids
        if is_running and replica.node in site.destroyed_node_ids:
            raise ClusterError(f"node {name} is running; remove it without --destroyed")
        if not is_running and replica.node not in site.destroyed_node_ids:
            raise ClusterError(
                f"node {name} is down; start it or, if it will never run again, "
                "pass --destroyed to remove-node or replace-node"
            )
    for replica in sector.replicas:
        status = view.get_sector_status(replica.node, sector.id)
        is_ready = status is not None and status.replication.is_ready
        if replica.node not in view.reachable_ids or (
            replica in previous_replicas and not is_ready
        ):
            raise ClusterError(
                f"sector {sector.id} cannot gain a replica while node "
                f"{site.get_node(replica.node).name} is down or not ready"
            )


def _list_pending(site: Site, sector: Sector, view: _ClusterView) -> Iterator[str]:
    """Describe what has to happen before sector is as site says."""
    for replica in sector.replicas + sector.retiring:
        subject = f"sector {sector.id} on node {site.get_node(replica.node).name}"
        status = view.get_sector_status(replica.node, sector.id)
        if replica.node not in view.reachable_ids:
            if replica in sector.replicas:
                yield f"{subject} is unreachable"
        elif status is None or status.worker != replica.worker:
            yield f"{subject} has not started"
        elif replica in sector.retiring:
            if not status.replication.is_retired:
                yield f"{subject} has not retired"
        elif status.replication.revision < site.revision:
            yield f"{subject} has not reached revision {site.revision}"
        elif not status.replication.is_ready:
            yield f"{subject} is not ready"
        elif sector.retiring and status.replication.missing_frame_count:
            yield f"{subject} lacks {status.replication.missing_frame_count} frames"
