"""The two acts that only an administrator may perform on a history: starting and restoring it."""

import contextlib
import secrets
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from statistics import median_low
from typing import Final

from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterClient, ClusterError, Failure
from polefuse.admin.cluster_view import PendingWork
from polefuse.admin.progress import ProgressMeter
from polefuse.admin.proposer import initialize_votes
from polefuse.admin.survival import find_members
from polefuse.bundles.archives import read_bundle_archive
from polefuse.config.files import SECRET_MODE, read_file, replace_file
from polefuse.config.intersection_ids import may_have_former_results
from polefuse.config.site import Node, Sector, Site, count_radio_sectors
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.votes import list_voters
from polefuse.constants import FRAME_PERIOD_NS, FRAMES_PER_SECOND
from polefuse.durability import sync_directory
from polefuse.node_api.status import NodeStatus
from polefuse.replication.interface import Permit, ReplicaStatus

DEFAULT_TIMEOUT_S: Final = 30.0
_POLL_INTERVAL_S: Final = 0.1
# Members that are still empty this long after their first permit have refused it.
_FOUNDING_TIMEOUT_S: Final = 5.0
# While a member is absent, the others ignore a permit from a clock that differs by more.
_MAX_CLOCK_OFFSET_S: Final = 1.0

# The statuses of each sector's replicas, by sector ID and node name.
_Statuses = dict[int, dict[str, ReplicaStatus]]


