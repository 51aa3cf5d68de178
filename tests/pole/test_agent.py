import pytest
from msgspec import defstruct, msgpack
from msgspec.structs import fields, replace

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.pole.agent import PoleAgent
from polefuse.replication.limits import GRANT_HORIZON_FRAMES
from polefuse.wire.crypto import PoleKey
from polefuse.wire.downlink import (
    GRANT_TYPE,
    DownlinkSealer,
    HelloReply,
    decode_grant_records,
    encode_downlink_body,
    open_downlink,
    parse_downlink_header,
)
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import parse_hello
from tests.support.sector_cluster import (
    RADIO_DELAY_NS,
    inspect_traffic,
    list_fused_poles,
    list_overruns,
    start_cluster,
)

GRANT_LIFETIME_FRAMES = GRANT_HORIZON_FRAMES + 2


def list_uploads(cluster, pole):
    return [item for item in cluster.uplink if item.pole == pole and not parse_hello(item.datagram)]


def split_grants(datagram, key, sealer):
    """Yield each frame that datagram grants, with a datagram that grants only that frame."""
    header = parse_downlink_header(datagram)
    for record in decode_grant_records(open_downlink(key, datagram, header)):
        for frame in record.frames:
            body = encode_downlink_body([replace(record, first_frame=frame, frame_count=1)])
            yield frame, sealer.seal_datagram(key, *header[:4], body)


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.02])
def test_ungranted_pole_sends_only_hellos_and_keeps_all_paths_open(budget_mbit_s):
    cluster = start_cluster(budget_mbit_s=budget_mbit_s)
    cluster.filter_downlink = lambda item: RADIO_DELAY_NS if item.pole else None
    cluster.run_frames(GRANT_LIFETIME_FRAMES)
    cluster.uplink.clear()
    cluster.run_frames(3 * cluster.settings.sector.hello_period)
    assert not list_uploads(cluster, 0)
    assert sorted(item.node for item in cluster.uplink if item.pole == 0) == [0, 1, 2]
    assert not list_overruns(cluster)


@pytest.mark.parametrize("routing", ["pair", "spread", "owner"])
def test_granted_pole_reaches_every_replica_and_samples_the_clock_every_six_seconds(routing):
    cluster = start_cluster(routing=routing)
    cluster.run_frames(60)
    cluster.uplink.clear()
    cluster.run_frames(60)
    sent = [item for item in cluster.uplink if item.pole == 0]
    assert {item.node for item in sent} == {0, 1, 2}
    assert len(sent) - len(list_uploads(cluster, 0)) == (2 if routing == "owner" else 1)


@pytest.mark.parametrize("dead_node", [0, 1, 2])
def test_hellos_are_still_answered_while_a_replica_is_dead(dead_node):
    cluster = start_cluster()
    del cluster.replicas[dead_node]
    cluster.run_frames(150)
    oldest_reply_ns = min(agent.reply_monotonic_ns for agent in cluster.agents.values())
    assert cluster.read_clocks().monotonic_ns - oldest_reply_ns < 9 * SECOND_NS


def test_grant_at_an_implausible_time_causes_a_clock_sample_within_two_seconds():
    cluster = start_cluster()
    old_grant = next(item for item in cluster.downlink if item.datagram[0] == GRANT_TYPE)
    agent = cluster.agents[old_grant.pole]
    for _ in range(3):
        start_ns = cluster.read_clocks().monotonic_ns
        cluster.deliver_downlink(old_grant.pole, old_grant.datagram)
        cluster.run_frames(22)
        assert agent.reply_monotonic_ns > start_ns


@pytest.mark.parametrize(("arrival_ms", "is_spent"), [(10, True), (110, True), (125, False)])
def test_grant_that_arrives_after_capture_is_usable_until_the_latest_close(arrival_ms, is_spent):
    cluster, sealer = start_cluster(), DownlinkSealer(0)

    def delay_grant(item):
        if item.pole or item.datagram[0] != GRANT_TYPE:
            return RADIO_DELAY_NS
        for frame, datagram in split_grants(item.datagram, PoleKey(cluster.keys[0]), sealer):
            arrival_ns = cluster.settings.layout.get_capture_ns(frame) + arrival_ms * MILLISECOND_NS
            cluster.call_later(arrival_ns - item.sent_ns, cluster.deliver_downlink, 0, datagram)
        return None

    cluster.filter_downlink = delay_grant
    cluster.run_frames(GRANT_LIFETIME_FRAMES)
    cluster.uplink.clear()
    cluster.run_frames(10)
    assert bool(list_uploads(cluster, 0)) == is_spent
    assert not list_overruns(cluster)


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_replayed_grants_are_not_spent_again(is_rebooted):
    cluster = start_cluster()
    replays = [item.datagram for item in cluster.downlink if item.pole == 0]
    cluster.pole_skews_ns[0] = -2 * SECOND_NS
    if is_rebooted:
        cluster.boot_pole(0)
    for _ in range(20):
        for datagram in replays:
            cluster.deliver_downlink(0, datagram)
        outcomes = cluster.run_frames(1)
    assert 0 in list_fused_poles(outcomes)
    assert cluster.count_drops(*set(DropReason) - {DropReason.WRONG_CLOCK}) <= is_rebooted
    assert not list_overruns(cluster)


