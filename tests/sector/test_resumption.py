"""After a restart of all nodes, results are incomplete until the running poles are back."""

import pytest

from tests.pole.detectors import Detector, DetectorCluster, list_nothing
from tests.sector.cluster import RADIO_DELAY_NS
from tests.sector.test_maintenance import list_waiting_users


@pytest.mark.parametrize("kills_owner", [False, True])
@pytest.mark.parametrize("hello_period", [45, 30, 5])
def test_results_are_incomplete_until_every_pole_has_sent_a_hello(hello_period, kills_owner):
    detectors = [[Detector(list_nothing)], [Detector(list_waiting_users)]]
    cluster = DetectorCluster(detectors, hello_period=hello_period)
    cluster.replicas.clear()
    cluster.run_frames(30)
    for node, disk in list(cluster.disks.items()):
        cluster.start_replica(node, disk=disk)
    stop_frame = cluster.frame + hello_period + 5
    cluster.filter_uplink = lambda item: (
        None if item.pole == 1 and cluster.frame < stop_frame else RADIO_DELAY_NS
    )
    outcomes = cluster.run_frames(stop_frame - cluster.frame)
    if kills_owner:
        del cluster.replicas[cluster.owner_node]
    outcomes += cluster.run_frames(200)
    complete = [item for item in outcomes if not (item.is_incomplete[0] or item.abstain_reasons[0])]
    assert {item.objects.offsets[1] for item in complete} == {len(list_waiting_users(0))}
