from random import Random

import numpy as np
import pytest

from polefuse.config.site import Replica
from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.results.packing import unpack_outcome
from polefuse.results.tables import AbstainReason
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import parse_hello
from tests.support.pole.detectors import Detector, DetectorCluster, list_pedestrians
from tests.support.sector.ownership import assert_fresh_results, run_overload
from tests.support.sector_cluster import (
    RADIO_DELAY_NS,
    inspect_traffic,
    list_fused_poles,
    list_overruns,
    start_cluster,
)


def compute_retained_id_fraction(before, after):
    confident_ids = before.objects.object_ids[before.objects.scores > 0.8]
    return np.isin(confident_ids, after.objects.object_ids).mean()


@pytest.mark.parametrize("routing", ["pair", "spread"])
@pytest.mark.parametrize("offset_frames", [0.1, 0.3, 0.5, 0.9])
def test_standby_publishes_every_frame_with_its_own_tokens_and_object_ids(offset_frames, routing):
    cluster = start_cluster(routing=routing)
    before = cluster.run_frames(1 + offset_frames)[-1]
    del cluster.replicas[dead_node := cluster.owner_node]
    outcomes = cluster.run_frames(8)
    assert_fresh_results(cluster, outcomes)
    assert compute_retained_id_fraction(before, outcomes[2]) > 0.9
    # Only the dead node's share of the uploads is lost.
    assert min(len(list_fused_poles([item])) for item in outcomes) >= 4 + (routing == "spread")
    assert dead_node not in cluster.get_status().receivers
    assert len(list_fused_poles(outcomes[-1:])) == 8
    assert not list_overruns(cluster)


@pytest.mark.parametrize(("routing", "receiver_count"), [("pair", 2), ("spread", 3)])
def test_restarted_primary_receives_uploads_and_owns_the_sector_again(routing, receiver_count):
    cluster = start_cluster(routing=routing)
    del cluster.replicas[primary := cluster.owner_node]
    cluster.run_frames(10)
    cluster.start_replica(primary)
    assert_fresh_results(cluster, cluster.run_frames(80))
    assert cluster.owner_node == primary
    assert cluster.get_status().receivers == cluster.settings.members[:receiver_count]


@pytest.mark.parametrize("routing", ["pair", "spread"])
@pytest.mark.parametrize("offset_frames", [0.1, 0.9])
def test_primary_that_learns_no_decision_publishes_no_false_abstain(offset_frames, routing):
    cluster = start_cluster(routing=routing)
    cluster.run_frames(offset_frames)
    owner = cluster.owner_node
    cluster.cut_links = {(node, owner) for node in cluster.replicas}
    lost_frame = cluster.frame + 2 + round(offset_frames)
    cluster.filter_uplink = lambda item: (
        None if item.pole < 4 and cluster.frame == lost_frame else RADIO_DELAY_NS
    )
    outcomes = cluster.run_frames(6)
    cluster.cut_links = set()
    outcomes += cluster.run_frames(10)
    assert not any(item.abstain_reasons.any() for item in outcomes)
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS


def test_standby_continues_the_evidence_of_slow_cameras_whose_uploads_are_lost():
    cluster = DetectorCluster(
        [[Detector(list_pedestrians, rate_hz=2, phase_s=0.08, delay_s=0)]] * 2
    )
    cluster.run_frames(0.9)
    while cluster.run_frames(1)[-1].evidence_age_ms[0] < 200:
        pass
    del cluster.replicas[cluster.owner_node]
    cluster.filter_uplink = lambda _: None
    reasons = [outcome.abstain_reasons[0] for outcome in cluster.run_frames(5)]
    assert not any(reasons[:2]) and all(reasons[2:])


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


