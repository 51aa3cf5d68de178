"""Abstains although evidence had arrived, and abstains with a false reason."""

from polefuse.constants import MILLISECOND_NS
from polefuse.results.packing import unpack_outcome
from polefuse.results.tables import AbstainReason
from tests.known_issues.marks import mark_known_issue
from tests.sector.cluster import RADIO_DELAY_NS, list_fused_poles, start_cluster
from tests.sector.shared_workers import SharedWorkers
from tests.simulation.test_virtual_run import compute_report


@mark_known_issue("a round that finds no value for a frame over 400 ms old proposes `outage`")
def test_overload_of_connected_nodes_is_not_saved_as_an_outage():
    workers = SharedWorkers()
    workers.set_cost_factor(3.3)
    frames = workers.run_frames(40)
    workers.set_cost_factor(0.5)
    workers.run_frames(40)
    outcomes = [cluster.outcomes.get(frame) for cluster in workers.clusters for frame in frames]
    reasons = {unpack_outcome(packed).abstain_reasons[0] for packed in outcomes if packed}
    assert AbstainReason.OUTAGE not in reasons


@mark_known_issue("a primary counts no evidence from proposals whose decision it has not heard")
def test_primary_that_cannot_receive_does_not_deny_fused_evidence():
    for offset_frames in (0.1, 0.3, 0.5, 0.7, 0.9):
        cluster = start_cluster(routing="spread")
        cluster.run_frames(offset_frames)
        owner, first_frame = cluster.owner_node, cluster.frame
        cluster.cut_links = {(node, owner) for node in cluster.replicas}
        cluster.filter_uplink = lambda item, cluster=cluster, frame=first_frame + 2: (
            None if item.pole < 4 and cluster.frame == frame else RADIO_DELAY_NS
        )
        outcomes = cluster.run_frames(8)
        for index, outcome in enumerate(outcomes[2:]):
            if list_fused_poles(outcomes[index : index + 2]) & {0, 1, 2, 3}:
                assert outcome.abstain_reasons[0] != AbstainReason.NO_EVIDENCE


@mark_known_issue("an outcome does not record the uploads that say 'no new image'")
def test_failover_does_not_shorten_the_evidence_of_slow_sensors():
    for frame_count in (21.9, 22.9, 23.9):
        cluster = start_cluster()
        cluster.filter_view = lambda _, view, cluster=cluster: None if cluster.frame % 5 else view
        cluster.run_frames(frame_count)
        last_upload_frame = cluster.frame
        cluster.filter_uplink = lambda item: None if item.pole < 4 else RADIO_DELAY_NS
        del cluster.replicas[cluster.owner_node]
        cluster.run_frames(6)
        assert not unpack_outcome(cluster.outcomes[last_upload_frame + 2]).abstain_reasons[0]


@mark_known_issue("an owner that is the only receiver closes at 120 ms, even without any upload")
def test_network_stall_that_ends_well_before_the_deadline_leaves_no_frame_without_tokens():
    cluster = start_cluster()
    del cluster.replicas[2]
    cluster.run_frames(30.9)
    cluster.filter_uplink = lambda _: 130 * MILLISECOND_NS
    assert all(list_fused_poles([outcome]) for outcome in cluster.run_frames(5))


@mark_known_issue("an intersection with few grants can lose all of three frames' uploads")
def test_small_budget_causes_no_abstain_without_a_fault():
    site = {"intersections": 25, "budget_mbit_s": 0.25}
    assert compute_report({"duration_s": 6, "site": site}).abstain_counts == {}
