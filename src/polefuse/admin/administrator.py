"""Application of configuration changes to a running site, one safe step at a time."""

import contextlib
import fcntl
import functools
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from datetime import UTC, datetime

from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient, ClusterError
from polefuse.admin.cluster_view import ClusterView, check_move, list_pending_work
from polefuse.admin.directory_updates import (
    prepare_key_files,
    save_bundle_archive,
    save_configuration,
    save_credentials,
)
from polefuse.admin.disk_forecast import describe_deletion
from polefuse.admin.histories import (
    HistoryOperator,
    is_bootstrapped,
    list_interrupted_sectors,
    recall_former_members,
    remove_initial_markers,
)
from polefuse.admin.lost_changes import (
    awaits_restore,
    choose_restore_revision,
    describe_missing_input,
    has_history,
    list_copy_ids,
    supersede_epochs,
)
from polefuse.admin.progress import wait_for_sectors
from polefuse.admin.proposer import ConfigurationProposer, UnknownVotesError
from polefuse.admin.rebase import rebase_target
from polefuse.admin.token_replacement import (
    find_replacement_token,
    has_revoked_token,
    install_pending_token,
    prepare_token_replacement,
)
from polefuse.bundles.store import read_bundle_archive
from polefuse.config.access import AccessList, exclude_intersections
from polefuse.config.configuration import Configuration, merge_configurations, validate_change
from polefuse.config.migration import plan_next_step
from polefuse.config.pole_edits import assign_key_salts, record_removals
from polefuse.config.revisions import (
    choose_revision,
    compute_checksum,
    descends_from,
    has_given_up,
    index_lineage,
    is_decided,
    seal_released_revision,
    seal_revision,
)
from polefuse.config.revocations import Revocations, extract_revocations
from polefuse.config.site import Intersection, Node, Pole, Sector, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.site_file import SiteHeader
from polefuse.config.votes import compute_vote_weights, is_quorum
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.errors import InputError
from polefuse.node_api.status import NodeStatus
from polefuse.sector.status import SectorStatus


class _OvertakenError(ClusterError):
    """The nodes have decided another configuration than the proposed one."""

    def __init__(self, decided: Configuration) -> None:
        super().__init__(
            "another administrator's change, or that of an interrupted command, came first; "
            "this one was not applied, so run `polefuse site pull` and repeat it"
        )
        self.decided = decided


@contextlib.contextmanager
def _report_as_applied() -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise InputError(
            f"the running site has the change, but this directory does not: {error}. Correct that, "
            "and run `polefuse site pull`"
        ) from None


def _changes_keys(current: AccessList, target: AccessList) -> bool:
    """Return whether target does more than change tokens and revoke poles."""
    revoked_poles = current.revoked_poles | target.revoked_poles
    expected = replace(current, tokens=target.tokens, revoked_poles=revoked_poles)
    return target != replace(expected, revision=target.revision, lineage=target.lineage)


def _repeat_access_changes(
    running: AccessList, given_up: AccessList, revocations: Revocations
) -> AccessList:
    """Return given_up as the successor of running if that undoes no change, or else running.

    If running has only replaced a revoked admin token, the successor keeps the replacement.
    """
    checksums = index_lineage(given_up)
    revision, checksum = max(checksums.items() & index_lineage(running).items(), default=(0, ""))
    ancestor = replace(running, revision=revision)
    if compute_checksum(ancestor) == checksum:
        return seal_revision(given_up, running)
    if token := find_replacement_token(ancestor, checksum, revocations):
        return seal_revision(replace(given_up, tokens=(*given_up.tokens, token)), running)
    return running


def _omit_placement(site: Site) -> Site:
    """Return the part of site that no addition, removal or replacement of a node changes."""
    sectors = tuple(replace(sector, replicas=(), retiring=()) for sector in site.sectors)
    site = replace(site, nodes=(), removed_node_ids=(), destroyed_node_ids=(), zone_links=())
    return replace(site, sectors=sectors, revision=1, lineage=())