def test_abstaining_intersection_with_a_slow_link_is_awaited_after_a_takeover():
    cluster = start_cluster(spare_count=8)
    cluster.change_sector(intersections=cluster.all_intersections)
    for pole in range(8, 40):
        cluster.boot_pole(pole)
    cluster.filter_uplink = lambda item: RADIO_DELAY_NS + 50 * MILLISECOND_NS * (item.pole < 4)
    cluster.run_frames(120)
    del cluster.replicas[cluster.owner_node]
    cluster.run_frames(5)
    delay_uplink = cluster.filter_uplink
    cluster.filter_uplink = lambda item: None if item.pole < 4 else RADIO_DELAY_NS
    cluster.run_frames(4)
    cluster.filter_uplink = delay_uplink
    assert not any(outcome.abstain_reasons.any() for outcome in cluster.run_frames(30)[6:])


def test_pair_routing_uses_all_replicas_while_most_poles_skip_frames():
    cluster, receiver_counts = start_cluster(budget_mbit_s=0.03), []
    assert len(cluster.get_status().receivers) == 3
    for _ in range(60):
        plan = cluster.replicas[0]._ingest.collections[cluster.frame].plan
        receiver_counts.append(len(plan.receivers))
        assert receiver_counts[-1] == (3 if len(plan.frame_grants.pole_rows) < 0.7 * 8 else 2)
        cluster.run_frames(1)
    assert receiver_counts.count(3) > 30


def test_restarted_primary_does_not_close_frames_early_after_its_own_takeovers():
    """The frames of its previous run were decided late, which says nothing about its commits."""
    cluster = start_cluster()
    cluster.run_frames(20)
    cluster.start_replica(primary := cluster.owner_node)
    while cluster.get_status(primary).counters.proposed_frame_count == 0:
        cluster.run_frames(1)
    cluster.filter_uplink = lambda item: 100 * MILLISECOND_NS
    assert_fresh_results(cluster, cluster.run_frames(5))


@pytest.mark.parametrize(
    ("routing", "max_abstain_count"), [("pair", 0), ("spread", 0), ("owner", 6)]
)
@pytest.mark.parametrize("filter_name", ["filter_uplink", "filter_downlink"])
def test_sector_recovers_when_primary_loses_its_poles(routing, max_abstain_count, filter_name):
    cluster = start_cluster(routing=routing)
    cluster.run_frames(50)
    primary = cluster.owner_node
    setattr(cluster, filter_name, lambda item: None if item.node == primary else RADIO_DELAY_NS)
    outcomes = cluster.run_frames(25)
    assert sum(outcome.abstain_reasons.any() for outcome in outcomes) <= max_abstain_count
    assert len(list_fused_poles(outcomes[-1:])) == 8
    assert routing != "owner" or cluster.owner_node != primary
    assert filter_name == "filter_downlink" or primary not in cluster.get_status().receivers


@pytest.mark.parametrize("kill_offset_frames", [1, 2, 5])
def test_evidence_age_of_blind_intersection_continues_across_takeover(kill_offset_frames):
    cluster = start_cluster()
    cluster.run_frames(0.95 + cluster.settings.layout.phase_ns / FRAME_PERIOD_NS)
    cluster.filter_uplink = lambda item: (
        None if item.pole < 4 and not parse_hello(item.datagram) else RADIO_DELAY_NS
    )
    outcomes = cluster.run_frames(kill_offset_frames)
    del cluster.replicas[cluster.owner_node]
    outcomes += cluster.run_frames(8)
    for age_frames, outcome in enumerate(outcomes, 1):
        assert outcome.evidence_age_ms.tolist() == [100 * age_frames, 0]
        assert outcome.abstain_reasons.tolist() == [AbstainReason.NO_EVIDENCE * (age_frames > 2), 0]
    blind = cluster.get_status().intersections[0]
    assert (blind.abstain_reason, blind.evidence_age_ms) == ("no_evidence", 100 * len(outcomes))