class HistoryOperator:
    """Acts on sectors of the running site.

    Each wait fails with ClusterError after timeout_s in which no history copy has progressed.
    new_ids are the sectors that this command has added to a serving site. absent_ids are the
    nodes that a restore leaves behind.
    """

    def __init__(
        self,
        directory: SiteDirectory,
        site: Site,
        sectors: Sequence[Sector],
        timeout_s: float = DEFAULT_TIMEOUT_S,
        new_ids: Collection[int] = (),
        absent_ids: Collection[int] = (),
    ) -> None:
        self._new_ids, self._absent_ids = new_ids, absent_ids
        self._directory = directory
        self._client = ClusterClient(directory, "admin")
        self._site = site
        self._sectors = sectors
        self._timeout_s = timeout_s
        self._node_statuses: dict[str, NodeStatus] = {}  # the latest, by node name

    def bootstrap_sectors(self) -> int:
        """Start the sectors that have never been started, and count their radio sectors."""
        statuses = self._wait_for_replicas(_list_disk_errors)
        empty_ids = _list_empty_sectors(statuses)
        if started_ids := [key for key in empty_ids if not self._is_unstarted(key, statuses)]:
            raise ClusterError(
                f"sector {started_ids[0]} was already bootstrapped, but all its data directories "
                "are empty; mount the data volumes and restart the nodes or, if the data is lost "
                "for good, run `polefuse site restore --without-data`"
            )
        for sector in empty_ids:
            if self._directory.get_bootstrap_path(sector).exists():
                with _report_file_errors():
                    replace_file(_get_sent_path(self._directory, sector), "", SECRET_MODE)
        self._mark_as_started()
        permits = {
            sector: Permit(
                secrets.randbits(63),
                first_frame=median_low(item.current_frame for item in statuses[sector].values()),
            )
            for sector in empty_ids
        }
        for item in (x for x in self._sectors if x.id in permits and x.id in self._new_ids):
            frame = max(permits[item.id].first_frame - self._site.retention_frames, 0)
            if may_have_former_results(self._site, item, frame):
                # The unexpired frames start as lost, so that `import-volume` can fill them.
                permits[item.id] = replace(permits[item.id], accepts_loss=True, first_frame=frame)
        deadline_s = time.monotonic() + _FOUNDING_TIMEOUT_S

        def send_permits(statuses: _Statuses) -> Iterator[str]:
            for sector, replicas in statuses.items():
                if any(item.newest_decided_frame is not None for item in replicas.values()):
                    permits.pop(sector, None)
            if time.monotonic() > deadline_s:
                # Their host records name the history of an abandoned sector with the same ID.
                for sector in permits.keys() & self._new_ids & {*_list_empty_sectors(statuses)}:
                    permits[sector] = replace(permits[sector], accepts_loss=True)
            self._send_permits(permits)
            return _list_unready_replicas({sector: statuses[sector] for sector in empty_ids})

        self._wait_for_replicas(send_permits)
        with _report_file_errors():
            for sector in statuses:
                _get_sent_path(self._directory, sector).unlink(missing_ok=True)
        return count_radio_sectors(item for item in self._sectors if item.id in empty_ids)

    def _is_unstarted(self, sector: int, statuses: _Statuses) -> bool:
        """Return whether the empty replicas of sector cannot have had a history."""
        if _read_marker(self._directory, sector) in ("", *self._site.lineage):
            return True
        # A node that has run since before the first permit would still hold the history.
        path = _get_sent_path(self._directory, sector)
        uptime_s = min(self._node_statuses[name].uptime_seconds for name in statuses[sector])
        return path.exists() and 0 <= time.time() - path.stat().st_mtime < uptime_s

    def fetch_members(self) -> dict[int, tuple[int, ...]]:
        """Return by sector ID the members of its newest epoch, and the nodes that have a copy.

        It first waits until the replicas have heard those of the nodes that are retiring.
        """
        self._upload_bundles()
        holder_ids = self._fetch_holders(self._wait_for_replicas(_list_disk_errors))

        def list_unheard_replicas(statuses: _Statuses) -> Iterator[str]:
            self._discard_former_holders(holder_ids)
            for sector in self._sectors:
                awaited_ids = holder_ids[sector.id] & {item.node for item in sector.retiring}
                for name, replica in statuses[sector.id].items():
                    heard = (peer.node for peer in replica.peers if peer.round_trip_ns is not None)
                    for node in awaited_ids.difference(heard if replica.history_id else ()):
                        yield (
                            f"sector {sector.id} on node {name} has not received the history of "
                            f"its former replica on node {self._site.get_node(node).name}"
                        )

        return {
            sector: tuple(sorted({*find_members(replicas.values()), *holder_ids[sector]}))
            for sector, replicas in self._wait_for_replicas(list_unheard_replicas).items()
        }

    def _fetch_holders(self, statuses: _Statuses) -> dict[int, set[int]]:
        """Return by sector ID the running nodes that store its history, or any if it has none."""
        answers = self._client.fetch_statuses(self._site.trusted_nodes).values()
        holder_ids: dict[int, set[int]] = {sector: set() for sector in statuses}
        for answer in (item for item in answers if not isinstance(item, Failure)):
            if answer.configuration.is_volume_refused:
                continue
            for sector, history_id in answer.stored_histories.items():
                replicas = statuses.get(sector, {}).values()
                if replicas and all(item.history_id in (history_id, None) for item in replicas):
                    holder_ids[sector].add(answer.node)
        return holder_ids

    def _discard_former_holders(self, holder_ids: dict[int, set[int]]) -> None:
        """Remove from holder_ids, which is by sector ID, the nodes that report no such history."""
        nodes = list(map(self._site.get_node, set().union(*holder_ids.values())))
        for node, answer in self._client.fetch_statuses(nodes).items():
            if not isinstance(answer, Failure):
                for sector in holder_ids.keys() - answer.stored_histories.keys():
                    holder_ids[sector].discard(node.id)

    def restore_sectors(self, allows_empty: bool) -> None:
        """Resume service from copies. With allows_empty, a sector without one starts anew."""
        statuses = self._wait_for_replicas(_list_disk_errors)
        histories = {
            sector: {name: item.history_id for name, item in replicas.items() if item.history_id}
            for sector, replicas in statuses.items()
        }
        empty_ids = _require_one_history(histories, allows_empty)
        self._mark_as_started()
        history_ids = {sector: secrets.randbits(63) for sector in empty_ids}

        def send_permits(statuses: _Statuses) -> Iterator[str]:
            frame = time.time_ns() // FRAME_PERIOD_NS
            self._send_permits(
                {
                    sector.id: Permit(
                        history_ids.get(sector.id),
                        accepts_loss=True,
                        current_frame=frame,
                        retiring_nodes=self._list_retiring_nodes(sector),
                        absent_nodes=tuple(self._absent_ids),
                    )
                    for sector in self._sectors
                }
            )
            for sector in self._sectors:
                replicas = statuses[sector.id]
                remedy = self._describe_retiring_nodes(sector, replicas.values())
                if self._absent_ids:
                    remedy += _describe_clock_offset(replicas.values(), frame)
                for pending in _list_unready_replicas({sector.id: replicas}):
                    yield pending + remedy
                # A replica counts a missing frame as uncertain only once its peers report the same.
                if all(item.missing_frame_count for item in replicas.values()):
                    yield f"sector {sector.id} still lacks frames on every replica{remedy}"

        self._wait_for_replicas(send_permits)

    def _list_retiring_nodes(self, sector: Sector) -> tuple[int, ...]:
        excluded_ids = {*self._site.destroyed_node_ids, *self._absent_ids}
        return tuple(item.node for item in sector.retiring if item.node not in excluded_ids)

    def _describe_retiring_nodes(self, sector: Sector, replicas: Iterable[ReplicaStatus]) -> str:
        reachable_ids = {peer.node for item in replicas for peer in item.peers if peer.is_reachable}
        return "".join(
            f"; its former replica on node {self._site.get_node(node).name} must run, or be "
            "removed with `polefuse site remove-node --destroyed`"
            for node in self._list_retiring_nodes(sector)
            if node not in reachable_ids
        )

    def _upload_bundles(self) -> None:
        """A replica does not start without its bundles, which an empty node or a copy may lack."""
        for bundle_hash in {item for sector in self._sectors for item in sector.bundle_hashes}:
            if archive := read_bundle_archive(self._directory.path, bundle_hash):
                # The wait for the replicas reports a node that is unreachable.
                with contextlib.suppress(ClusterError):
                    self._client.push_bundle(self._site.trusted_nodes, archive)

    def _mark_as_started(self) -> None:
        """Precedes every permit, so that an interrupted command cannot start a sector twice."""
        paths = [self._directory.get_bootstrap_path(sector.id) for sector in self._sectors]
        if paths := [path for path in paths if path.exists()]:
            with _report_file_errors():
                for path in paths:
                    path.unlink()
                sync_directory(paths[0].parent)

    def _send_permits(self, permits: Mapping[int, Permit]) -> None:
        sectors = [sector for sector in self._sectors if sector.id in permits]
        # Only the former members can decide the frames of their epochs.
        for replica in {replica for item in sectors for replica in item.replicas + item.retiring}:
            if replica.node not in self._absent_ids:
                node = self._site.get_node(replica.node)
                self._client.send_permits(node, replica.worker, permits)

    def _wait_for_replicas(self, list_pending: Callable[[_Statuses], Iterator[str]]) -> _Statuses:
        """Return the statuses once all replicas run and list_pending yields nothing for them."""
        deadline_s, meter = time.monotonic() + self._timeout_s, ProgressMeter()
        while True:
            statuses = self._fetch_statuses()
            if isinstance(statuses, Failure):
                pending = statuses.message
            elif not (pending := next(list_pending(statuses), "")):
                return statuses
            elif meter.detect_progress(_list_lowest_lags(statuses)) or meter.detect_transfer(
                self._node_statuses.values()
            ):
                deadline_s = time.monotonic() + self._timeout_s
            if time.monotonic() > deadline_s:
                raise ClusterError(f"after {self._timeout_s:g} s, {pending}")
            time.sleep(_POLL_INTERVAL_S)

    def _fetch_statuses(self) -> _Statuses | Failure:
        node_ids = {node for sector in self._sectors for node in sector.node_ids}
        node_ids.difference_update(self._absent_ids)
        nodes = [node for node in self._site.nodes if node.id in node_ids]
        statuses: _Statuses = {sector.id: {} for sector in self._sectors}
        checksums = set()
        for node, answer in self._client.fetch_statuses(nodes).items():
            if isinstance(answer, Failure):
                return Failure(f"node {node.name} is unreachable: {answer.message}")
            self._node_statuses[node.name] = answer
            checksums.add(answer.configuration_checksum)
            hosted = {item.id: item.replication for item in answer.sectors}
            for sector in (sector.id for sector in self._sectors if node.id in sector.node_ids):
                if sector not in hosted:
                    return Failure(f"sector {sector} has not started on node {node.name}")
                statuses[sector][node.name] = hosted[sector]
        return Failure("the nodes have different site files") if len(checksums) > 1 else statuses