class Administrator:
    """Keeps directory and the running nodes at the same configuration. report prints progress.

    is_restore allows directory to hold changes of keys that a serving site lacks.
    """

    def __init__(
        self, directory: SiteDirectory, report: Callable[[str], None], *, is_restore: bool = False
    ) -> None:
        self.directory = directory
        self._report = report
        self._client = ClusterClient(directory, "admin")
        # These are read first, so no concurrent command makes them later than the nodes' answers.
        self._initial_header = header = directory.load_header()
        local_access = self._load_local_access()
        view = ClusterView(self._client.fetch_statuses(header.nodes, header.revision))
        if not view.statuses:
            raise ClusterError(f"no node answered: {next(iter(view.failures.values())).message}")
        running = self._fetch_newest_configuration(view)
        self.site, self.access = running.site, running.access
        self._initial_access = running.access
        self._client.destroyed_ids = self.site.destroyed_node_ids
        self.down_ids = {node.id for node in view.failures}
        self._repeated_access: AccessList | None = None
        if is_restore and local_access and self._is_access_given_up(local_access):
            self.access = _repeat_access_changes(self.access, local_access, self.revocations)
            if self.access != running.access:
                self._repeated_access = local_access
            self._revoke_ambiguous_tokens()
        self._adopt_local_access(local_access)
        if not is_restore:
            self._require_known_keys(view)
        self._install_pending_token()

    def _revoke_ambiguous_tokens(self) -> None:
        """Revoke the given-up limited tokens whose IDs the running site may assign differently.

        Only the intersections of `polefuse init`, whose poles have no key_salt, are on every line.
        """
        items = self.site.iterate_intersections()
        initial_ids = {item.id for item in items if not any(pole.key_salt for pole in item.poles)}
        running_tokens = set(self._initial_access.tokens)
        for token in self.access.tokens:
            if token not in running_tokens and not initial_ids.issuperset(token.intersections):
                self._client.revocations |= Revocations(frozenset({token.sha256}))
                self._report(
                    f"Token {token.name!r} is not restored, because its intersection IDs "
                    f"{list(token.intersections)} may have been assigned again; create a new one"
                )

    def _is_access_given_up(self, local: AccessList) -> bool:
        return is_decided(local) and has_given_up(self.access, local.revision, local.lineage)

    def _require_known_keys(self, view: ClusterView) -> None:
        """Raise InputError if access.json would change the keys of a site that awaits no restore.

        A restore may have given up those changes, and the poles then use the nodes' keys.
        """
        if (
            self.access.revision > self._initial_access.revision
            and _changes_keys(self._initial_access, self.access)
            and view.has_confirmed_replica
        ):
            raise InputError(
                f"{self.directory.access_path} has revision {self.access.revision}, with changes "
                f"of keys that the nodes at revision {self._initial_access.revision} lack. To use "
                "those keys, run `polefuse site restore`. Otherwise move it elsewhere, run "
                "`polefuse site pull`, and repeat the revocations that it holds"
            )

    def _load_local_access(self) -> AccessList | None:
        return self.directory.load_access() if self.directory.access_path.exists() else None

    def _adopt_local_access(self, local: AccessList | None) -> None:
        """Keep a key revoked even if all nodes were started from earlier copies of their disks.

        Raise InputError if rewriting access.json could erase the only record of a revocation.
        """
        if local is None:
            return
        local = seal_released_revision(local, self.access, self.site)
        if self._is_access_given_up(local):
            self._require_repeated_access(local)
            return
        older, newer = sorted((local, self.access), key=lambda access: access.revision)
        if is_decided(local) and (descends_from(newer, older) or older.revision == 1):
            self.access = newer
        elif is_decided(local) or newer is local:
            raise InputError(
                f"{self.directory.access_path} has revision {local.revision}, which is damaged or "
                f"of another line of changes than the nodes' revision {self.access.revision}; move "
                "it elsewhere, run `polefuse site pull`, and repeat the revocations that it holds"
            )

    def _require_repeated_access(self, given_up: AccessList) -> None:
        """Raise InputError unless the running access list has the content of given_up."""
        running = self.access
        renumbered = replace(given_up, revision=running.revision, lineage=running.lineage)
        if renumbered == running or given_up == self._repeated_access:
            return
        remedy = "; move"
        if (
            _changes_keys(running, given_up)
            and _repeat_access_changes(running, given_up, self.revocations) != running
        ):
            remedy = (
                ", with changes of keys. To use those keys, run `polefuse site restore`. "
                "Otherwise move"
            )
        raise InputError(
            f"{self.directory.access_path} has revision {given_up.revision}, of another line of "
            f"changes that a restore has given up{remedy} it elsewhere, run `polefuse site pull`, "
            "and repeat the revocations that it holds"
        )

    def _fetch_newest_configuration(self, view: ClusterView) -> Configuration:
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

    def _seal_installed_configuration(self, view: ClusterView) -> Configuration:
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

    @property
    def revocations(self) -> Revocations:
        return self._client.revocations

    @property
    def enforced_access(self) -> AccessList:
        """The credentials that the nodes accept."""
        return self.revocations.restrict_access(self.access)

    def fetch_view(self) -> ClusterView:
        """Return each node's status, or why it did not answer."""
        return ClusterView(self._client.fetch_statuses(self.site.nodes))

    def fetch_statuses(self) -> dict[Node, NodeStatus]:
        """Return the status of each node that answers."""
        return self.fetch_view().statuses

    def fetch_primary_states(self) -> dict[int, SectorStatus]:
        """Return by sector ID the status of its primary, which alone judges the poles."""
        statuses = self.fetch_statuses().values()
        current = (node for node in statuses if node.access_revision >= self.access.revision)
        sectors = (sector for node in current for sector in node.sectors)
        return {
            item.id: item.state
            for item in sectors
            if item.state.is_owner and item.replication.is_ready
        }

    def resolve_pole_id(self, name_or_id: str) -> int:
        """Return the ID of the running site's pole. See _require_same_id."""
        pole_id = self.site.get_pole(name_or_id).id
        self._require_same_id(name_or_id, pole_id, lambda sector: sector.poles)
        return pole_id

    def resolve_intersection_id(self, name_or_id: str) -> int:
        """Return the ID of the running site's intersection. See _require_same_id."""
        intersection_id = self.site.get_intersection(name_or_id).id
        self._require_same_id(name_or_id, intersection_id, lambda sector: sector.intersections)
        return intersection_id

    def _require_same_id(
        self,
        name: str,
        running_id: int,
        list_items: Callable[[Sector], Iterable[Pole | Intersection]],
    ) -> None:
        """Raise InputError if a later site file gives name to another ID than running_id.

        That file may await a restore, or a restore may have given it up, so either ID can be meant.
        """
        if name == f"id:{running_id}" or not self._is_later_revision(self._initial_header):
            return
        for item in (item for sector in self.local_site.sectors for item in list_items(sector)):
            if item.name == name and item.id != running_id:
                raise InputError(
                    f"{name!r} is id:{item.id} in {self.directory.site_path} (revision "
                    f"{self.local_site.revision}), but id:{running_id} on the nodes (revision "
                    f"{self.site.revision}); repeat the command with one of these IDs"
                )

    def has_diverged_site_file(self) -> bool:
        """Return whether the site file has the running revision number, but another lineage."""
        local, running = self.local_site, self.site
        # No checksum protects the first revision.
        is_comparable = local.revision == running.revision and len(local.lineage) > 1
        return is_comparable and local.lineage[-1:] != running.lineage[-1:]

    def require_no_local_edits(self) -> None:
        """Raise InputError if rewriting the site file would discard an edit."""
        self.require_no_later_revision()
        local, running = self.local_site, self.site
        if local.revision >= running.revision and compute_checksum(local) != compute_checksum(
            running
        ):
            if self.has_diverged_site_file():
                raise InputError(
                    f"{self.directory.site_path} is of another line of changes than the nodes' "
                    f"revision {running.revision}; keep a copy, run `polefuse site pull`, and "
                    "repeat the changes that the copy holds"
                )
            raise InputError(
                f"{self.directory.site_path} has edits that are not in use; run `polefuse site "
                "apply` to use them, or `polefuse site pull` to discard them"
            )

    def change_access(
        self, access: AccessList, report_decision: Callable[[], None] = lambda: None
    ) -> None:
        """Make access the next revision. report_decision is called as soon as it is decided."""
        changes_keys, view = _changes_keys(self.access, access), self.fetch_view()
        self._require_data_volume(view)
        if changes_keys:  # Keys are issued by the lists of poles and nodes.
            self._require_known_revision(self._initial_header)
        # A new admin token ends the exemption of the revoked ones, which may include the command's.
        adds_admin = any(item.role == "admin" for item in {*access.tokens} - {*self.access.tokens})
        successor = self._seal_access(self._prepare_token(access, view) if adds_admin else access)
        try:
            self._commit_configuration(Configuration(self.site, successor), view, report_decision)
        except UnknownVotesError:
            revocations = extract_revocations(self.access, access)
            if changes_keys or set(access.tokens) - set(self.access.tokens) or not revocations:
                raise
            self._distribute_revocations(revocations, view)
        self._install_pending_token()
        running, has_later_file = self.site, self._is_later_revision(self._initial_header)
        with _report_as_applied(), self._lock_directory():
            saved = self._load_local_access()
            if has_later_file and saved and not _changes_keys(saved, self.access):
                self.directory.save_access(self.access)  # The pole files may await a restore.
            else:
                save_credentials(
                    self.directory, running if has_later_file else self.site, self.access
                )

    def _seal_access(self, access: AccessList) -> AccessList:
        """Return access as the next revision. Omitting the revoked tokens frees their names."""
        tokens = self.revocations.restrict_access(access).tokens
        return seal_revision(replace(access, tokens=tokens), self.access)

    def _fetch_revocations(self, view: ClusterView) -> None:
        """Merge the revocations of all nodes in view, which may not have exchanged them yet."""
        for node in view.statuses:
            with contextlib.suppress(ClusterError):
                self._client.fetch_configuration(node)

    def _prepare_token(self, access: AccessList, view: ClusterView) -> AccessList:
        """Return access with a replacement for the directory's admin token, if that is revoked."""
        self._fetch_revocations(view)
        if not has_revoked_token(self.directory, self.revocations):
            return access
        with self.directory.get_token_path("admin").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # Concurrent commands must use one pending token.
            return prepare_token_replacement(self.directory, access, self.revocations)

    def _install_pending_token(self) -> None:
        if install_pending_token(self.directory, self.access, self.revocations):
            self._report(
                f"The token in {self.directory.get_token_path('admin')} was revoked, so that file "
                "now has a new one. Back up admin/ again, and copy access.json to the servers"
            )

    def _distribute_revocations(self, revocations: Revocations, view: ClusterView) -> None:
        """Save revocations on a quorum without a revision, whose number may already be taken."""
        self._client.revocations |= revocations
        current = Configuration(self.site, self.access)
        has_quorum = functools.partial(is_quorum, compute_vote_weights(self.site))
        failures = self._client.push_configuration(list(view.statuses), current, has_quorum)
        if not has_quorum(view.statuses.keys() - failures.keys()):
            raise ClusterError(
                f"too few nodes saved the revocation ({next(iter(failures.values())).message}); "
                "repeat the command"
            )

    def change_site(self, target: Site, vacated_ids: Collection[int] = ()) -> None:
        """Move the running site to target, and update the site file and the pole files.

        Earlier commands' moves are awaited only off the nodes in vacated_ids, and off removed ones.
        """
        target = assign_key_salts(self.site, record_removals(self.site, target))
        # An unfinished move is part of the running site, and not of the state to reach.
        target = replace(target, sectors=tuple(replace(s, retiring=()) for s in target.sectors))
        validate_change(self.site, target)
        # A restore may first need a dead node replaced.
        if target.nodes == self.site.nodes or _omit_placement(target) != _omit_placement(self.site):
            self._require_data_volume(self.fetch_view())
        self._validate_bundles(target)
        self._require_stopped(set(target.destroyed_node_ids) - set(self.site.destroyed_node_ids))
        initial_revision = self.site.revision
        prepare_key_files(self.directory, self.site, target, self.access)
        self._reset_inherited_credentials(target)
        try:
            self._apply_steps(target, {*vacated_ids, *target.removed_node_ids})
        except ClusterError as error:
            if self.site.revision == initial_revision:
                raise
            raise ClusterError(
                f"revision {self.site.revision} is decided and takes effect by itself, but the "
                f"command stopped after it: {error}"
            ) from None
        if self.site.revision == initial_revision:  # No round has verified it.
            self._require_current_site()
        with _report_as_applied(), self._lock_directory():
            self._save_directory()

    def _reset_inherited_credentials(self, target: Site) -> None:
        """Keep what target adds from inheriting the credentials of IDs that a restore has freed."""
        pole_ids = target.key_salts.keys() - self.site.key_salts.keys()
        intersection_ids = {item.id for item in target.iterate_intersections()}.difference(
            item.id for item in self.site.iterate_intersections()
        )
        previous = self.access
        access = self.revocations.reissue_pole_keys(
            exclude_intersections(previous, intersection_ids),
            pole_ids & self.enforced_access.revoked_poles,
        )
        if access == previous:
            return
        successor = Configuration(self.site, self._seal_access(access))
        self._commit_configuration(successor, self.fetch_view())
        for token in previous.tokens:
            if lost_ids := sorted(intersection_ids.intersection(token.intersections)):
                self._report(
                    f"Token {token.name!r} loses intersection IDs {lost_ids}, which a restore has "
                    "freed; create a new token if it is to read the added intersections"
                )

    def _lacks_data_volume(self, view: ClusterView) -> bool:
        statuses = view.statuses.values()
        is_empty = bool(statuses) and not any(map(has_history, statuses))
        return is_empty and is_bootstrapped(self.directory, self.site)

    def _list_blocking_voters(self, view: ClusterView) -> list[Node]:
        """Return the voters that are down in view, unless the others are a quorum."""
        weights = compute_vote_weights(self.site)
        down_nodes = [node for node in weights if node.id not in view.reachable_ids]
        return [] if is_quorum(weights, weights.keys() - down_nodes) else down_nodes

    def _require_quorum(self, view: ClusterView) -> None:
        if down_nodes := self._list_blocking_voters(view):
            reasons = ", ".join(f"node {node.name} is down" for node in down_nodes[:3])
            raise ClusterError(f"too few voters answered: {reasons}; nothing was changed")

    def _require_current_site(self) -> None:
        """Raise ClusterError unless a round rules out a later site, also an interrupted one."""
        self._require_quorum(self.fetch_view())
        site = self.site
        while self._settle_interrupted_change(is_required=True):
            if self.site != site:
                raise _OvertakenError(Configuration(self.site, self.access))

    def _require_data_volume(self, view: ClusterView) -> None:
        """Raise ClusterError if mounting the nodes' volumes could hide every copy of a change."""
        if self._lacks_data_volume(view):
            self._require_quorum(view)
            raise ClusterError(
                "the data directories of all nodes that answered are empty, so nothing was "
                "changed; mount the data volumes and restart the nodes or, if the data is lost "
                "for good, run `polefuse site restore --without-data`"
            )

    def _require_stopped(self, node_ids: set[int]) -> None:
        """Raise ClusterError if one of the nodes runs a replica, whose votes would be forgotten."""
        nodes = [node for node in self.site.nodes if node.id in node_ids]
        for node, status in ClusterView(self._client.fetch_statuses(nodes)).statuses.items():
            if status.sectors:
                raise ClusterError(f"node {node.name} is running; remove it without --destroyed")

    def _validate_bundles(self, target: Site) -> None:
        """Raise InputError if target newly needs a bundle that is invalid, or on no node."""
        current = {item for sector in self.site.sectors for item in sector.bundle_hashes}
        in_use = {item for sector in self.site.sectors for item in sector.bundle_hashes[:1]}
        for sector in target.sectors:
            hashes = {*sector.bundle_hashes} - current | {*sector.bundle_hashes[:1]} - in_use
            for bundle_hash in hashes:
                self._validate_bundle(bundle_hash)
            current.update(hashes)
            in_use.update(hashes)

    def _validate_bundle(self, bundle_hash: str) -> None:
        # Imported here because the other changes do not need Numba.
        from polefuse.bundles.checks import validate_bundle
        from polefuse.codec.bundle_archive import unpack_bundle

        for node in self.fetch_statuses():
            with contextlib.suppress(ClusterError):
                return validate_bundle(unpack_bundle(self._client.fetch_bundle(node, bundle_hash)))
        raise InputError(
            f"no running node has bundle {bundle_hash}; use `polefuse site set-bundle`"
        )

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[None]:
        """Exclude other commands, and adopt the later revisions that they have already saved."""
        with self.directory.get_token_path("admin").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            with contextlib.suppress(InputError):
                if self.directory.load_header().revision > self.site.revision:
                    self.site = choose_revision(self.site, self.directory.load_site())
            self.directory.add_revocations(self.revocations)
            self._adopt_local_access(self._load_local_access())
            yield

    def describe_deletion(self, target: Site) -> str | None:
        """Return which saved results a change to target deletes at once, if any."""
        statuses = self.fetch_statuses().values()
        return describe_deletion(self.site, target, statuses, datetime.now(UTC))

    def _apply_steps(self, target: Site, vacated_ids: set[int]) -> None:
        target_replicas = {sector.id: sector.replicas for sector in target.sectors}
        moving_ids = {
            sector.id
            for sector in self.site.sectors
            if sector.replicas != target_replicas[sector.id]
            or any(replica.node in vacated_ids for replica in sector.retiring)
        }
        view, is_first_step = self.fetch_view(), True
        self._adopt_revisions(view, adopts_site=False)
        while True:
            migrating_ids = {
                sector.id
                for sector in self.site.sectors
                if sector.retiring and any(list_pending_work(self.site, sector, view))
            }
            base = self.site
            if step := plan_next_step(base, target, migrating_ids):
                try:
                    self._apply_step(step, moving_ids)
                    base = step
                except _OvertakenError as error:
                    if is_first_step:
                        raise
                    self._adopt_configuration(error.decided)
            elif awaited_ids := migrating_ids & moving_ids:
                wait_for_sectors(self._refresh_state, awaited_ids, moving_ids, self._report)
            else:
                break
            (site, view), is_first_step = self._refresh_state(), False
            if site.revision > base.revision:
                target = rebase_target(base, target, site)

    def _refresh_state(self) -> tuple[Site, ClusterView]:
        """Follow the commands that others run during a move, which can take hours."""
        view = self.fetch_view()
        with contextlib.suppress(ClusterError):
            if self._adopt_revisions(view):
                view = self.fetch_view()
        return self.site, view

    def _adopt_revisions(self, view: ClusterView, *, adopts_site: bool = True) -> bool:
        """Adopt the later revisions of the nodes in view, and return whether there were any."""
        if has_newer := any(
            status.access_revision > self.access.revision
            or (adopts_site and status.site_revision > self.site.revision)
            for status in view.statuses.values()
            if status.configuration_checksum
        ):
            newest = self._fetch_newest_configuration(view)
            self._adopt_configuration(newest if adopts_site else replace(newest, site=self.site))
        return has_newer

    def _adopt_configuration(self, configuration: Configuration) -> None:
        self.site = choose_revision(self.site, configuration.site)
        self.access = choose_revision(self.access, configuration.access)
        self._client.destroyed_ids = self.site.destroyed_node_ids

    def _apply_step(self, step: Site, moving_ids: set[int]) -> None:
        previous = {sector.id: sector for sector in self.site.sectors}
        changed = [sector for sector in step.sectors if sector != previous.get(sector.id)]
        if step.retention_days != self.site.retention_days:
            changed = list(step.sectors)  # Each sector decides it as a new epoch.
        # A node that step removes still votes on it.
        nodes = {node.id: node for node in self.site.nodes + step.nodes}
        view = ClusterView(self._client.fetch_statuses(list(nodes.values())))
        for sector in changed:
            check_move(step, previous.get(sector.id), sector, view)
        added = [sector for sector in changed if sector.id not in previous]
        new_ids = [sector.id for sector in added]
        # The command that added these may have run in another copy of the directory.
        unstarted_ids = [s.id for s in changed if s.retiring and view.can_start_sector(s.id)]
        try:
            self.directory.mark_new_sectors(new_ids + unstarted_ids, step.lineage[-1])
        except OSError as error:
            raise InputError(f"{error.filename}: {error.strerror}; nothing was changed") from None
        self._commit_configuration(Configuration(step, self.access), view)
        self._report(f"Revision {step.revision}: {len(changed)} sector(s) change")
        reachable_ids = [item.id for item in changed if not view.list_down_members(step, item)]
        # The member that step replaces may have failed before its new sector started.
        added += [
            sector
            for sector in list_interrupted_sectors(self.directory, step)
            if view.has_confirmed_replica
            if sector.retiring and sector.id in reachable_ids and not view.get_members(sector.id)
        ]
        if added:
            new_ids = new_ids if view.has_confirmed_replica else []
            HistoryOperator(self.directory, step, added, new_ids=new_ids).bootstrap_sectors()
        deferred_count = len(changed) - len(reachable_ids)
        deferred_count += wait_for_sectors(
            self._refresh_state, reachable_ids, moving_ids, self._report
        )
        if deferred_count:
            self._report(
                f"{deferred_count} sector(s) cannot decide the change until a failed node has "
                "returned or been replaced. Bundles, poses, removals and a lower budget or "
                "retention period apply at once"
            )

    def push_directory(self) -> None:
        """Send the directory's decided revisions to nodes that were started from old copies."""
        self._require_retained_line(self._initial_header)
        site = seal_released_revision(self.local_site, self.site, self.site)
        is_other_line = bool(set(site.lineage[-1:]) - set(self.site.lineage))
        if is_other_line and site.revision == self.site.revision and not is_decided(site):
            site = self.site  # The operator has discarded the file by setting its revision.
        local = Configuration(site, self.access)
        self._push_configuration(merge_configurations(Configuration(self.site, self.access), local))

    def _push_configuration(self, newest: Configuration) -> None:
        nodes = list(ClusterView(self._client.fetch_statuses(newest.site.nodes)).statuses)
        for node, failure in self._client.push_configuration(nodes, newest).items():
            raise ClusterError(f"node {node.name} refused the site directory: {failure.message}")
        self.site, self.access = newest.site, newest.access

    def restore_site(self, allows_empty: bool) -> None:
        """Resume service from copies, which may predate moves. See restore_sectors."""
        self.push_directory()
        is_settled = False
        while True:  # The copy of a recalled member may name further members.
            previous = self.site
            operator = HistoryOperator(self.directory, previous, previous.sectors)
            members = operator.fetch_members()
            recalled = recall_former_members(previous, members)
            if not is_settled:
                if recalled == previous:
                    operator.validate_copies(allows_empty)  # A refused restore gives up nothing.
                is_settled = True
                # The revisions that no copy has would cost each node its vote.
                if self._settle_interrupted_change(accepts_loss=True):
                    with _report_as_applied(), self._lock_directory():
                        self._save_directory()
                    continue
            if (successor := supersede_epochs(previous, operator.fetch_epochs())) != previous:
                self._skip_lost_revisions(successor)
                continue
            if recalled == previous:
                break
            self.require_no_local_edits()
            step = Configuration(seal_revision(recalled, previous), self.access)
            self._commit_configuration(step, self.fetch_view())
            with _report_as_applied(), self._lock_directory():
                self._save_directory()
        operator.validate_copies(allows_empty)
        self._record_restore()
        self._replace_revoked_token()
        HistoryOperator(self.directory, self.site, self.site.sectors).restore_sectors(allows_empty)
        # A sector resumes in the epoch of its copies, which may still have removed poles.
        sector_ids = [sector.id for sector in self.site.sectors if not sector.retiring]
        wait_for_sectors(self._refresh_state, sector_ids, (), self._report)
        if any(sector.retiring for sector in self.site.sectors):
            self._report("Some replicas are still moving; `polefuse site apply` waits for them")

    def _record_restore(self) -> None:
        """Decide a revision above all lines that stopped nodes or unmounted volumes may hold."""
        base = Configuration(self.site, self.access)
        revision = choose_restore_revision(base, time.time_ns() // FRAME_PERIOD_NS)
        try:
            self._commit_configuration(base.seal_restore(revision), self.fetch_view())
        except _OvertakenError as error:
            if error.decided != base.seal_restore(error.decided.site.revision):
                raise
            self._adopt_configuration(error.decided)  # A concurrent restore has decided it.
        self._save_restored_directory()

    def _replace_revoked_token(self) -> None:
        """End the exemption of revoked admin tokens, before the restored site accepts any token."""
        view = self.fetch_view()
        try:
            access = self._prepare_token(self.access, view)
        except InputError as error:
            self._report(f"Warning: {error}. It stays valid; correct that and repeat the restore")
            return
        if access != self.access:
            # Other revoked tokens stay listed, so that find_replacement_token recognizes this list.
            successor = seal_revision(access, self.access)
            self._commit_configuration(Configuration(self.site, successor), view)
            self._save_restored_directory()
        self._install_pending_token()

    def _save_restored_directory(self) -> None:
        try:
            with _report_as_applied(), self._lock_directory():
                self._save_directory()
        except InputError as error:
            self._report(f"Warning: {error}")  # A read-only directory must not stop a restore.

    def _skip_lost_revisions(self, site: Site) -> None:
        """Move the running site to a result of supersede_epochs in one step."""
        if self._adopt_revisions(self.fetch_view()):  # A concurrent command may have decided it.
            return
        self.require_no_local_edits()
        self._push_configuration(Configuration(site, self.access))
        self._report(
            "The changes that only the sectors' copies have are given up; repeat them if necessary"
        )
        with _report_as_applied(), self._lock_directory():
            self._save_directory()

    def pull_configuration(self) -> None:
        """Write the configuration in use, also over a site file whose sectors are invalid."""
        view = self.fetch_view()
        is_empty = self._lacks_data_volume(view)
        is_unmounted = is_empty and not self._list_blocking_voters(view)
        # A vote below the mount points would replace the one that the nodes need after the mount.
        if not is_empty:
            if self._is_later_revision(self._initial_header):
                self.access = self._initial_access  # A refused pull sends none of its files.
                self._settle_interrupted_change()
                self.require_no_later_revision()
                self._adopt_local_access(self._load_local_access())
            self._settle_interrupted_change()
        elif is_unmounted:
            self._report("The nodes' data directories are empty, so they may lack later changes")
        self.require_no_later_revision()
        view = self.fetch_view()
        with self._lock_directory():
            self._save_directory()
        remove_initial_markers(self.directory, view.statuses.values())
        if sectors := list_interrupted_sectors(self.directory, self.site):
            try:
                HistoryOperator(self.directory, self.site, sectors).bootstrap_sectors()
            except ClusterError as error:
                self._report(
                    f"A new sector has not started ({error}); run `polefuse site bootstrap`"
                )
        if not is_empty:
            self._require_adoption(view)
        elif not is_unmounted:
            raise ClusterError(
                f"saved revision {self.site.revision}, but too few voters answered to confirm it"
            )

    def _require_adoption(self, view: ClusterView) -> None:
        """Raise ClusterError unless a quorum is known to use the configuration that was saved."""
        holders = [
            node
            for node, status in view.statuses.items()
            if status.site_revision >= self.site.revision
            and status.access_revision >= self.access.revision
        ]
        saved = Configuration(self.site, self.access)
        try:
            self._create_proposer(view, ()).wait_for_adoption(saved, holders)
        except ClusterError as error:
            raise ClusterError(f"saved revision {self.site.revision}; {error}") from None

    def _fetch_bundle(self, view: ClusterView, bundle_hash: str) -> bytes | None:
        """Return the archive of a bundle if a node in view holds it."""
        for node in view.statuses:
            with contextlib.suppress(ClusterError):
                return self._client.fetch_bundle(node, bundle_hash)
        return None

    def _save_directory(self) -> None:
        """Write the configuration with its bundles, since the nodes' backups may predate them."""
        for bundle_hash in {item for sector in self.site.sectors for item in sector.bundle_hashes}:
            if read_bundle_archive(self.directory.path, bundle_hash):
                continue
            if archive := self._fetch_bundle(self.fetch_view(), bundle_hash):
                save_bundle_archive(self.directory, bundle_hash, archive)
            else:
                self._report(f"Neither this directory nor a running node has bundle {bundle_hash}")
        save_configuration(self.directory, self.site, self.access)

    def require_no_later_revision(self) -> None:
        """Raise InputError if the site file may be the only record of a decided revision.

        Only a restore may send such a file, because an earlier restore may have given it up.
        """
        header = self.directory.load_header()
        if header.revision > self.site.revision:  # A concurrent command may have saved it.
            self._refresh_state()
        self._require_known_revision(header)

    def _is_later_revision(self, header: SiteHeader) -> bool:
        running = self.site
        # Version 0.1.0 wrote no lineage.
        is_released = not (running.id or header.lineage or running.lineage[1:])
        is_unknown = bool(set(header.lineage[-1:]) - set(running.lineage))
        is_later = header.revision > running.revision and (is_released or is_unknown)
        return is_later or has_given_up(running, header.revision, header.lineage)

    def _require_retained_line(self, header: SiteHeader) -> None:
        """Raise InputError if a restore has given up the site file with header."""
        if has_given_up(self.site, header.revision, header.lineage):
            raise InputError(
                f"{self.directory.site_path} has revision {header.revision}, of another line of "
                "changes that a restore has given up; keep a copy, set revision = "
                f"{self.site.revision}, run `polefuse site pull`, and repeat the changes that the "
                "copy holds"
            )

    def _require_known_revision(self, header: SiteHeader) -> None:
        self._require_retained_line(header)
        if self._is_later_revision(header):
            running = self.site
            self._require_data_volume(self.fetch_view())
            raise InputError(
                f"{self.directory.site_path} has revision {header.revision}, which the nodes at "
                f"revision {running.revision} lack. If they await a restore, undo its edits and "
                "run `polefuse site restore`. Otherwise keep a copy, set revision = "
                f"{running.revision}, run `polefuse site pull`, and repeat the changes that the "
                "copy holds"
            )

    def _create_proposer(
        self, view: ClusterView, restored_ids: Collection[int]
    ) -> ConfigurationProposer:
        def has_bundle(bundle_hash: str) -> bool:
            archive = read_bundle_archive(self.directory.path, bundle_hash)
            return bool(archive or self._fetch_bundle(view, bundle_hash))

        base = Configuration(self.site, self.access)
        describe = functools.partial(describe_missing_input, self.directory, base, has_bundle)
        return ConfigurationProposer(
            self._client, base, view.reachable_ids, restored_ids, describe, awaits_restore(view)
        )

    def _report_discarded_change(self, proposer: ConfigurationProposer) -> None:
        if proposer.discard_reason:
            self._report(
                "The last change after the copies is given up, because its "
                f"{proposer.discard_reason} is missing; repeat it if necessary"
            )

    def _settle_interrupted_change(
        self, accepts_loss: bool = False, *, is_required: bool = False
    ) -> bool:
        """Finish a change that the nodes may have decided, and rule out one that they have not.

        Return whether a change took effect. accepts_loss gives up the revisions that no voter has.
        A failed round raises ClusterError if is_required, and is otherwise only reported.
        """
        base, view = Configuration(self.site, self.access), self.fetch_view()
        proposer = self._create_proposer(view, view.reachable_ids if accepts_loss else ())
        try:
            decided = proposer.decide_successor(base)
        except ClusterError as error:
            if is_required:
                raise
            self._report(
                f"The change of an interrupted command may still take effect later ({error})"
            )
            return False
        self._report_discarded_change(proposer)
        if decided != base:
            failures = self._client.push_configuration(
                list(view.statuses), decided, proposer.can_skip_slow_nodes
            )
            proposer.wait_for_adoption(decided, view.statuses.keys() - failures.keys())
            self.site, self.access = decided.site, decided.access
            self._report("The change of an interrupted or concurrent command has taken effect")
        return decided != base

    def _commit_configuration(
        self,
        proposed: Configuration,
        view: ClusterView,
        report_decision: Callable[[], None] = lambda: None,
    ) -> None:
        # Revocations that an old site directory lacks are repeated on the copies, before a restore.
        proposer = self._create_proposer(view, list_copy_ids(view))
        decided = proposer.decide_successor(proposed)
        self._report_discarded_change(proposer)
        failures = self._client.push_configuration(
            list(view.statuses), decided, proposer.can_skip_slow_nodes
        )
        if not proposer.was_applied(proposed, decided):
            raise _OvertakenError(decided)
        report_decision()
        if len(failures) == len(view.statuses):
            raise ClusterError(
                f"no node saved the decided change ({next(iter(failures.values())).message}); "
                "it takes effect with the next command, so repeat this one"
            )
        holders = proposer.wait_for_adoption(decided, view.statuses.keys() - failures.keys())
        for node, failure in (view.failures | failures).items():
            if node in self.site.nodes and node not in holders:
                self._report(f"Node {node.name} will fetch the change later ({failure.message})")
        self.site, self.access = proposed.site, proposed.access
        self._client.destroyed_ids = self.site.destroyed_node_ids
