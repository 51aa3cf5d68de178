"""The dashboard of a site whose two sectors share a shard."""

import pytest

pytest.importorskip("playwright")

from playwright.sync_api import expect

from tests.support.dashboard.browser import CHROMIUM_PATH, start_cluster

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH"),
]


def test_each_sector_has_its_own_uplink_row(page, tmp_path):
    site = "site.intersections=2", "site.intersections_per_sector=1", "cluster.sectors_per_shard=2"
    with start_cluster(tmp_path / "run", *site) as cluster:
        cluster.run_command("site", "set-budget", "1", "0.5")
        page.goto(cluster.address)
        for name, budget in (("Sector 0", "20.00"), ("Sector 1", "0.50")):
            row = page.locator("#sectors > *", has_text=name)
            expect(row.locator("data.budget")).to_have_text(budget)
            expect(row.locator("data.arrived")).not_to_have_text("0.00")
        expect(page.locator("#ranking .badge")).to_have_count(2)
