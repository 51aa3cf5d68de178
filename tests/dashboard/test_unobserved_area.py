"""The dashboard shows what a result does not know."""

import pytest

pytest.importorskip("playwright")

from playwright.sync_api import expect

from tests.support.dashboard.browser import CHROMIUM_PATH, start_cluster

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH"),
]
CUT = 'events=[{kind="cut_poles", fraction=0.25, pattern="one_per_intersection"}]'
# Hatching is amber, and translucent over the dark panel.
HAS_HATCHING_SCRIPT = """(canvas) => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  let count = 0;
  for (let offset = 0; offset < data.length; offset += 4) {
    count += data[offset] < 160 && data[offset] > data[offset + 2] + 20;
  }
  return count > 5000;
}"""
RECORD_LABELS_SCRIPT = """
  window.labels = new Set();
  const { fillText } = CanvasRenderingContext2D.prototype;
  CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
    window.labels.add(text);
    fillText.call(this, text, ...rest);
  };
"""


def test_silent_pole_is_named_and_its_area_is_hatched(page, tmp_path):
    with start_cluster(tmp_path, "site.intersections=1", CUT) as cluster:
        page.goto(cluster.address)
        expect(page.locator("#frame-facts dd").first).to_contain_text("incomplete")
        expect(page.locator("#poles small", has_text="silent")).to_have_count(1)
        page.keyboard.press("Space")
        expect(page.locator("#mode")).to_have_text("SAVED")  # which has only the result's reasons
        expect(page.locator("#poles small", has_text="silent")).to_have_count(1)
        assert page.locator("#scene").evaluate(HAS_HATCHING_SCRIPT)


def test_scene_covers_a_longer_range_and_zooms_in(page, tmp_path):
    with start_cluster(tmp_path, "site.intersections=1", "site.range_m=150") as cluster:
        page.add_init_script(RECORD_LABELS_SCRIPT)
        page.goto(cluster.address)
        page.wait_for_function("() => window.labels.has('150 m')")
        page.locator("#scene").click()
        page.wait_for_function("() => window.labels.has('Click to zoom out')")
        page.evaluate("() => window.labels.clear()")
        page.wait_for_function("() => window.labels.has('40 m')")
        assert not page.evaluate("() => window.labels.has('150 m')")
