"""The state of a running site, and how far its sectors have followed a change."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from polefuse.admin.cluster_client import ClusterError, Failure
from polefuse.admin.survival import find_members
from polefuse.config.site import Node, Sector, Site
from polefuse.constants import REPLICA_COUNT
from polefuse.node_api.status import HostedSectorStatus, NodeStatus
from polefuse.replication.interface import ReplicaStatus


class PendingWork(NamedTuple):
    """What one replica has yet to do. description stays the same while frame_count changes."""

    description: str
    frame_count: int = 0  # still to be copied

    def __str__(self) -> str:
        return self.description + (f" ({self.frame_count} frames)" if self.frame_count else "")


class ClusterView:
    """The answers of nodes to one status request each."""

    def __init__(self, answers: dict[Node, NodeStatus | Failure]) -> None:
        self.statuses = {n: item for n, item in answers.items() if isinstance(item, NodeStatus)}
        self.failures = {n: item for n, item in answers.items() if isinstance(item, Failure)}
        self.reachable_ids = {node.id for node in self.statuses}
        self.refused_ids = {
            node.id for node, item in self.statuses.items() if item.configuration.is_volume_refused
        }
        self._sectors = {
            (node.id, sector.id): sector
            for node, status in self.statuses.items()
            for sector in status.sectors
        }

    @property
    def has_confirmed_replica(self) -> bool:
        return any(item.replication.is_confirmed for item in self._sectors.values())

    @property
    def has_history(self) -> bool:
        """Whether the data directory of any node holds a sector's history."""
        return any(status.stored_histories for status in self.statuses.values()) or any(
            item.replication.history_id for item in self._sectors.values()
        )

    @property
    def awaits_restore(self) -> bool:
        """Whether a node runs on a copy, and none on its original data directory."""
        return self.has_history and not self.has_confirmed_replica

    def get_sector_status(self, node: int, sector: int) -> HostedSectorStatus | None:
        return self._sectors.get((node, sector))

    def get_members(self, sector: int) -> tuple[int, ...]:
        """Return the members of the newest epoch in force that a replica of sector reports."""
        items = (self.get_sector_status(node, sector) for node in self.reachable_ids)
        return find_members(item.replication for item in items if item)

    def can_start_sector(self, sector: int) -> bool:
        """Return whether sector is empty, and a member would refuse a permit for a second start."""
        workers = (worker for status in self.statuses.values() for worker in status.workers)
        return (
            self.has_confirmed_replica
            and not self.get_members(sector)
            and any(sector in worker.added_sector_ids for worker in workers)
        )

    def list_isolated_members(self, sector: Sector) -> list[int]:
        """Return the IDs of the nodes whose running replica of sector has no two-way peer link."""
        heard_ids = {
            item.node: {peer.node for peer in status.replication.peers if peer.is_reachable}
            for item in sector.replicas + sector.retiring
            if (status := self.get_sector_status(item.node, sector.id))
        }
        return [
            node
            for node, peers in heard_ids.items()
            if not any(peer not in heard_ids or node in heard_ids[peer] for peer in peers)
        ]

    def is_revision_in_force(self, site: Site, sector: Sector) -> bool:
        """Return whether a ready replica of sector uses the revision of site."""
        statuses = (self.get_sector_status(node, sector.id) for node in sector.node_ids)
        return any(
            item and item.replication.is_ready and item.replication.revision >= site.revision
            for item in statuses
        )

    def list_down_members(
        self, site: Site, sector: Sector, isolated_ids: Iterable[int] = ()
    ) -> list[int]:
        """Return the IDs of the unreachable nodes without which sector cannot change its epoch.

        The nodes with isolated_ids count as unreachable.
        """
        voters = set(self.get_members(sector.id)) - set(site.destroyed_node_ids)
        retiring = (item.node for item in sector.retiring if item.node in voters)
        running_ids = self.reachable_ids.difference(isolated_ids)
        down_ids = [node for node in (*sector.node_ids, *retiring) if node not in running_ids]
        return down_ids if sector.retiring or len(down_ids) > REPLICA_COUNT // 2 else []


