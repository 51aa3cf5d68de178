import pytest

from polefuse.constants import MILLISECOND_NS
from polefuse.planner.modes import PlanMode
from polefuse.server.sector.shedding import LoadShedder
from tests.sector.cluster import start_cluster
from tests.sector.shared_workers import SharedWorkers

COMMIT_MS = 20


def run_frame(shedder, lag_ms, decision_ms, cpu_share=0.0):
    """Return whether the frame was fused, and whether the frame that it plans was admitted."""
    shedder.observe_lag(lag_ms * MILLISECOND_NS)
    is_fused = shedder.admit_fusion((decision_ms - COMMIT_MS) * MILLISECOND_NS)
    is_admitted = shedder.admit_frame()
    shedder.observe_decision(decision_ms * MILLISECOND_NS, cpu_share, 0.0)
    return is_fused, is_admitted


def test_pause_sheds_nothing():
    shedder = LoadShedder()
    for lag_ms in [0, 5000, 40, 0, 0]:
        run_frame(shedder, lag_ms, 90 + lag_ms)
        assert shedder.plan_mode == PlanMode.NORMAL


@pytest.mark.parametrize(
    ("cpu_shares", "expected_mode"),
    [
        ([0.62] * 200, PlanMode.NORMAL),
        ([0.5] * 100 + [0.85] * 5, PlanMode.NORMAL),
        ([0.55] * 100 + [0.8] * 12, PlanMode.ECONOMY),
        ([0.7] * 100 + [0.58] * 200, PlanMode.ECONOMY),
        ([0.7] * 100 + ([0.45] * 15 + [0.6] * 5) * 3, PlanMode.NORMAL),
        ([0.95] + [0.5] * 29, PlanMode.MINIMAL),
        ([0.95] + [0.5] * 30, PlanMode.NORMAL),
    ],
)
def test_plan_mode_follows_the_cpu_share(cpu_shares, expected_mode):
    shedder = LoadShedder()
    for cpu_share in cpu_shares:
        assert run_frame(shedder, 0, 90, cpu_share) == (True, True)
    assert shedder.plan_mode == expected_mode


def test_busy_standby_makes_the_owner_grant_less():
    granted_bytes = []
    for cpu_share in (0.5, 0.85):
        cluster = start_cluster(bundle="dense")
        cluster.worker_loads[cluster.settings.members[1]].cpu_share = cpu_share
        assert not any(item.abstain_reasons.any() for item in cluster.run_frames(60))
        counters = cluster.get_status().counters
        assert (counters.economy_frame_count > 20) == (cpu_share > 0.65)
        granted_bytes.append(counters.granted_bytes)
    assert granted_bytes[1] < granted_bytes[0]


@pytest.mark.parametrize(
    ("decision_ms", "plan_mode"), [(140, PlanMode.NORMAL), (220, PlanMode.MINIMAL)]
)
def test_busy_worker_that_meets_its_deadlines_skips_no_frame(decision_ms, plan_mode):
    shedder = LoadShedder()
    for _ in range(100):
        assert run_frame(shedder, 50, decision_ms) == (True, True)
    assert shedder.plan_mode == plan_mode


def test_busy_worker_stops_skipping_frames_after_a_short_overload():
    shedder = LoadShedder()
    decisions_ms = [160] * 10 + [260, 280, 270] + [160] * 100
    is_served = [all(run_frame(shedder, 25, decision_ms)) for decision_ms in decisions_ms]
    assert not all(is_served) and all(is_served[-15:])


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
