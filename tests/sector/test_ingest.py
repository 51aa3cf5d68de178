import dataclasses

import pytest

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.pole.upload_builder import UploadBuilder
from polefuse.simulation.pole_addresses import pack_uplink
from polefuse.wire.downlink import GRANT_TYPE
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import parse_hello
from tests.support.sector.ingest import ALL_POLES, OTHER_ADDRESS
from tests.support.sector_cluster import (
    RADIO_DELAY_NS,
    list_fused_poles,
    list_overruns,
    start_cluster,
)


def list_grants_to_other_address(cluster):
    return [
        item
        for item in cluster.downlink
        if item.pole == OTHER_ADDRESS and item.datagram[0] == GRANT_TYPE
    ]


@pytest.mark.parametrize(
    ("alter_datagram", "delay_ms", "node_shift"),
    [
        pytest.param(lambda datagram: datagram[:-1], 0, 0, id="truncated"),
        pytest.param(lambda datagram: b"", 0, 0, id="empty"),
        pytest.param(lambda datagram: datagram + bytes(1200), 0, 0, id="oversized"),
        pytest.param(lambda datagram: b"\xff" + datagram[1:], 0, 0, id="unknown version"),
        pytest.param(lambda datagram: datagram[:-8] + bytes(8), 0, 0, id="wrong tag"),
        pytest.param(bytes, 21, 0, id="replayed at once"),
        pytest.param(bytes, 1620, 0, id="replayed after the frame bits wrap"),
        pytest.param(bytes, 0, 1, id="replayed to another replica"),
    ],
)
def test_invalid_copy_of_each_datagram_is_counted_and_ignored(alter_datagram, delay_ms, node_shift):
    cluster, copies = start_cluster(), []

    def add_copy(item):
        copies.append(((item.node + node_shift) % 3, alter_datagram(item.datagram), OTHER_ADDRESS))
        cluster.call_later(delay_ms * MILLISECOND_NS, cluster.deliver_uplink, *copies[-1])
        return RADIO_DELAY_NS

    cluster.filter_uplink = add_copy
    outcomes = cluster.run_frames(20)
    cluster.filter_uplink = cluster.filter_downlink
    outcomes += cluster.run_frames(17)
    assert cluster.count_drops(*DropReason) == len(copies) > 100
    assert all(list_fused_poles([outcome]) == ALL_POLES for outcome in outcomes)
    assert not list_grants_to_other_address(cluster)


def test_replayed_hellos_restore_neither_boot_nor_address_at_restarted_replica():
    cluster = start_cluster()
    old_hellos = [item for item in cluster.uplink if item.pole == 0 and parse_hello(item.datagram)]
    cluster.boot_pole(0)
    cluster.run_frames(15)
    cluster.start_replica(old_hellos[-1].node)
    cluster.run_frames(20)
    for item in old_hellos:
        cluster.deliver_uplink(item.node, item.datagram, OTHER_ADDRESS)
    cluster.run_frames(1)
    assert cluster.count_drops(DropReason.REPLAYED, DropReason.WRONG_CLOCK) == len(old_hellos)
    assert all(0 in outcome.tokens.pole_ids for outcome in cluster.run_frames(8))
    assert not list_grants_to_other_address(cluster)


def test_hello_from_fast_clock_is_refused_when_replayed_at_its_own_frame():
    cluster = start_cluster()
    cluster.pole_skews_ns[0] = 3 * SECOND_NS
    cluster.uplink.clear()
    cluster.boot_pole(0)
    while not (sent := [item for item in cluster.uplink if item.pole == 0]):
        cluster.run_frames(0.1)
    del cluster.agents[0]
    cluster.run_frames(30)
    assert parse_hello(sent[0].datagram).frame == cluster.frame
    cluster.deliver_uplink(sent[0].node, sent[0].datagram, OTHER_ADDRESS)
    cluster.run_frames(1)
    assert cluster.count_drops(DropReason.REPLAYED) == 1


