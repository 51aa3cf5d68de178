import random
from collections import Counter

import pytest

from polefuse.constants import FRAMES_PER_SECOND, GRANT_WINDOW_FRAMES
from polefuse.planner.modes import PlanMode
from polefuse.replication.limits import GRANT_HORIZON_FRAMES, WINDOW_LEAD_FRAMES
from polefuse.sector import proposer
from polefuse.wire.downlink import GRANT_TYPE, parse_downlink_header
from tests.support.sector_cluster import (
    RADIO_DELAY_NS,
    inspect_traffic,
    list_fused_poles,
    list_overruns,
    start_cluster,
)

ALL_POLES = set(range(8))


def sum_granted_bytes(cluster):
    """Return the byte limits of distinct grants by frame, given one grant per pole and frame."""
    grants, _ = inspect_traffic(cluster)
    columns = (grants[name].tolist() for name in ("frame", "pole", "grant_id", "byte_limit"))
    distinct, totals = set(zip(*columns, strict=True)), Counter()
    assert len({(frame, pole) for frame, pole, _, _ in distinct}) == len(distinct)
    for frame, _, _, byte_limit in distinct:
        totals[frame] += byte_limit
    return totals


def assert_all_poles_fused(outcomes):
    assert [list_fused_poles([outcome]) for outcome in outcomes] == [ALL_POLES] * len(outcomes)


def test_pole_gets_one_datagram_per_window_if_the_budget_does_not_bind():
    cluster = start_cluster()
    cluster.downlink.clear()
    assert_all_poles_fused(cluster.run_frames(4 * GRANT_WINDOW_FRAMES))
    counts = Counter(item.pole for item in cluster.downlink if item.datagram[0] == GRANT_TYPE)
    assert counts == dict.fromkeys(ALL_POLES, 4)


@pytest.mark.parametrize("lost_count", [1, 2])
def test_lost_window_grant_is_repeated_before_its_first_frame(lost_count):
    cluster, counts = start_cluster(), Counter()

    def lose_first_copies(item):
        counts[item.pole] += item.datagram[0] == GRANT_TYPE
        return None if counts[item.pole] % (lost_count + 1) else RADIO_DELAY_NS

    cluster.filter_downlink = lose_first_copies
    assert_all_poles_fused(cluster.run_frames(20))
    assert not list_overruns(cluster)


@pytest.mark.parametrize("bundle", ["compact", "dense"])
@pytest.mark.parametrize("boot_offset_frames", range(0, 20, 2))
def test_rebooted_poles_are_fused_once_the_earlier_windows_end_without_a_second_grant(
    boot_offset_frames, bundle
):
    cluster = start_cluster(bundle=bundle)
    cluster.run_frames(boot_offset_frames)
    granted_boots = {parse_downlink_header(item.datagram).boot_id for item in cluster.downlink}

    open_paths = set()  # a rebooted pole has a new address

    def open_path(item):
        open_paths.add((item.pole, item.node))
        return RADIO_DELAY_NS

    def lose_first_grant(item):
        header = parse_downlink_header(item.datagram)
        if (item.pole, item.node) not in open_paths:
            return None
        if header.datagram_type != GRANT_TYPE or header.boot_id in granted_boots:
            return RADIO_DELAY_NS
        granted_boots.add(header.boot_id)
        return None

    cluster.filter_uplink, cluster.filter_downlink = open_path, lose_first_grant
    for pole in ALL_POLES:
        cluster.boot_pole(pole)
    cluster.run_frames(2)  # the uploads of the earlier boots
    frame_count = 2 * FRAMES_PER_SECOND - 2 + WINDOW_LEAD_FRAMES - 1
    assert list_fused_poles(cluster.run_frames(frame_count)) == ALL_POLES
    assert max(sum_granted_bytes(cluster).values()) <= cluster.settings.sector.budget_bytes


def test_no_window_reaches_into_an_epoch_with_a_lower_budget(monkeypatch):
    # A proposer with an old site file learns the budget only from the epoch.
    monkeypatch.setattr("polefuse.sector.proposer.FrameProposer.set_target", lambda *_: None)
    cluster = start_cluster()
    cluster.change_sector(budget_mbit_s=0.1)
    while cluster.get_status().replica.is_reconfiguring:
        cluster.run_frames(1)
    first_frame = cluster.frame
    cluster.run_frames(GRANT_HORIZON_FRAMES)
    totals = sum_granted_bytes(cluster)
    for frame in range(first_frame - GRANT_HORIZON_FRAMES, first_frame + GRANT_HORIZON_FRAMES):
        assert totals[frame] > 0
        assert (totals[frame] <= 1250) == (frame >= first_frame)


def test_lower_and_higher_budgets_apply_while_a_member_is_down():
    cluster = start_cluster()
    del cluster.replicas[cluster.owner_node]
    cluster.run_frames(10)
    cluster.change_sector(budget_mbit_s=0.1)
    first_frame = cluster.frame + GRANT_HORIZON_FRAMES + 1
    cluster.run_frames(30)
    totals = sum_granted_bytes(cluster)
    assert all(0 < totals[frame] <= 1250 for frame in range(first_frame, cluster.frame))
    cluster.change_sector(budget_mbit_s=50)
    cluster.run_frames(30)
    assert cluster.get_status().budget_bytes == 625_000


def test_standby_continues_the_windows_of_a_dead_primary():
    cluster = start_cluster()
    del cluster.replicas[cluster.owner_node]
    first_frame = cluster.frame
    assert_all_poles_fused(cluster.run_frames(20)[6:])
    totals = sum_granted_bytes(cluster)
    assert min(totals[first_frame + age] for age in range(20)) > 0.9 * totals[first_frame]


@pytest.mark.parametrize(
    ("bundle", "budget_mbit_s"), [("compact", 1.6), ("dense", 1.6), ("dense", 0.9)]
)
def test_mode_changes_and_a_takeover_cause_no_overrun_and_no_gap(
    bundle, budget_mbit_s, monkeypatch
):
    cluster, generator = start_cluster(bundle=bundle, budget_mbit_s=budget_mbit_s), random.Random(1)
    for step in range(30):
        mode = generator.choice(list(PlanMode))
        monkeypatch.setattr(proposer, "choose_plan_mode", lambda *_, mode=mode: mode)
        if step == 20:
            del cluster.replicas[cluster.owner_node]
        for outcome in cluster.run_frames(generator.randint(1, 7)):
            assert list_fused_poles([outcome]) and not outcome.abstain_reasons.any()
    assert max(sum_granted_bytes(cluster).values()) <= cluster.settings.sector.budget_bytes
    assert not list_overruns(cluster)


def test_minimal_mode_gives_dense_poles_windows_and_half_the_frames(monkeypatch):
    monkeypatch.setattr(proposer, "choose_plan_mode", lambda *_: PlanMode.MINIMAL)
    cluster = start_cluster(bundle="dense")
    cluster.run_frames(60)  # until hellos have given both receivers every address
    cluster.downlink.clear()
    outcomes = cluster.run_frames(4 * GRANT_WINDOW_FRAMES)
    assert {len(list_fused_poles([outcome])) for outcome in outcomes} == {4}
    counts = Counter(item.pole for item in cluster.downlink if item.datagram[0] == GRANT_TYPE)
    assert counts == dict.fromkeys(ALL_POLES, 4)
    assert not any(cluster.get_status().counters.drop_counts.values())
