"""Repetition of `polefuse site rebalance` on an unchanged site."""

import pytest

from polefuse.config import site_edits
from tests.config.sites import build_nodes, build_test_site
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("the searches of place_sectors use different standby costs")
@pytest.mark.parametrize(("sector_count", "node_count", "workers"), [(8, 4, 1), (9, 3, 2)])
def test_second_rebalance_moves_no_replica(sector_count, node_count, workers):
    site = build_test_site(sector_count, 1, build_nodes(node_count, workers))
    site = site_edits.add_node(site, "new", "127.0.0.1", 1000, workers)
    first = site_edits.rebalance_sectors(site, {})
    second = site_edits.rebalance_sectors(first, {})
    for expected, actual in zip(first.sectors, second.sectors, strict=True):
        assert set(actual.replicas) == set(expected.replicas)
