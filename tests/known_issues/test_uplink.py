"""Radio traffic beyond the budget, and weaknesses of the pole protocol."""

import copy
import itertools
from collections import Counter

from msgspec.structs import replace

from polefuse.config.site import Node
from polefuse.constants import SECOND_NS
from polefuse.pole.encoder import EncodedFrame
from polefuse.wire.drops import DropReason
from polefuse.wire.hello import parse_hello
from polefuse.wire.sizes import UPLOAD_HEADER_BYTES
from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.sector.cluster import RADIO_DELAY_NS, start_cluster
from tests.sector.test_ingest import OTHER_ADDRESS, list_grants_to_other_address

IPV6_UDP_HEADER_BYTES = 48
# Below this rate, an 8-byte tag is forged with a probability of 2^-29 in ten years.
MAX_FORGERIES_PER_SECOND = 100


@mark_known_issue("until its first reply, a pole times its hellos by its own clock")
def test_pole_with_a_wrong_clock_sends_hellos_only_in_its_slots():
    cluster = start_cluster()
    cluster.pole_skews_ns[0] = SECOND_NS // 5
    cluster.uplink.clear()
    cluster.boot_pole(0)
    cluster.run_frames(30)
    hellos = [item for item in cluster.uplink if item.pole == 0 and parse_hello(item.datagram)]
    check_precondition(hellos, "the pole has sent a hello")
    frames = [cluster.settings.layout.get_frame(item.sent_ns) for item in hellos]
    assert {frame % cluster.settings.sector.hello_period for frame in frames} == {0}


@mark_known_issue("the first authentic copy of a datagram sets the pole's address")
def test_copied_datagram_that_arrives_first_diverts_no_grant():
    cluster = start_cluster()

    def add_copy(item):
        cluster.deliver_uplink(item.node, item.datagram, OTHER_ADDRESS)
        return RADIO_DELAY_NS

    cluster.filter_uplink = add_copy
    cluster.run_frames(30)
    assert list_grants_to_other_address(cluster) == []


@mark_known_issue("wire bytes count the header of IPv4, which is 20 bytes shorter")
def test_uplink_over_ipv6_fits_the_budget(monkeypatch):
    monkeypatch.setattr(
        "tests.sector.cluster.Node", lambda *fields: replace(Node(*fields), host="::1")
    )
    cluster = start_cluster(budget_mbit_s=0.08)
    cluster.uplink.clear()
    cluster.run_frames(50)
    sent_bytes = Counter()
    for item in cluster.uplink:
        frame = cluster.settings.layout.get_frame(item.sent_ns)
        sent_bytes[frame] += len(item.datagram) + IPV6_UDP_HEADER_BYTES
    assert max(sent_bytes.values()) <= cluster.settings.sector.budget_bytes


@mark_known_issue("a nonce depends only on the boot, the frame and the header")
def test_pole_that_resumes_a_memory_snapshot_repeats_no_nonce():
    cluster = start_cluster()
    agent = cluster.agents[0]
    shared = [*agent._boots, *agent.bundles.values()]  # These are immutable.
    snapshot = copy.deepcopy(agent, {id(item): item for item in shared})
    cluster.uplink.clear()
    frame = cluster.frame + 1
    cluster.run_frames(1.2)
    original = [item.datagram for item in cluster.uplink if item.pole == 0]
    view = cluster.world.advance_frame()
    encoded = EncodedFrame(view.tokens[0], view.salience[0], view.location_xy_m[0])
    snapshot.submit_frame(cluster.read_clocks(0), frame, encoded)
    resumed = [datagram for _, datagram in snapshot.poll_datagrams(cluster.read_clocks(0))]
    check_precondition(original and resumed, "both runs have uploaded")
    for first, second in itertools.product(original, resumed):
        assert first == second or first[:UPLOAD_HEADER_BYTES] != second[:UPLOAD_HEADER_BYTES]


@mark_known_issue("every datagram is verified, up to 64 per pole of the sector and batch")
def test_upload_tag_cannot_be_guessed_faster_than_the_alert_assumes():
    cluster = start_cluster()

    def add_forgeries(item):
        for tag in range(100 * (item.pole == 0)):
            cluster.deliver_uplink(item.node, item.datagram[:-8] + tag.to_bytes(8), OTHER_ADDRESS)
        return RADIO_DELAY_NS

    cluster.filter_uplink = add_forgeries
    cluster.run_frames(50)
    assert cluster.count_drops(DropReason.UNAUTHENTICATED) <= 5 * MAX_FORGERIES_PER_SECOND
