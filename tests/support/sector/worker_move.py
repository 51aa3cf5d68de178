"""A move of a replica between two workers of its node, during which another node fails."""

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS
from tests.support.sector_cluster import start_cluster


def list_late_frames(offset_frames, failed_node, failure_delay_ms, move_duration_ms, moved_node=2):
    """Return the late or missing frames. Both durations count from the stop of the old run."""
    cluster = start_cluster()
    cluster.run_frames(30 + offset_frames)
    frames = range(cluster.frame - 2, cluster.frame + 20)
    vote_bound = cluster.replicas.pop(moved_node).vote_bound

    def start_replica():
        cluster.start_replica(moved_node, disk=cluster.disks[moved_node])
        cluster.replicas[moved_node].inherit_vote_bound(vote_bound)

    cluster.call_later(move_duration_ms * MILLISECOND_NS, start_replica)
    cluster.call_later(failure_delay_ms * MILLISECOND_NS, cluster.replicas.pop, failed_node, None)
    cluster.run_frames(25)
    return [key for key in frames if cluster.latencies_ns.get(key, 2 * DEADLINE_NS) > DEADLINE_NS]
