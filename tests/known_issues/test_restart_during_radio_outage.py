"""A restarted replica that owns its sector before it has received a calibration snapshot."""

from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.sector.calibration_handover import TURNED_POLE, turn_surveyed_pole
from tests.support.sector_cluster import RADIO_DELAY_NS, start_cluster


@mark_known_issue("starved owners pass the sector on before the next calibration snapshot is due")
def test_correction_survives_a_restart_during_a_radio_outage():
    cluster = start_cluster()
    turn_surveyed_pole(cluster, TURNED_POLE, 90)
    cluster.run_frames(90)
    check_precondition(cluster.get_status().misaligned_poles == (TURNED_POLE,), "it is corrected")
    primary = cluster.owner_node
    cluster.filter_uplink = lambda transmission: None
    cluster.run_frames(12)
    del cluster.replicas[primary]
    cluster.run_frames(3)
    cluster.start_replica(primary, disk=cluster.disks[primary])
    cluster.run_frames(4)
    cluster.filter_uplink = lambda transmission: RADIO_DELAY_NS
    for _ in range(20):
        cluster.run_frames(1)
        assert cluster.get_status().misaligned_poles == (TURNED_POLE,)