def check_move(site: Site, previous: Sector | None, sector: Sector, view: ClusterView) -> None:
    """Raise ClusterError unless a sector that gains a replica has all its new members running.

    Replacing a destroyed replica costs no redundancy, so the remaining members may be down then.
    """
    previous_replicas = previous.replicas if previous else ()
    if set(sector.replicas) == set(previous_replicas):
        return
    members = view.get_members(sector.id)
    for replica in sector.retiring:
        name, is_running = site.get_node(replica.node).name, replica.node in view.reachable_ids
        if is_running and replica.node in site.destroyed_node_ids:
            raise ClusterError(f"node {name} is running; remove it without --destroyed")
        was_retiring = previous is not None and replica in previous.retiring
        has_left = was_retiring and bool(members) and replica.node not in members
        if not (is_running or has_left) and replica.node not in site.destroyed_node_ids:
            raise ClusterError(
                f"node {name} is down; start it or, if it will never run again, "
                "pass --destroyed to remove-node or replace-node"
            )
    leaving_ids = {item.node for item in previous_replicas if item not in sector.replicas}
    replaces_destroyed = bool(leaving_ids) and leaving_ids <= set(site.destroyed_node_ids)
    for replica in sector.replicas:
        if replaces_destroyed and replica in previous_replicas:
            continue
        status = view.get_sector_status(replica.node, sector.id)
        # The joining replica of a stalled move has no vote, and is therefore not ready.
        is_joining = bool(members) and replica.node not in members
        is_ready = status is not None and (status.replication.is_ready or is_joining)
        if replica.node not in view.reachable_ids - view.refused_ids or (
            replica in previous_replicas and not is_ready
        ):
            raise ClusterError(
                f"sector {sector.id} cannot gain a replica while node "
                f"{site.get_node(replica.node).name} is down or not ready"
            )


def describe_uncertain_frames(name: str, replicas: Iterable[ReplicaStatus]) -> str | None:
    """Return the remedy if none of the replicas of the sector name can prove some frames."""
    if frame_count := min((replica.uncertain_frame_count for replica in replicas), default=0):
        return (
            f"sector {name}: {frame_count} frames may exist only on data directories that "
            "were replaced; bring those back, or run `polefuse site restore`"
        )
    return None


def describe_obstacle(site: Site, sector: Sector, view: ClusterView) -> str | None:
    """Return the fault that keeps sector from completing a change, with its remedy."""
    remedy = "and repeat the command, or pass --destroyed to remove-node or replace-node"
    if down_ids := view.list_down_members(site, sector):
        return f"node {site.get_node(down_ids[0]).name} is down; start it {remedy}"
    if refused_ids := view.refused_ids.intersection(
        i.node for i in sector.replicas + sector.retiring
    ):
        name = site.get_node(min(refused_ids)).name
        return f"the data directory of node {name} is of another generation; see `polefuse status`"
    statuses = (view.get_sector_status(node, sector.id) for node in sector.node_ids)
    replicas = [status.replication for status in statuses if status]
    # A replica that has started before its peers is not cut off from them.
    isolated_ids = view.list_isolated_members(sector)
    is_starting = len(replicas) == 1 and view.reachable_ids.issuperset(sector.node_ids)
    if not is_starting and (down_ids := view.list_down_members(site, sector, isolated_ids)):
        name = site.get_node(next(node for node in down_ids if node in isolated_ids)).name
        return (
            f"node {name} is cut off from its peers; reconnect it {remedy} after stopping that node"
        )
    for node in sector.node_ids:
        status = view.get_sector_status(node, sector.id)
        if status and (error := status.replication.disk_error):
            return (
                f"node {site.get_node(node).name} has a disk error ({error}); correct it {remedy} "
                "after stopping that node"
            )
    if sector.retiring and (problem := describe_uncertain_frames(sector.name, replicas)):
        return f"{problem}, and repeat the command"
    return None


def list_pending_work(
    site: Site, sector: Sector, view: ClusterView, *, includes_move: bool = True
) -> Iterator[PendingWork]:
    """Yield what has to happen before sector is as site says.

    Without includes_move, the revision must be in force, but the history copy may continue.
    """
    retiring = sector.retiring if includes_move else ()
    required_down_ids = view.list_down_members(site, sector)
    # Once the revision is in force, only a move needs an isolated replica, as it needs a down one.
    isolated_ids = set(view.list_isolated_members(sector))
    if retiring:
        isolated_ids -= {*view.list_down_members(site, sector, isolated_ids)}
    excused_ids = isolated_ids if view.is_revision_in_force(site, sector) else set()
    for replica in sector.replicas + retiring:
        subject = f"sector {sector.id} on node {site.get_node(replica.node).name}"
        status = view.get_sector_status(replica.node, sector.id)
        if replica.node not in view.reachable_ids:
            if replica in sector.replicas and replica.node in required_down_ids:
                yield PendingWork(f"{subject} is unreachable")
        elif replica.node in excused_ids:
            continue
        elif status is None or status.worker != replica.worker:
            yield PendingWork(f"{subject} has not started")
        elif replica in retiring:
            if not status.replication.is_retired:
                yield PendingWork(f"{subject} has not retired")
        elif status.replication.revision < site.revision:
            yield PendingWork(f"{subject} has not reached revision {site.revision}")
        elif not status.replication.is_ready and (retiring or not status.replication.disk_error):
            yield PendingWork(f"{subject} is not ready")
        elif retiring and (frame_count := status.replication.missing_frame_count):
            yield PendingWork(f"{subject} lacks history", frame_count)
