import re
from pathlib import Path

import pytest

from polefuse.admin.site_status import NodeSummary, SiteSummary, check_clock_spread
from polefuse.node_api.status import MAX_CLOCK_OFFSET_MS


@pytest.mark.parametrize(
    ("offsets_ms", "expected"),
    [((-15, 0, 15), ["the clocks of a and c are 30 ms apart"]), ((-9, None, 9), [])],
)
def test_clocks_on_opposite_sides_of_the_median_are_reported(offsets_ms, expected):
    nodes = [
        NodeSummary(name, "host", "ready", clock_offset_ms=offset_ms)
        for name, offset_ms in zip("abc", offsets_ms, strict=True)
    ]
    check_clock_spread(summary := SiteSummary(nodes, [], []))
    assert summary.problems == expected


def test_alerts_have_the_clock_limit_of_status():
    rules = (Path(__file__).parents[2] / "deploy/alerts.yml").read_text()
    limits_s = re.findall(r"clock_offset_seconds\)+ > (\S+)", rules)
    assert list(map(float, limits_s)) == [MAX_CLOCK_OFFSET_MS / 1000] * 2
