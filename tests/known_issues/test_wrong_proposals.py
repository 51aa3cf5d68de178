"""Proposals with wrong values, and exclusions of correct poles."""

from tests.support.fusion.masked_detectors import MaskedSite
from tests.support.fusion.proposals import watch_site
from tests.support.fusion.surveys_beside_pedestrians import check_common_heading_error
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a shift of one pole is proposed first, and the common turn only after 26 s")
def test_common_heading_error_beside_a_pavement_is_proposed_within_15_s(monkeypatch):
    check_common_heading_error(monkeypatch, 1)


@mark_known_issue("road users outside its detector's mask count as misses of the pole")
def test_correct_pole_with_masked_detectors_is_not_inconsistent():
    for seed in range(1, 9):
        assert not any(item.is_inconsistent.any() for item in watch_site(MaskedSite(seed), 60))
