"""Radio traffic beyond the budget."""

from polefuse.constants import SECOND_NS
from polefuse.wire.hello import parse_hello
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.sector_cluster import start_cluster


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
