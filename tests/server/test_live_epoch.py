"""A change of the live epoch makes the API scan every route of the site."""

from unittest.mock import MagicMock

from polefuse.server.runtime.sector_driver import SectorDriver
from tests.support.sector_cluster import start_cluster


def test_driver_reports_the_live_epoch_only_when_it_changes():
    cluster = start_cluster()
    replica, driver = cluster.replicas[cluster.owner_node], MagicMock(live_epoch=None)
    driver.get_epoch, driver._replica, driver._step_ns = replica.get_epoch, replica, 0
    driver._sector, driver._latency_sum_s = cluster.settings.sector, 0
    cluster.change_sector(budget_mbit_s=2)
    for _ in range(50):
        cluster.run_frames(1)
        frame = replica.outcomes.newest_frame
        SectorDriver._publish_decision(driver, MagicMock(frame=frame, outcome=b""), False)
    assert driver.handle_live_epoch.call_count == 2
