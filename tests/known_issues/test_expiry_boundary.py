"""The replicas learn at different times of the decision that expires a frame."""

from polefuse.constants import MILLISECOND_NS
from tests.support.known_issues import mark_known_issue
from tests.support.replication.final_expiry import RETENTION_FRAMES, list_revived_reads
from tests.support.replication.recovery import build_cluster


@mark_known_issue("a replica serves the oldest frame until it learns the decision that expires it")
def test_decision_in_flight_revives_no_expired_frame():
    revived_reads = []
    for source_node in (0, 1, 2):
        cluster = build_cluster(retention_frames=RETENTION_FRAMES)
        revived_reads += list_revived_reads(cluster, source_node, 7, 10, MILLISECOND_NS // 2)
    assert len(revived_reads) == 0