def assert_recovery(cluster, bundle):
    """Check that the usual load is back 4 s after the end of run_overload."""
    cluster.timer_lags_ns = dict.fromkeys(range(3), 0)
    recovered = cluster.run_frames(60)[-20:]
    assert not any(item.abstain_reasons.any() for item in recovered)
    # Grants follow the traffic, so the reference is the same frames without an overload.
    expected = start_cluster(bundle=bundle).run_frames(120)[-20:]
    token_bytes = [
        sum(item.tokens.rates.sum() for item in items) for items in (recovered, expected)
    ]
    assert token_bytes[0] > 0.8 * token_bytes[1]


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_workers_that_thinning_relieves_stop_abstaining(bundle):
    cluster = start_cluster(bundle=bundle)
    _, outcomes = run_overload(cluster, upload_lag_ms=130, frame_lag_ms=0)
    assert not any(item.abstain_reasons.any() for item in outcomes[15:])
    assert max(list(cluster.latencies_ns.values())[5:]) < DEADLINE_NS
    assert_recovery(cluster, bundle)


def test_saturated_workers_that_meet_their_deadlines_stop_abstaining():
    cluster = start_cluster(bundle="dense")
    normal_bytes, outcomes = run_overload(cluster, 30, frame_lag_ms=130)
    assert not any(item.abstain_reasons.any() for item in outcomes[-30:])
    assert len(outcomes) >= 58
    assert max(item.tokens.rates.sum() for item in outcomes[-30:]) < normal_bytes / 2
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS
    assert_recovery(cluster, "dense")


def test_overloaded_workers_abstain_on_time_and_recover():
    cluster = start_cluster(bundle="dense")
    normal_bytes, outcomes = run_overload(cluster, upload_lag_ms=30, frame_lag_ms=160)
    assert {item.abstain_reasons[0] for item in outcomes[-30:]} == {
        AbstainReason.NONE,
        AbstainReason.OVERLOAD,
    }
    assert len(outcomes) >= 58
    assert max(item.tokens.rates.sum() for item in outcomes[-30:]) < normal_bytes / 2
    onset_frame_count = 5
    assert max(list(cluster.latencies_ns.values())[onset_frame_count:]) < DEADLINE_NS
    assert_recovery(cluster, "dense")


@pytest.mark.parametrize("lag_ms", [30, 60, 100])
def test_one_slow_node_causes_no_abstain(lag_ms):
    cluster = start_cluster()
    cluster.timer_lags_ns[cluster.owner_node] = lag_ms * MILLISECOND_NS
    assert_fresh_results(cluster, cluster.run_frames(30))


def test_added_intersection_is_served_without_disturbing_the_others():
    cluster = start_cluster(spare_count=1)
    cluster.change_sector(intersections=cluster.all_intersections)
    for pole in range(8, 12):
        cluster.boot_pole(pole)
    outcomes = cluster.run_frames(50)
    assert_fresh_results(cluster, outcomes)
    index = [len(outcome.intersection_ids) for outcome in outcomes].index(3)
    assert compute_retained_id_fraction(outcomes[index - 1], outcomes[index]) > 0.9
    assert len(list_fused_poles(outcomes[-1:])) == 12
    assert not list_overruns(cluster)


def test_lower_budget_applies_from_its_epoch(monkeypatch):
    # A proposer with an old site file learns the budget only from the epoch.
    monkeypatch.setattr("polefuse.sector.proposer.FrameProposer.set_target", lambda *_: None)
    cluster = start_cluster(bundle="dense")
    cluster.change_sector(budget_mbit_s=0.4)
    while cluster.get_status().replica.is_reconfiguring:
        cluster.run_frames(1)
    first_frame = cluster.frame
    cluster.run_frames(3)
    grants, _ = inspect_traffic(cluster)
    for frame in range(first_frame - 1, first_frame + 4):
        rows = grants["frame"] == frame
        total = sum(
            dict(zip(grants["pole"][rows], grants["byte_limit"][rows], strict=True)).values()
        )
        assert (0 < total <= 5000) == (frame >= first_frame)


