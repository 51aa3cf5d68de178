"""An owner whose proposal for a frame loses to a standby's."""

from polefuse.constants import EVIDENCE_WINDOW_FRAMES, MILLISECOND_NS
from tests.support.sector_cluster import RADIO_DELAY_NS, list_fused_poles, start_cluster

FIRST_INTERSECTION_POLES = {0, 1, 2, 3}


def test_upload_of_a_lost_proposal_is_no_evidence():
    cluster = start_cluster()
    owner, frame = cluster.owner_node, cluster.frame + 4

    def filter_uplink(item):
        is_exempt = item.node == owner and cluster.frame == frame
        return RADIO_DELAY_NS if is_exempt or item.pole not in FIRST_INTERSECTION_POLES else None

    cluster.filter_uplink = filter_uplink
    cluster.run_until(cluster.settings.layout.get_capture_ns(frame) + 10 * MILLISECOND_NS)
    cluster.cut_links = {(owner, node) for node in cluster.replicas}
    cluster.run_frames(2.2)
    cluster.cut_links = set()
    cluster.run_frames(6)
    frames = range(frame, frame + EVIDENCE_WINDOW_FRAMES)
    outcomes = [cluster.read_outcome(cluster.outcomes[item]) for item in frames]
    assert list_fused_poles(outcomes).isdisjoint(FIRST_INTERSECTION_POLES)
    assert all(outcome.abstain_reasons[0] for outcome in outcomes)