def bootstrap_site(directory: SiteDirectory, timeout_s: float = DEFAULT_TIMEOUT_S) -> int:
    """Start the sectors of directory that have never been started, and return their count."""
    site = directory.load_site()
    count = HistoryOperator(directory, site, site.sectors, timeout_s).bootstrap_sectors()
    if count:
        # The nodes also catch up by themselves, but one could fail before the others have done so.
        with contextlib.suppress(ClusterError):
            initialize_votes(ClusterClient(directory, "admin"), list_voters(site)[0])
    return count


def list_interrupted_sectors(directory: SiteDirectory, site: Site) -> list[Sector]:
    """Return the sectors of site that an interrupted command in directory was about to start."""
    return [
        sector
        for sector in site.sectors
        if _read_marker(directory, sector.id) in site.lineage
        or _get_sent_path(directory, sector.id).exists()
    ]


def is_bootstrapped(directory: SiteDirectory, site: Site) -> bool:
    """Return whether directory shows that a sector of site has been started."""
    return not all(
        directory.get_bootstrap_path(sector.id).exists()
        or _get_sent_path(directory, sector.id).exists()
        for sector in site.sectors
    )


def remove_initial_markers(directory: SiteDirectory, statuses: Iterable[NodeStatus]) -> None:
    """Record which sectors were started from another copy of directory, according to statuses."""
    started_ids = {
        item.id for status in statuses for item in status.sectors if item.replication.history_id
    }
    with _report_file_errors():
        for sector in started_ids:
            if _read_marker(directory, sector) == "":
                (path := directory.get_bootstrap_path(sector)).unlink(missing_ok=True)
                sync_directory(path.parent)


