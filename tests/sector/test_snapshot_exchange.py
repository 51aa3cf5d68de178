"""The owner omits unchanged statistics from its snapshots, and every standby still has them."""

from types import SimpleNamespace

import msgspec
import pytest

from polefuse.sector.snapshots import SNAPSHOT_PREFIX, SnapshotExchange, SnapshotMessage
from tests.support.fusion.detection_site import Case, DetectionSite

OWNER, STANDBY = 0, 1


class Owner:
    """Its snapshot's parts hold the number of the snapshot."""

    def __init__(self):
        self.exchange, self.count, self.sensor_count = SnapshotExchange(), 0, 1
        self.replace_pipeline()

    def replace_pipeline(self):
        fusion = SimpleNamespace(pack_snapshot=self.pack_snapshot)
        self.pipeline = SimpleNamespace(layout=SimpleNamespace(sector=0), fusion=fusion)

    def pack_snapshot(self):
        part = bytes([self.count])
        return msgspec.msgpack.encode([part, part, part, 1000 * self.sensor_count * part, part])

    def send_snapshot(self):
        self.count += 1
        (message,) = self.exchange.build_messages(self.pipeline, 30 * self.count, {STANDBY})
        return message.payload


def receive_numbers(standby, payload):
    """Return the numbers of the snapshot's calibration and of its statistics, and the answers."""
    snapshot, answers = standby.receive_message(OWNER, payload, is_from_owner=True)
    calibration, _, _, statistics, histories = msgspec.msgpack.decode(snapshot)
    assert histories == calibration
    return calibration[0], statistics[0] if statistics else None, answers


def test_learned_statistics_go_with_every_fourth_snapshot():
    owner, standby = Owner(), SnapshotExchange()
    payloads = [owner.send_snapshot() for _ in range(19)]
    numbers = [*range(1, 10), *[10] * 4, *[14] * 4, 18, 18]
    expected = [(index + 1, number, []) for index, number in enumerate(numbers)]
    assert [receive_numbers(standby, payload) for payload in payloads] == expected
    assert sum(len(payload) > 1000 for payload in payloads) == 12


@pytest.mark.parametrize("change", ["sensor", "pipeline"])
def test_new_sensor_or_pipeline_makes_the_snapshots_whole_again(change):
    owner, standby = Owner(), SnapshotExchange()
    for _ in range(11):
        receive_numbers(standby, owner.send_snapshot())
    if change == "sensor":
        owner.sensor_count += 1
    else:
        owner.replace_pipeline()
    for number in range(12, 22):
        assert receive_numbers(standby, owner.send_snapshot()) == (number, number, [])


@pytest.mark.parametrize("received_count", [0, 9])
def test_standby_without_the_named_statistics_asks_for_them(received_count):
    owner, standby = Owner(), SnapshotExchange()
    for payload in [owner.send_snapshot() for _ in range(10)][:received_count]:
        receive_numbers(standby, payload)
    *numbers, (request,) = receive_numbers(standby, owner.send_snapshot())
    assert numbers == [11, None] and request.node == OWNER
    snapshot, (answer,) = owner.exchange.receive_message(STANDBY, request.payload, False)
    assert not snapshot and answer.node == STANDBY
    assert receive_numbers(standby, answer.payload) == (11, 10, [])
    assert receive_numbers(standby, owner.send_snapshot()) == (12, 10, [])


def test_malformed_messages_and_those_of_other_replicas_have_no_effect():
    standby, payload = SnapshotExchange(), Owner().send_snapshot()
    assert standby.receive_message(OWNER, payload, is_from_owner=False) == (b"", [])
    messages = SnapshotMessage(b"\x01", b"statistics"), SnapshotMessage()
    for content in (
        b"",
        payload[len(SNAPSHOT_PREFIX) : -9],
        *map(msgspec.msgpack.encode, messages),
    ):
        assert standby.receive_message(OWNER, SNAPSHOT_PREFIX + content, True) == (b"", [])


def test_restarted_standby_has_the_statistics_after_one_period():
    site = DetectionSite(Case(0, pole_count=3))
    site.run_frames(400)
    standby = next(node for node in site.replicas if node != site.owner_node)
    for _ in range(4):  # at each position in the period of the statistics
        site.start_replica(standby, disk=site.disks[standby])
        site.run_frames(50)
        snapshot = site.replicas[standby]._proposer.calibration_snapshot
        expected = msgspec.msgpack.decode(site.get_fusion().pack_snapshot())[3]
        assert len(msgspec.msgpack.decode(snapshot)[3]) == len(expected) > 0
