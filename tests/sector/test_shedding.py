import pytest

from polefuse.constants import MILLISECOND_NS
from polefuse.server.sector.shedding import is_frame_admitted
from tests.sector.cluster import start_cluster
from tests.sector.shared_workers import SharedWorkers


@pytest.mark.parametrize("frame_share", [0.1, 0.5, 0.9, 1.0])
@pytest.mark.parametrize("phase_ms", [0, 37, 99])
def test_every_sector_gets_its_share_of_any_three_seconds(frame_share, phase_ms):
    frames = range(17_994_155_116, 17_994_157_116)
    flags = [is_frame_admitted(frame, phase_ms * MILLISECOND_NS, frame_share) for frame in frames]
    assert all(flags) == (frame_share == 1)
    assert all(abs(sum(flags[start : start + 30]) - 30 * frame_share) <= 2 for start in range(1970))


def test_busy_standby_makes_the_owner_grant_less():
    granted_bytes = []
    for utilization in (0.5, 1.0):
        cluster = start_cluster(bundle="dense")
        for _ in range(60):
            cluster.worker_loads[cluster.settings.members[1]].utilization = utilization
            assert not any(item.abstain_reasons.any() for item in cluster.run_frames(1))
        counters = cluster.get_status().counters
        assert (counters.economy_frame_count > 20) == (utilization > 0.65)
        granted_bytes.append(counters.granted_bytes)
    assert granted_bytes[1] < granted_bytes[0]


# A cost factor of 1.65 saturates three workers, and 1.35 saturates two.
@pytest.mark.parametrize(
    ("cost_factor", "dead_nodes", "min_result_share"),
    [(2.0, (), 0.35), (2.6, (), 0.1), (1.7, (0,), 0.4)],
)
def test_overloaded_workers_abstain_on_time_for_the_excess(
    cost_factor, dead_nodes, min_result_share
):
    workers = SharedWorkers()
    for node in dead_nodes:
        workers.kill_node(node)
    workers.set_cost_factor(cost_factor)
    workers.run_frames(40)
    overloaded_frames = workers.run_frames(50)
    workers.set_cost_factor(1.0)
    recovered_frames = workers.run_frames(50)[35:47]
    shares = workers.compute_outcome_shares(overloaded_frames)
    assert shares["late"] < 0.05 and shares["result"] > min_result_share
    assert workers.compute_outcome_shares(recovered_frames).keys() == {"result"}
