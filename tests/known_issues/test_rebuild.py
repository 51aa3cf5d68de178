"""A rebuild that takes longer than the spare CPU time requires."""

from tests.known_issues.marks import mark_known_issue
from tests.replication import test_history_copy


@mark_known_issue("a standby slows its history copy at a utilization of 0.6")
def test_moderately_busy_standby_rebuilds_at_full_speed():
    test_history_copy.test_busy_source_or_receiver_slows_a_rebuild_but_not_reads(
        receiver=2, cpu_shares={2: 0.6}, is_slow=False
    )