def test_pole_that_exceeds_its_byte_limit_is_dropped_and_detected(monkeypatch):
    cluster, build_bodies = (
        start_cluster(bundle="dense", budget_mbit_s=0.4),
        UploadBuilder.build_bodies,
    )
    assert not list_overruns(cluster)

    def exceed_grant(builder, frame, encoded, grant, has_summary):
        unlimited = grant._replace(byte_limit=9000, wildcard_count=64, hint=grant.hint[:0])
        return build_bodies(builder, frame, encoded, unlimited, has_summary)

    monkeypatch.setattr(UploadBuilder, "build_bodies", exceed_grant)
    outcomes = cluster.run_frames(5)
    assert list_overruns(cluster)
    assert cluster.count_drops(DropReason.UNGRANTED) > 0
    assert max(item.tokens.rates.sum() for item in outcomes) < cluster.settings.sector.budget_bytes


def test_late_tokens_are_counted_and_never_fused():
    cluster = start_cluster()
    cluster.run_frames(0.9)
    late_bytes = cluster.get_status().counters.late_bytes
    cluster.filter_uplink = lambda item: 2 * FRAME_PERIOD_NS if item.pole == 3 else RADIO_DELAY_NS
    assert list_fused_poles(cluster.run_frames(10)[1:]) == ALL_POLES - {3}
    assert cluster.get_status().counters.late_bytes > late_bytes
    assert cluster.count_drops(*DropReason) == 0


def test_revoked_key_is_refused_at_once_and_new_key_is_accepted():
    cluster = start_cluster()
    del cluster.keys[5]
    for replica in cluster.replicas.values():
        replica.set_pole_keys(cluster.keys)
    assert list_fused_poles(cluster.run_frames(35)[1:]) == ALL_POLES - {5}
    assert cluster.count_drops(DropReason.UNKNOWN_POLE) > 0
    assert cluster.get_status().silent_poles == (5,)
    assert "keys add-pole" in cluster.get_status().list_pole_faults()["silent"][5]

    cluster.keys[5] = b"a replacement 16"
    for replica in cluster.replicas.values():
        replica.set_pole_keys(cluster.keys)
    assert 5 not in list_fused_poles(cluster.run_frames(10))
    assert cluster.count_drops(DropReason.UNAUTHENTICATED) > 0
    cluster.boot_pole(5)
    assert 5 in list_fused_poles(cluster.run_frames(20))


def test_pole_with_another_bundle_is_refused_and_both_sides_say_so(caplog):
    cluster = start_cluster()
    cluster.boot_pole(2, dataclasses.replace(cluster.bundle, hash="ab" * 16))
    assert list_fused_poles(cluster.run_frames(30)[2:]) == ALL_POLES - {2}
    assert cluster.get_status().wrong_bundle_poles == (2,)
    assert cluster.count_drops(DropReason.WRONG_BUNDLE) > 0
    assert set(cluster.agents[2].accepted_hashes.values()) == {(cluster.bundle.hash,)}
    assert cluster.agents[2].newest_granted_frame == 0
    assert caplog.records[0].fields["pole_bundle_hash_prefix"] == "abababab"

    cluster.boot_pole(2)
    assert 2 in list_fused_poles(cluster.run_frames(20))
    assert all(cluster.get_status(node).wrong_bundle_poles == () for node in cluster.replicas)


def test_standby_with_another_bundle_does_not_become_the_owner():
    cluster = start_cluster()
    cluster.start_replica(1, dataclasses.replace(cluster.bundle, hash="ab" * 16))
    cluster.run_frames(80)
    del cluster.replicas[0]
    outcomes = cluster.run_frames(300)
    assert not any(item.abstain_reasons.any() for item in outcomes[5:])
    assert cluster.owner_node == 2


def test_datagrams_beyond_the_limit_per_batch_are_not_examined():
    cluster = start_cluster()
    cluster.replicas[1].receive_datagrams(pack_uplink(b"?", OTHER_ADDRESS, 0) * 10_000)
    cluster.run_frames(1)
    assert cluster.count_drops(DropReason.MALFORMED) <= 8 * 64
    assert cluster.count_drops(DropReason.MALFORMED, DropReason.OVERLOAD) >= 10_000
    assert list_fused_poles(cluster.run_frames(3)) == ALL_POLES
