"""Times the dashboard at two site sizes: python -m tests.dashboard.measure_timings"""

import tempfile
from pathlib import Path

from tests.support.dashboard.browser import launch_browser, open_page, start_cluster
from tests.support.dashboard.large_site import SECTOR_SIZE, route_large_site

IDLE_DURATION_S = 10
ZOOM_SCRIPT = """async (map) => {
  const intervals = [];
  let previous = await new Promise(requestAnimationFrame);
  const { x, y, width, height } = map.getBoundingClientRect();
  for (let index = 0; index < 360; index++) {
    const position = { clientX: x + width / 2, clientY: y + height / 2 };
    const deltaY = index % 120 < 60 ? -20 : 20;
    map.dispatchEvent(new WheelEvent("wheel", { deltaY, ...position }));
    const now = await new Promise(requestAnimationFrame);
    intervals.push(now - previous);
    previous = now;
  }
  return intervals;
}"""
CLICK_SCRIPT = """async (element) => {
  const start = performance.now();
  element.click();
  do await new Promise(requestAnimationFrame);
  while (!document.getElementById("overlay").hidden);
  return performance.now() - start;
}"""


def measure_page(page, address):
    """Yield the name and the value of each measurement."""
    session = page.context.new_cdp_session(page)
    session.send("Performance.enable")

    def read_task_seconds():
        metrics = session.send("Performance.getMetrics")["metrics"]
        return next(item["value"] for item in metrics if item["name"] == "TaskDuration")

    page.goto(address)
    for selector in ("#ranking > *", "#frame-facts dd"):
        page.wait_for_selector(selector)
    yield "open (ms)", page.evaluate("performance.now()")
    start_s = read_task_seconds()
    page.wait_for_timeout(1000 * IDLE_DURATION_S)
    yield "main thread (%)", 100 * (read_task_seconds() - start_s) / IDLE_DURATION_S
    intervals_ms = page.locator("#map").evaluate(ZOOM_SCRIPT)
    yield "zoom (frames/s)", 1000 * len(intervals_ms) / sum(intervals_ms)
    yield "longest frame (ms)", max(intervals_ms)
    yield "select (ms)", page.locator("#ranking > [data-id='1']").evaluate(CLICK_SCRIPT)
    yield "open saved frames (ms)", page.locator("#previous-frame").evaluate(CLICK_SCRIPT)


def main():
    with (
        tempfile.TemporaryDirectory() as output_directory,
        start_cluster(Path(output_directory)) as cluster,
        launch_browser() as browser,
    ):
        for sector_count in (1, 540):
            page = open_page(browser)
            if sector_count > 1:
                route_large_site(page, sector_count)
            for name, value in measure_page(page, cluster.address):
                print(f"{sector_count * SECTOR_SIZE} intersections, {name}: {value:.0f}")
            page.unroute_all(behavior="ignoreErrors")
            page.close()


if __name__ == "__main__":
    main()
