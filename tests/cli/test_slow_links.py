from polefuse.admin.site_status import describe_slow_links
from polefuse.constants import MILLISECOND_NS
from polefuse.replication.interface import PeerStatus


def test_status_names_each_pair_of_distant_nodes_once():
    samples = [(0, 1, 90), (1, 0, 92), (0, 2, 63), (2, 0, 62), (2, 0, 200)]
    peers = [(node, PeerStatus(peer, True, 0, ms * MILLISECOND_NS)) for node, peer, ms in samples]
    peers.append((1, PeerStatus(2, False, None)))
    assert list(describe_slow_links({0: "a", 1: "b", 2: "c"}, peers)) == [
        "the round trip between a and b is 91 ms; above 65 ms, a failure of a node makes "
        "results late"
    ]
