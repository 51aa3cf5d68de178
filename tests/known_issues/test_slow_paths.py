"""Subscriptions that stay late although a replica could deliver on time."""

from tests.client.test_replica_selection import list_spare_frames
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("a stream's lag is measured only against the other streams")
def test_spare_covers_two_equally_slow_paths():
    def get_delivered_frame(replica, frame):
        return frame if replica == "c" or frame < 100 else max(frame - 5, 99)

    assert 300 in list_spare_frames(get_delivered_frame)
