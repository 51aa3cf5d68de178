"""The live page across lost frames, out-of-order alarms, wrong clocks and limited tokens."""

import json
import time
from urllib.parse import parse_qsl, urlsplit

import pytest

pytest.importorskip("playwright")

from playwright.sync_api import expect

from tests.support.dashboard.browser import (
    CHROMIUM_PATH,
    edit_statuses,
    expect_frame,
    read_displayed_frame,
    start_cluster,
)

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH"),
]
EVENTS_SCRIPT = """async (frames) => {
  const log = new (await import("/dashboard/hazard_log.js")).HazardLog();
  for (const frame of frames) {
    const hazard = { a_id: 1, b_id: 2, is_alarm: true, score: frame === 110 ? 0.9 : 0.8 };
    log.addResult({ frame, objects: [], hazards: [hazard] });
  }
  return log.events.map((event) => [event.firstFrame, event.lastFrame, event.peakFrame]);
}"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), "site.intersections=1") as cluster:
        yield cluster


def test_alarm_is_listed_once_if_its_start_is_read_after_its_end(page, cluster):
    page.goto(cluster.urls[0])
    frames = [*range(140, 150), *range(100, 140), 300]
    assert page.evaluate(EVENTS_SCRIPT, frames) == [[300, 300, 300], [100, 149, 110]]


def route_lost_frames(page, cluster, lost_count):
    """Prepend abstains to the history, with lost_count lost ones, and return the lost frames."""
    headers = {"Authorization": f"Bearer {cluster.token}"}
    site = page.request.get(f"{cluster.urls[0]}/v1/site", headers=headers).json()
    lost = range(site["first_frame"] - 5000 - lost_count, site["first_frame"] - 5000)

    def fulfill_history(route):
        first, last = (int(value) for _, value in parse_qsl(urlsplit(route.request.url).query))
        headers = {"Access-Control-Allow-Origin": "*"}
        if first in lost:
            error = {"error": "lost", "next_frame": lost.stop}
            return route.fulfill(status=410, json=error, headers=headers)
        fields = {"status": "abstain", "abstain_reason": "outage", "objects": [], "hazards": []}
        lines = [
            json.dumps({"frame": frame, "capture_time_ms": 100 * frame, "tokens": []} | fields)
            for frame in range(first, min(last + 1, lost.start) if first < lost.start else last + 1)
        ]
        is_truncated = first < lost.start <= last
        return route.fulfill(body="\n".join(lines + ["{"] * is_truncated), headers=headers)

    site["first_frame"] = lost.start - 5000
    page.route("**/v1/site", lambda route: route.fulfill(json=site))
    page.route("**/history?*", fulfill_history)
    edit_statuses(page, lambda item: item["state"]["replica"].update(first_retained_frame=0))
    return lost


def test_playback_continues_after_lost_frames_and_their_count_is_not_cut(page, cluster):
    lost = route_lost_frames(page, cluster, 100_000)
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(f"{cluster.address}&frame={lost.start - 3}")
    expect_frame(page, lost.start - 3)
    heading = page.locator("#scan-range")
    expect(heading).to_contain_text("frames lost")
    assert heading.evaluate("(item) => item.scrollWidth <= item.clientWidth")
    page.click("#toggle-playback")
    page.wait_for_function(f"() => Number(location.hash.split('frame=')[1]) > {lost.stop}")
    assert read_displayed_frame(page) >= lost.stop


def test_fast_clock_of_the_browser_is_no_delay(page, cluster):
    page.clock.set_system_time(time.time() + 500)
    page.goto(cluster.address)
    read_displayed_frame(page)
    expect(page.locator("#mode")).to_have_text("LIVE")


def test_limited_token_is_explained(page, cluster):
    output = cluster.run_command("keys", "add-token", "cabinet", "--intersection", "0")
    token = next(word for word in output.split() if word.startswith("pf_"))
    page.goto(f"{cluster.urls[0]}/#token={token}")
    expect(page.locator("#sign-in-error")).to_contain_text("needs one for the whole site")


def test_unreachable_nodes_are_listed_once_and_by_name(page, cluster):
    def fulfill_status(route):
        response = route.fetch()
        status = response.json()
        status["sectors"] = [json.loads(json.dumps(status["sectors"][0])) for _ in range(2)]
        for sector, ids in zip(status["sectors"], ([1, 2], [2, 1]), strict=True):
            sector["state"]["replica"]["unready_reason"] = f"nodes {ids} are unreachable"
        route.fulfill(response=response, json=status)

    page.route("**/v1/status", fulfill_status)
    page.goto(cluster.address)
    detail = page.locator("#nodes [data-id='0'] small")
    expect(detail).to_contain_text("are unreachable")
    names = [page.inner_text(f"#nodes [data-id='{node}'] .name") for node in (1, 2)]
    assert f"nodes {', '.join(names)} are unreachable" in detail.inner_text()
    assert detail.inner_text().count("unreachable") == 1