def _read_marker(directory: SiteDirectory, sector: int) -> str | None:
    path = directory.get_bootstrap_path(sector)
    return read_file(path, str.strip) if path.exists() else None


def _get_sent_path(directory: SiteDirectory, sector: int) -> Path:
    return directory.get_bootstrap_path(sector).with_suffix(".sent")


@contextlib.contextmanager
def _report_file_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ClusterError(f"cannot change {error.filename}: {error.strerror}") from None


def validate_histories(
    sectors: Sequence[Sector], statuses: Mapping[Node, NodeStatus], allows_empty: bool
) -> list[int]:
    """Return the IDs of the empty sectors. Raise ClusterError if a restore must be refused."""
    histories: dict[int, dict[str, str]] = {}
    for node, status in statuses.items():
        for item in status.sectors:
            for error in _list_disk_errors({item.id: {node.name: item.replication}}):
                raise ClusterError(f"{error}; nothing was changed")
    for sector in sectors:
        held = {node: _find_history(status, sector.id) for node, status in statuses.items()}
        # A former member's directory counts only if no member has one.
        is_held_by_member = any(held[node] for node in held if node.id in sector.node_ids)
        histories[sector.id] = {
            node.name: history_id
            for node, history_id in held.items()
            if history_id and (node.id in sector.node_ids or not is_held_by_member)
        }
    return _require_one_history(histories, allows_empty)


def _find_history(status: NodeStatus, sector: int) -> str | None:
    running = (item.replication.history_id for item in status.sectors if item.id == sector)
    return next(running, None) or status.stored_histories.get(sector)


def _require_one_history(histories: Mapping[int, dict[str, str]], allows_empty: bool) -> list[int]:
    """Return the IDs of the empty sectors. histories is by sector ID and node name."""
    for sector, history_ids in histories.items():
        if len(set(history_ids.values())) > 1:
            raise ClusterError(f"the copies of sector {sector} differ in history: {history_ids}")
    empty_ids = [sector for sector, history_ids in histories.items() if not history_ids]
    if empty_ids and not allows_empty:
        raise ClusterError(
            f"no node has a copy of sectors {empty_ids}; install one, or pass --without-data to "
            "declare all their results lost"
        )
    return empty_ids


def _describe_clock_offset(replicas: Iterable[ReplicaStatus], frame: int) -> str:
    offset_s = max(abs(item.current_frame - frame) for item in replicas) / FRAMES_PER_SECOND
    if offset_s <= _MAX_CLOCK_OFFSET_S:
        return ""
    return f"; its clock and this machine's are {offset_s:g} s apart, so correct the wrong one"


def _list_empty_sectors(statuses: _Statuses) -> list[int]:
    return [
        sector
        for sector, replicas in statuses.items()
        if all(replica.history_id is None for replica in replicas.values())
    ]


def _list_lowest_lags(statuses: _Statuses) -> list[PendingWork]:
    return [
        PendingWork(f"sector {sector}", min(item.missing_frame_count for item in replicas.values()))
        for sector, replicas in statuses.items()
    ]


def _list_disk_errors(statuses: _Statuses) -> Iterator[str]:
    for sector, replicas in statuses.items():
        for name, replica in replicas.items():
            if replica.disk_error:
                yield f"sector {sector} on node {name} has a disk error: {replica.disk_error}"


def _list_unready_replicas(statuses: _Statuses) -> Iterator[str]:
    for sector, replicas in statuses.items():
        for name, replica in replicas.items():
            if not replica.is_ready:
                yield f"sector {sector} on node {name} is not ready: {replica.unready_reason}"
            elif frame_count := replica.uncertain_frame_count:
                yield f"sector {sector} on node {name} still has {frame_count} uncertain frames"
