"""Poles change their bundle and their key while the sector runs."""

import pytest
from msgspec.structs import replace

from polefuse.constants import DEADLINE_NS
from polefuse.pole import NoView
from tests.support.sector_cluster import (
    RADIO_DELAY_NS,
    get_bundle,
    list_fused_poles,
    list_overruns,
    start_cluster,
)

ALL_POLES = set(range(8))


def run_without_gaps(cluster, frame_count):
    outcomes = cluster.run_frames(frame_count)
    assert not any(item.abstain_reasons.any() for item in outcomes)
    assert min(len(item.objects.object_ids) for item in outcomes) > 10
    assert list_fused_poles(outcomes[-10:]) == ALL_POLES
    return outcomes[-10:]


def list_dense_poles(outcomes):
    tables = [item.tokens for item in outcomes]
    return {pole for tokens in tables for pole in tokens.pole_ids[tokens.rates > 16].tolist()}


@pytest.mark.parametrize(("old_name", "new_name"), [("compact", "dense"), ("dense", "compact")])
def test_poles_switch_once_they_have_the_bundle_and_contribute_until_then(old_name, new_name):
    cluster, old, new = start_cluster(bundle=old_name), get_bundle(old_name), get_bundle(new_name)
    cluster.bundles[new.hash] = new
    cluster.change_sector(bundle_hashes=(new.hash, old.hash))
    assert run_without_gaps(cluster, 40)[-1].model_hash == new.hash
    assert set(cluster.get_status().lagging_bundle_poles) == ALL_POLES

    for pole in range(5):
        cluster.agents[pole].add_bundle(new)
    dense_poles = list_dense_poles(run_without_gaps(cluster, 45))
    assert dense_poles == ({0, 1, 2, 3, 4} if new_name == "dense" else {5, 6, 7})
    del cluster.replicas[cluster.owner_node]
    assert list_dense_poles(run_without_gaps(cluster, 30)) == dense_poles
    assert cluster.get_status().lagging_bundle_poles == (5, 6, 7)
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS
    assert not list_overruns(cluster)


@pytest.mark.parametrize("fault", ["cut", "blind"])
def test_failed_poles_with_the_previous_bundle_leave_their_turns_and_return(fault):
    cluster, new = start_cluster(budget_mbit_s=0.024), get_bundle("dense")
    cluster.bundles[new.hash] = new
    cluster.change_sector(bundle_hashes=(new.hash, cluster.bundle.hash))
    if fault == "cut":
        cluster.filter_uplink = lambda item: None if item.pole < 3 else RADIO_DELAY_NS
    else:
        cluster.filter_view = lambda pole, view: NoView.BLIND if pole < 3 else view
    cluster.run_frames(60)
    assert not any(item.abstain_reasons.any() for item in cluster.run_frames(100))
    cluster.filter_uplink, cluster.filter_view = lambda _: RADIO_DELAY_NS, lambda _, view: view
    assert list_fused_poles(cluster.run_frames(150)[-20:]) == ALL_POLES
    assert not list_overruns(cluster)


def test_reverted_rollout_returns_every_pole_to_the_old_bundle():
    cluster, old, new = start_cluster(), get_bundle("compact"), get_bundle("dense")
    cluster.bundles[new.hash] = new
    for agent in cluster.agents.values():
        agent.add_bundle(new)
    assert not list_dense_poles(run_without_gaps(cluster, 30))
    cluster.change_sector(bundle_hashes=(new.hash, old.hash))
    assert list_dense_poles(run_without_gaps(cluster, 70)) == ALL_POLES
    cluster.change_sector(bundle_hashes=(old.hash, new.hash))
    assert not list_dense_poles(run_without_gaps(cluster, 70))
    assert cluster.get_status().lagging_bundle_poles == ()


@pytest.mark.parametrize("delay_frames", [0, 3, 12])
def test_bundle_and_poses_change_although_the_primary_dies(delay_frames):
    cluster, old, new = start_cluster(), get_bundle("compact"), get_bundle("dense")
    cluster.bundles[new.hash] = new
    for agent in cluster.agents.values():
        agent.add_bundle(new)
    first, second = cluster.settings.sector.intersections
    pole = replace(first.poles[0], heading_deg=first.poles[0].heading_deg + 0.25)
    intersections = (replace(first, poles=(pole, *first.poles[1:])), second)
    cluster.change_sector(bundle_hashes=(new.hash, old.hash), intersections=intersections)
    cluster.run_frames(delay_frames)
    del cluster.replicas[primary := cluster.owner_node]
    outcomes = run_without_gaps(cluster, 70)
    assert (outcomes[-1].model_hash, list_dense_poles(outcomes)) == (new.hash, ALL_POLES)
    layout = cluster.replicas[cluster.owner_node]._proposer.pipeline.layout
    assert layout.pole_heading_rad.tolist() == cluster.settings.layout.pole_heading_rad.tolist()

    cluster.start_replica(primary, disk=cluster.disks[primary])
    outcomes = cluster.run_frames(80)
    assert {item.model_hash for item in outcomes} == {new.hash}
    assert not any(item.abstain_reasons.any() for item in outcomes)
    assert cluster.get_status(primary).replica.revision == cluster.settings.revision
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS
    assert not list_overruns(cluster)


def test_poles_that_change_their_keys_together_lose_no_upload():
    cluster = start_cluster()
    keys = {pole: bytes([pole + 100]) * 16 for pole in cluster.keys}
    for replica in cluster.replicas.values():
        replica.set_pole_keys(keys, {pole: [key] for pole, key in cluster.keys.items()})
    for pole, agent in cluster.agents.items():
        agent.set_key(keys[pole], 10**6 + pole)
    assert all(list_fused_poles([item]) == ALL_POLES for item in cluster.run_frames(50))
    assert cluster.get_status().previous_key_poles == ()
