"""Proposals with wrong values, and wrong decisions to exclude a pole."""

from tests.support.fusion.surveys_beside_pedestrians import check_common_heading_error
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a shift of one pole is proposed first, and the common turn only after 26 s")
def test_common_heading_error_beside_a_pavement_is_proposed_within_15_s(monkeypatch):
    check_common_heading_error(monkeypatch, 1)
