"""A replica that restarts alone with a slow clock serves the abstains that it has saved."""

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import ReadStatus
from polefuse.results.rows import has_any_result
from tests.support.sector_cluster import start_cluster


def test_saved_abstain_is_not_in_the_future_of_a_slow_clock():
    cluster = start_cluster()
    cluster.filter_uplink = lambda _: None
    cluster.run_frames(20)
    frame = cluster.frame - 5
    cluster.run_frames(50)
    assert not has_any_result(cluster.outcomes[frame])
    cluster.replicas.clear()
    cluster.pole_skews_ns[None] = -3600 * SECOND_NS  # The replicas read the clock of no pole.
    cluster.start_replica(0, disk=cluster.disks[0])
    cluster.run_frames(30)
    [answer] = cluster.read_frames([frame])
    assert (answer.status, list(answer.outcomes)) == (ReadStatus.FOUND, [cluster.outcomes[frame]])
