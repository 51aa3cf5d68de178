"""The dashboard's hazard list, primaries and selection stay true through faults and changes."""

import json
import re
import signal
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
SCENARIO = ("site.intersections=2", "traffic.hazards_per_minute=30")
MINUTE_FRAMES = 600
PERIOD_HEADING = re.compile(r"^[^,]+ to [^,]+$")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), *SCENARIO) as cluster:
        yield cluster


def route_earlier_history(page, cluster, frame_count, alarm_interval):
    """Prepend frame_count frames to the history, and return those that have a distinct alarm."""
    headers = {"Authorization": f"Bearer {cluster.token}"}
    site = page.request.get(f"{cluster.urls[0]}/v1/site", headers=headers).json()
    first_frame = site["first_frame"] - frame_count
    alarm_frames = range(first_frame, site["first_frame"], alarm_interval)

    def build_result(frame):
        hazard = {"kind": "collision", "score": 0.9, "time_to_collision_s": 1, "is_alarm": True}
        hazards = [hazard | {"a_id": frame, "b_id": 0}] * (frame in alarm_frames)
        result = {"frame": frame, "capture_time_ms": 100 * frame, "status": "abstain"}
        return result | {"abstain_reason": "outage", "objects": [], "hazards": hazards}

    def fulfill_history(route):
        first, last = (int(value) for _, value in parse_qsl(urlsplit(route.request.url).query))
        lines = (
            json.dumps(build_result(frame) | {"tokens": []}) for frame in range(first, last + 1)
        )
        route.fulfill(body="\n".join(lines), headers={"Access-Control-Allow-Origin": "*"})

    page.route("**/v1/site", lambda route: route.fulfill(json=site | {"first_frame": first_frame}))
    page.route("**/history?*", fulfill_history)
    edit_statuses(page, lambda item: item["state"]["replica"].update(first_retained_frame=0))
    return alarm_frames


def locate_routed_alarms(page):
    return page.locator("#hazards > *", has_text="object and object")


def test_hazard_list_has_every_alarm_of_its_period(page, cluster):
    alarm_frames = route_earlier_history(page, cluster, 2 * MINUTE_FRAMES, alarm_interval=4)
    page.goto(cluster.address)
    heading = page.locator("#scan-range")
    expect(heading).to_contain_text("since")
    while page.is_enabled("#scan-earlier"):
        previous_text = heading.inner_text()
        page.click("#scan-earlier")
        expect(heading).to_have_text(re.compile(f"^(?!{previous_text})since"))
    expect(locate_routed_alarms(page)).to_have_count(len(alarm_frames))


def test_link_to_an_old_frame_lists_the_alarms_around_it(page, cluster):
    alarm_frames = route_earlier_history(page, cluster, 10 * MINUTE_FRAMES, alarm_interval=100)
    frame = alarm_frames[20] + 50
    page.goto(f"{cluster.address}&frame={frame}")
    expect(page.locator("#scan-range")).to_have_text(PERIOD_HEADING)
    expect(locate_routed_alarms(page)).to_have_count(12)
    page.click("#scan-earlier")
    expect(page.locator("#hazards > *")).to_have_count(18)
    locate_routed_alarms(page).last.click()
    expect_frame(page, alarm_frames[9])
    page.click("#show-live")
    expect(page.locator("#scan-range")).to_contain_text("since")


def test_only_the_newest_decision_names_the_primary(page, cluster):
    for node, url in cluster.urls.items():

        def claim_sector(sector, node=node):
            sector["state"]["is_owner"] = True
            sector["state"]["replica"]["owner_node"] = node
            sector["state"]["replica"]["newest_decided_frame"] -= 50 * (node != 1)

        edit_statuses(page, claim_sector, f"{url}/v1/status")
    page.goto(cluster.address)
    for node in cluster.urls:
        row = page.locator(f"#nodes [data-id='{node}']")
        expect(row).to_contain_text(f"primary of {int(node == 1)}/1")


def test_window_keeps_its_stream_and_a_waiting_window_gets_a_free_one(browser, cluster):
    def expect_stream(page, intersection):
        return page.expect_request(f"**/intersections/{intersection}/results")

    with browser.new_context() as context:
        pages = [context.new_page() for _ in range(4)]
        for page in pages:
            page.goto(cluster.address)
            read_displayed_frame(page)
        for intersection in (1, 0, 1):
            with expect_stream(pages[0], intersection):
                pages[0].click(f"#ranking > [data-id='{intersection}']")
        with expect_stream(pages[3], 0):
            pages[1].close()


def wait_for_alarm(page, cluster, intersection):
    """Open the intersection's newest alarm, and return the text of its row."""
    page.goto(f"{cluster.address}&intersection={intersection}")
    page.locator("#hazards > *").first.click(timeout=120_000)
    expect(page.locator("#mode")).to_have_text("SAVED")
    return page.locator("#hazards > [aria-current=true] .name").first.inner_text().split()[0]


def test_survivor_lists_the_saved_alarms_without_a_live_result(page, tmp_path):
    with start_cluster(tmp_path, *SCENARIO) as cluster:
        alarm_text = wait_for_alarm(page, cluster, 0)
        page.click("#show-live")
        for node in (1, 2):
            cluster.signal_node(node, signal.SIGKILL)
        expect(page.locator("#ranking .badge")).to_have_text(["no data"] * 2)
        page.reload()
        expect(page.locator("#hazards")).to_contain_text(alarm_text)
        expect(page.locator("#scan-range")).to_have_text(PERIOD_HEADING)


def test_site_changes_keep_the_paused_frame_and_the_alarms_of_a_removed_intersection(
    page, tmp_path
):
    with start_cluster(tmp_path, *SCENARIO) as cluster:
        alarm_text, link = wait_for_alarm(page, cluster, 1), page.url
        page.click("#show-live")
        cluster.run_command("site", "remove-intersections", "1")
        expect(page.locator("#intersection-name")).to_contain_text("Intersection 0")
        expect(page.locator("#mode")).to_have_text("LIVE")
        page.click("#toggle-playback")
        expect(page.locator("#mode")).to_have_text("SAVED")
        frame = read_displayed_frame(page)
        with page.expect_response("**/v1/site"):
            cluster.run_command("site", "set-budget", "0", "19")
        expect(page.locator("#sectors data.budget")).to_have_text("19.00")
        assert "Intersection 0" in page.inner_text("#intersection-name")
        expect_frame(page, frame)

        page.goto("about:blank")
        page.goto(link)
        expect(page.locator("#intersection-name")).to_have_text("Intersection 1 (removed)")
        expect(page.locator("#hazards")).to_contain_text(alarm_text)
