"""What a restart of all replicas loses of calibration's findings."""

from polefuse.results.coverage import ImpairmentReason
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.sector_cluster import RADIO_DELAY_NS


@mark_known_issue("calibration's findings are not saved, and one pole alone cannot repeat them")
def test_pole_stays_doubtful_after_a_restart_while_the_other_is_silent():
    site = DetectionSite(Case(2, duration_s=60, pole_count=2))
    site.sensors[1] = site.sensors[1]._replace(position_m=site.sensors[1].position_m - 2.6 + 3j)
    site.run_until(site.convert_time(15))
    site.filter_uplink = lambda item: None if item.pole == 0 else RADIO_DELAY_NS
    reasons = site.run_frames(30)[-1].impairments.reasons
    check_precondition(ImpairmentReason.DOUBTFUL in reasons, "pole 1 is doubtful")
    site.replicas.clear()
    site.run_frames(70)
    for node, disk in list(site.disks.items()):
        site.start_replica(node, disk=disk)
    outcome = site.run_frames(150)[-1]
    check_precondition(not outcome.abstain_reasons[0], "the restarted sector has results")
    assert ImpairmentReason.DOUBTFUL in outcome.impairments.reasons
