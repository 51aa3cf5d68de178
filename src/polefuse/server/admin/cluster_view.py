"""The state of a running site, and how far its sectors have followed a change."""

import time
from collections.abc import Callable, Iterator
from typing import Final

from polefuse.config.site import Node, Sector, Site
from polefuse.server.admin.cluster_client import ClusterClient, ClusterError, Failure
from polefuse.server.status import HostedSectorStatus, NodeStatus

_POLL_INTERVAL_S: Final = 0.25
_REPORT_INTERVAL_S: Final = 5.0
# Copying history may take hours, so the timeout applies to the time without any progress.
_STALL_TIMEOUT_S: Final = 120.0
# The first pending replica may only be waiting for another one of its sector.
_MAX_LISTED_REPLICA_COUNT: Final = 4
# Long enough for a node's restart.
_UNREACHABLE_TIMEOUT_S: Final = 10.0


class ClusterView:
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


def wait_for_sectors(
    client: ClusterClient, site: Site, sectors: list[Sector], report: Callable[[str], None]
) -> int:
    """Wait until sectors are as site says, and return how many are; the others have lost a node.

    Raise ClusterError if nothing progresses, or if a move needs a node that is down.
    """
    previous_pending: list[str] = []
    progress_s = reachable_s = report_s = time.monotonic()
    while sectors:
        view = ClusterView(client.fetch_statuses(site.nodes))
        pending = [text for sector in sectors for text in list_pending_work(site, sector, view)]
        if not pending:
            break
        now_s = time.monotonic()
        member_ids = {node for sector in sectors for node in sector.node_ids}
        if not (down_ids := member_ids - view.reachable_ids):
            reachable_s = now_s
        elif now_s - reachable_s > _UNREACHABLE_TIMEOUT_S:
            if any(sector.retiring and not view.reaches_replicas(sector) for sector in sectors):
                raise ClusterError(
                    f"node {site.get_node(min(down_ids)).name} is down; start it and repeat "
                    "the command, or pass --destroyed to remove-node or replace-node"
                )
            sectors = list(filter(view.reaches_replicas, sectors))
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
            report(f"Waiting for {len(pending)} replica(s); {pending[0]}")
        time.sleep(_POLL_INTERVAL_S)
    return len(sectors)


def check_move(site: Site, previous: Sector | None, sector: Sector, view: ClusterView) -> None:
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


def list_pending_work(site: Site, sector: Sector, view: ClusterView) -> Iterator[str]:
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