# With two receivers, the third member gets only a hello every 6 s.
@pytest.mark.parametrize(("routing", "hello_frames"), [("spread", 0), ("pair", 50)])
def test_poles_learn_replacement_replica_from_the_service(routing, hello_frames):
    cluster = start_cluster(routing=routing)
    old_primary, *others = cluster.settings.sector.replicas
    cluster.change_sector(replicas=(Replica(3, 0), *others))
    cluster.start_replica(3)
    outcomes = cluster.run_frames(70)
    del cluster.replicas[old_primary.node]
    cluster.uplink.clear()
    assert_fresh_results(cluster, outcomes + cluster.run_frames(10))
    assert cluster.owner_node == 3
    assert all(agent.replicas == cluster.settings.addresses for agent in cluster.agents.values())
    assert_fresh_results(cluster, cluster.run_frames(hello_frames))
    assert cluster.count_drops(*DropReason) == 0
    assert {item.node for item in cluster.uplink} == set(cluster.settings.members)


def test_frame_waits_for_the_first_sector_wide_delay_spike():
    cluster = start_cluster()
    cluster.filter_uplink = lambda item: 100 * MILLISECOND_NS
    assert_fresh_results(cluster, cluster.run_frames(4))


def test_every_frame_is_on_time_while_all_nodes_lag_by_30_ms():
    cluster = start_cluster(bundle="dense")
    cluster.timer_lags_ns = dict.fromkeys(range(3), 30 * MILLISECOND_NS)
    assert len(cluster.run_frames(30)) >= 29
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS


def test_owner_with_slow_commits_still_waits_for_a_sector_wide_delay_spike(monkeypatch):
    monkeypatch.setattr("tests.support.sector_cluster.DISK_DELAY_NS", 42 * MILLISECOND_NS)
    cluster = start_cluster()
    cluster.filter_uplink = lambda item: 100 * MILLISECOND_NS
    assert_fresh_results(cluster, cluster.run_frames(8))


def list_full_frames_after_thinning():
    """Return for each of the last 60 frames whether it has all poles, while one member lags."""
    cluster = start_cluster()
    cluster.timer_lags_ns = dict.fromkeys(range(3), 120 * MILLISECOND_NS)
    cluster.run_frames(8)
    cluster.timer_lags_ns = dict.fromkeys(range(3), 50 * MILLISECOND_NS)
    assert len(list_fused_poles(cluster.run_frames(60)[-1:])) < 8
    busy_node = cluster.owner_node
    cluster.timer_lags_ns = dict.fromkeys(range(3), 0) | {busy_node: 50 * MILLISECOND_NS}
    is_full = [len(list_fused_poles([outcome])) == 8 for outcome in cluster.run_frames(120)[-60:]]
    assert cluster.owner_node != busy_node
    return is_full


def test_lagging_standby_costs_no_uploads():
    assert all(list_full_frames_after_thinning())


@pytest.mark.parametrize("offset_frames", [0.1, 0.3, 0.5, 0.9])
def test_owner_that_stops_receiving_publishes_no_frame_without_tokens(offset_frames):
    cluster = start_cluster()
    cluster.run_frames(offset_frames)
    primary = cluster.owner_node
    cluster.cut_links = {(node, primary) for node in cluster.replicas}
    cluster.filter_uplink = lambda item: None if item.node == primary else RADIO_DELAY_NS
    outcomes = cluster.run_frames(10)
    assert len(outcomes) >= 9
    assert_fresh_results(cluster, outcomes)


def test_restarted_primary_proposes_no_frame_during_its_warm_up():
    cluster = start_cluster()
    cluster.run_frames(30)
    cluster.start_replica(primary := cluster.owner_node)
    assert_fresh_results(cluster, cluster.run_frames(30))
    assert cluster.get_status(primary).counters.proposed_frame_count == 0


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_owner_does_not_wait_for_a_dead_receiver(bundle):
    cluster = start_cluster(bundle=bundle)
    del cluster.replicas[cluster.settings.members[1]]
    cluster.run_frames(10)
    assert max(cluster.latencies_ns.values()) < 150 * MILLISECOND_NS


