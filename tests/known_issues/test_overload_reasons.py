"""The reason that is saved for the frames of an overload."""

from polefuse.results.packing import unpack_outcome
from polefuse.results.tables import AbstainReason
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.sector.shared_workers import SharedWorkers


@mark_known_issue("the member that fills missed frames considers only its own load")
def test_overload_of_two_nodes_is_not_saved_as_an_outage():
    workers = SharedWorkers()
    for worker in workers.workers[:2]:
        worker.cost_factor = 8.0
    frames = workers.run_frames(55)
    workers.set_cost_factor(0.5)
    workers.run_frames(60)
    outcomes = [cluster.outcomes.get(frame) for cluster in workers.clusters for frame in frames]
    outcomes = list(filter(None, outcomes))
    check_precondition(outcomes, "frames of the overload were delivered")
    assert AbstainReason.OUTAGE not in {
        unpack_outcome(item).abstain_reasons[0] for item in outcomes
    }
