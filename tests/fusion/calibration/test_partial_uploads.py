"""Poles that upload only part of their view need the same evidence for a correction as others."""

import pytest

from tests.support.fusion.invented_corrections import BlindRadarSite, SmallBudgetSite
from tests.support.fusion.parallel_streets import create_parallel_site
from tests.support.fusion.proposals import (
    assert_no_faults,
    check_reconciliation,
)
from tests.support.fusion.shared_road_users import DURATION_S


@pytest.mark.parametrize("site_class", [BlindRadarSite, SmallBudgetSite])
@pytest.mark.parametrize("seed", range(8))
def test_adjacent_lanes_with_partial_uploads_keep_their_survey(seed, site_class):
    site = site_class(seed)
    for time_s in range(10, DURATION_S + 1, 10):
        assert_no_faults(site, time_s - 1)
        assert any(not item.abstain_reasons[0] for item in site.run_frames(10)), time_s


@pytest.mark.parametrize("seed", range(2))
def test_wrong_survey_with_partial_uploads_is_reconciled(seed):
    check_reconciliation(SmallBudgetSite(seed, 3j), 1, 85)


@pytest.mark.parametrize("seed", [1, 14])
def test_parallel_streets_at_a_small_budget_keep_their_survey(seed):
    site = create_parallel_site(seed)
    site.change_sector(budget_mbit_s=0.024)
    assert_no_faults(site, 50)


def test_uploads_that_resemble_a_move_do_not_exclude_a_pole_that_has_never_agreed():
    assert_no_faults(SmallBudgetSite(12, budget_mbit_s=0.006), 55)


def test_chance_matches_under_a_range_scale_exclude_no_pole():
    assert_no_faults(SmallBudgetSite(505), 50)