def test_standby_without_uploads_leaves_the_frame_to_a_slow_owner():
    cluster = start_cluster()
    del cluster.replicas[third_node := cluster.settings.members[2]]
    cluster.run_frames(20)
    cluster.start_replica(third_node)
    cluster.timer_lags_ns[cluster.owner_node] = 65 * MILLISECOND_NS
    cluster.filter_uplink = lambda item: 100 * MILLISECOND_NS
    assert_fresh_results(cluster, cluster.run_frames(6))


@pytest.mark.parametrize("priority", [1, 2])
def test_owner_that_misses_one_peer_keeps_the_other_as_a_receiver(priority):
    cluster = start_cluster()
    primary, peer = cluster.owner_node, cluster.settings.members[priority]
    cluster.cut_links = {(primary, peer), (peer, primary)}
    cluster.run_frames(40)
    del cluster.replicas[primary]
    assert_fresh_results(cluster, cluster.run_frames(12))


def test_primary_without_credentials_does_not_own_frames_until_it_has_them():
    cluster = start_cluster()
    replica = cluster.replicas[primary := cluster.owner_node]
    keys = {pole: session.key.secret for pole, session in replica._sessions.by_pole.items()}
    replica.set_pole_keys({})
    replica.set_can_own(False)
    cluster.run_frames(15)
    for _ in range(200):  # longer than the first back-offs of a starved owner
        assert not cluster.run_frames(1)[-1].abstain_reasons[:2].any()
        assert cluster.owner_node != primary
    replica.set_pole_keys(keys)
    replica.set_can_own(True)
    assert not any(item.abstain_reasons[:2].any() for item in cluster.run_frames(80))
    assert cluster.owner_node == primary


def test_network_stall_that_ends_well_before_the_deadline_leaves_no_frame_without_tokens():
    cluster = start_cluster()
    del cluster.replicas[2]
    cluster.run_frames(30.9)
    cluster.filter_uplink = lambda _: 130 * MILLISECOND_NS
    assert all(list_fused_poles([outcome]) for outcome in cluster.run_frames(5))


def test_sector_stays_with_its_primary_while_no_member_hears_a_pole():
    cluster = start_cluster()
    primary, cluster.filter_uplink = cluster.owner_node, lambda _: None
    cluster.run_frames(20)
    for _ in range(30):
        cluster.run_frames(5)
        assert cluster.owner_node == primary
    cluster.filter_uplink = lambda _: RADIO_DELAY_NS
    assert not any(item.abstain_reasons.any() for item in cluster.run_frames(20)[5:])


@pytest.mark.parametrize("loss", [0.15, 0.4])
def test_cut_off_primary_saves_no_false_reason_beside_busy_standbys(loss):
    """An intersection with an upload in one of the two previous results has evidence."""
    for seed in range(12):
        cluster, random = start_cluster(routing="spread"), Random(seed)
        cluster.run_frames(random.random())
        owner, first_frame = cluster.owner_node, cluster.frame
        peers = {*cluster.replicas} - {owner}
        cluster.timer_lags_ns.update(dict.fromkeys(peers, 80 * MILLISECOND_NS))
        cluster.cut_links = {(node, owner) for node in peers}
        cluster.filter_uplink = lambda item, owner=owner, random=random: (
            None if item.node == owner and random.random() < 2 * loss else RADIO_DELAY_NS
        )
        cluster.run_frames(random.uniform(3, 7))
        cluster.cut_links = set()
        cluster.run_frames(10)
        frames = range(first_frame, first_frame + 8)
        outcomes = [cluster.read_outcome(cluster.outcomes[frame]) for frame in frames]
        for *earlier, outcome in zip(outcomes, outcomes[1:], outcomes[2:], strict=False):
            has_evidence = np.any([item.evidence_age_ms == 0 for item in earlier], axis=0)
            assert AbstainReason.NO_EVIDENCE not in outcome.abstain_reasons[has_evidence]
