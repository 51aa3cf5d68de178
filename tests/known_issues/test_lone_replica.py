"""History that the only running replica holds, and does not serve."""

from tests.known_issues.marks import mark_known_issue
from tests.replication.test_retention import check_lone_replica_reads


@mark_known_issue("after a reboot without NTP, peers or poles, nothing limits the downtime")
def test_lone_reboot_without_ntp_serves_the_retained_frames():
    check_lone_replica_reads(has_poles=False)