@pytest.mark.parametrize("skew_ms", [-3000, -60, 60, 3000])
def test_step_of_pole_clocks_changes_no_result(skew_ms):
    reference, cluster = start_cluster(), start_cluster()
    cluster.pole_skews_ns = dict.fromkeys(range(4), skew_ms * MILLISECOND_NS)
    reference.run_frames(25)
    cluster.run_frames(25)
    assert cluster.outcomes == reference.outcomes
    assert cluster.agents[0].clock.wall_error_ns == skew_ms * MILLISECOND_NS


@pytest.mark.parametrize("budget_mbit_s", [1.6, 0.1])
@pytest.mark.parametrize("skew_ms", [-1_800_000_001_000, -3000, -300, 100, 3000])
def test_poles_that_reboot_with_wrong_clock_stay_within_grants(budget_mbit_s, skew_ms):
    cluster = start_cluster(budget_mbit_s=budget_mbit_s)
    cluster.run_frames(25)
    cluster.pole_skews_ns = dict.fromkeys(range(8), skew_ms * MILLISECOND_NS)
    for pole in range(8):
        cluster.boot_pole(pole)
    cluster.run_frames(35 + 3 * cluster.settings.sector.hello_period)
    assert all(agent.newest_granted_frame for agent in cluster.agents.values())
    assert not cluster.run_frames(2)[-1].abstain_reasons.any()
    assert not list_overruns(cluster)
    _, uploads = inspect_traffic(cluster)
    for item, frame, is_hello in zip(
        cluster.uplink, uploads["frame"], uploads["is_hello"], strict=True
    ):
        assert is_hello or 0 <= cluster.settings.layout.get_frame(item.sent_ns) - frame <= 1


def test_pole_does_not_upload_until_its_clock_is_verified():
    cluster = start_cluster()
    cluster.filter_downlink = lambda item: (
        RADIO_DELAY_NS if item.datagram[0] == GRANT_TYPE else None
    )
    cluster.pole_skews_ns[0] = -200 * MILLISECOND_NS
    cluster.boot_pole(0)
    cluster.uplink.clear()
    cluster.run_frames(25)
    assert cluster.agents[0].newest_granted_frame > 0
    assert not list_uploads(cluster, 0)


def test_corrupted_downlink_datagrams_are_counted_and_do_not_displace_grants():
    cluster = start_cluster()

    def add_corrupted_copies(item):
        for datagram in (item.datagram[:-8] + bytes(8), item.datagram[:20]):
            cluster.call_later(0, cluster.deliver_downlink, item.pole, datagram)
        return RADIO_DELAY_NS

    cluster.filter_downlink = add_corrupted_copies
    assert len(list_fused_poles(cluster.run_frames(6)[-1:])) == 8
    assert cluster.agents[0].drop_counts.keys() == {
        DropReason.MALFORMED,
        DropReason.UNAUTHENTICATED,
    }


def test_pole_whose_key_two_agents_use_is_ignored_and_named():
    cluster = start_cluster()
    # The address of pole 3 runs the key file of pole 0.
    cluster.agents[3] = PoleAgent(
        cluster.build_pole_file(0), cluster.bundle, 999, cluster.read_clocks(3)
    )
    cluster.run_frames(50)
    outcomes = cluster.run_frames(200)
    assert 0 not in list_fused_poles(outcomes)
    assert all(item.is_incomplete[0] and not item.abstain_reasons[0] for item in outcomes)
    assert "two agents" in cluster.get_status().list_pole_faults()["blind"][0]
    cluster.boot_pole(3)
    outcomes = cluster.run_frames(200)[-10:]
    assert list_fused_poles(outcomes) == set(range(8)) and not outcomes[-1].is_incomplete[0]
    assert not cluster.get_status().blind_poles


def test_pole_learns_its_pose_and_then_a_new_survey():
    cluster = start_cluster()
    first, *others = cluster.settings.sector.intersections
    pole = first.poles[0]
    assert cluster.agents[pole.id].pose == (pole.latitude, pole.longitude, pole.heading_deg)
    poles = (replace(pole, heading_deg=13.0), *first.poles[1:])
    cluster.change_sector(intersections=(replace(first, poles=poles), *others))
    cluster.run_frames(100)
    assert cluster.agents[pole.id].pose == (pole.latitude, pole.longitude, 13)


def test_pole_of_protocol_4_is_served(monkeypatch):
    previous_reply = defstruct(
        "Reply", [(item.name, item.type) for item in fields(HelloReply)[:6]], array_like=True
    )
    monkeypatch.setattr("polefuse.wire.hello._TYPE", 0x18)
    cluster = start_cluster()
    replies = [
        open_downlink(PoleKey(cluster.keys[item.pole]), item.datagram, header)
        for item in cluster.downlink
        if (header := parse_downlink_header(item.datagram)).datagram_type != GRANT_TYPE
    ]
    assert list_uploads(cluster, 0) and msgpack.decode(replies[0], type=previous_reply).replicas
