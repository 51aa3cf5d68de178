"""The dashboard in headless Chromium, against real clusters."""

import re
import signal
import time
from datetime import UTC, datetime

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
from tests.support.dashboard.large_site import route_large_site

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH"),
]

# The event silences one of the two intersections, which therefore abstains.
SCENARIO = (
    "site.intersections=2",
    "traffic.hazards_per_minute=20",
    'events=[{kind="cut_poles", fraction=0.5, pattern="whole_intersections"}]',
)
POSITIVE_NUMBER = re.compile(r"[1-9]")
HAZARD_RGB = [255, 84, 104]
COUNT_PIXELS_SCRIPT = """(canvas, rgb) => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  let count = 0;
  for (let offset = 0; offset < data.length; offset += 4) {
    const isClose = (value, channel) => Math.abs(data[offset + channel] - value) < 12;
    if (data[offset + 3] && rgb.every(isClose)) count += 1;
  }
  return count;
}"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), *SCENARIO) as cluster:
        yield cluster


def count_scene_pixels(page, rgb=()):
    return page.locator("#scene").evaluate(COUNT_PIXELS_SCRIPT, list(rgb))


def select_intersection(page, is_abstaining=False):
    """Click the abstaining or the working intersection of SCENARIO, and return its ID."""
    expect(page.locator("#summary [data-id=results] strong")).to_have_text("1 / 2")
    selector = "[data-state=abstain]" if is_abstaining else ":not([data-state=abstain])"
    intersection = page.locator(f"#ranking > {selector}").get_attribute("data-id")
    page.click(f"#ranking > [data-id='{intersection}']")
    expect(page.locator("#ranking > [aria-current=true]")).to_have_attribute(
        "data-id", intersection
    )
    return int(intersection)


def expect_live_results(page):
    frame = read_displayed_frame(page)
    expect(page.locator("#frame-time")).not_to_contain_text(f"frame {frame}")
    expect(page.locator("#overlay")).to_be_hidden()
    expect(page.locator("#frame-facts dd").first).to_have_text(POSITIVE_NUMBER)


def submit_token(page, token):
    page.fill("#token", token)
    page.press("#token", "Enter")


def test_printed_address_signs_in_and_fills_every_panel(page, cluster):
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    page.goto(cluster.address)
    select_intersection(page)
    expect_live_results(page)
    expect(page.locator("#poles")).to_contain_text(re.compile(r"[1-9]\d* tokens"))
    expect(page.locator("#sectors data.budget")).to_have_text("20.00")
    expect(page.locator("#sectors data.granted")).to_have_text(POSITIVE_NUMBER)
    expect(page.locator("#sectors data.arrived")).to_have_text(POSITIVE_NUMBER)
    expect(page.locator("#latency-summary")).to_have_text(re.compile(r"median . \d+ ms"))
    expect(page.locator("#nodes .badge")).to_have_text(["ready"] * 3)
    assert {"/".join(url.split("/")[:3]) for url in urls} == set(cluster.urls.values())
    logs = [path.read_text() for path in cluster.output_directory.glob("nodes/*.log")]
    assert len(logs) == 3
    assert not any(cluster.token in text for text in [page.url, *urls, *logs])
    page.reload()
    expect_live_results(page)


def test_form_accepts_only_a_valid_token_until_it_is_revoked(page, cluster):
    page.goto(cluster.urls[2])
    for token, expected_message in [("pf_ü", "printable ASCII"), ("pf_x", "revoked or expired")]:
        submit_token(page, token)
        expect(page.locator("#sign-in-error")).to_contain_text(expected_message)
    output = cluster.run_command("keys", "add-token", "operator")
    submit_token(page, re.search(r"pf_\S+", output)[0] + " ")
    expect(page.locator("#ranking > *")).to_have_count(2)
    cluster.run_command("keys", "revoke-token", "operator")
    expect(page.locator("#sign-in")).to_be_visible()
    expect(page.locator("#dashboard")).to_be_hidden()


def test_abstain_is_not_drawn_as_an_empty_road(page, cluster):
    page.goto(cluster.address)
    intersection = select_intersection(page, is_abstaining=True)
    expect(page.locator("#ranking > *").first).to_have_attribute("data-id", str(intersection))
    expect(page.locator("#overlay")).to_be_visible()
    expect(page.locator("#overlay")).to_contain_text("ABSTAINNo recent upload")
    assert count_scene_pixels(page) == 0
    assert page.locator("#frame-facts dd").count() == 0


def test_hazard_opens_its_saved_frames(page, cluster):
    page.goto(cluster.address)
    intersection = select_intersection(page)
    expect(page.locator("#ranking > [data-state=hazard]")).to_have_count(1)
    page.locator("#hazards > *").last.click()
    expect(page.locator("#mode")).to_have_text("SAVED")
    frame = read_displayed_frame(page)
    assert count_scene_pixels(page, HAZARD_RGB) > 500
    result = page.request.get(
        f"{cluster.urls[1]}/v1/intersections/{intersection}/results/{frame}",
        headers={"Authorization": f"Bearer {cluster.token}"},
    ).json()
    expected_count = sum(item["score"] >= 0.5 for item in result["objects"])
    suffix = ", incomplete" if result.get("is_incomplete") else ""
    expect(page.locator("#frame-facts dd").first).to_have_text(f"{expected_count}{suffix}")
    assert result["tokens"]
    prefixes = {item["pole"]: f"{item['reason']} · " for item in result.get("impaired_poles", ())}
    for item in result["tokens"]:
        counts = f"{len(item['indices'])} tokens? · {sum(item['rates'])} B"
        expected_text = re.compile(f"^{prefixes.get(item['pole'], '')}{counts}")
        expect(page.locator(f"#poles [data-id='{item['pole']}'] small")).to_have_text(expected_text)

    page.click("#previous-frame")
    expect_frame(page, frame - 1)
    page.keyboard.press("Shift+ArrowLeft")
    page.click("#next-frame")
    expect_frame(page, frame - 10)
    page.reload()
    expect_frame(page, frame - 10)
    page.click("#toggle-playback")
    expect_live_results(page)
    page.click("#show-live")
    expect(page.locator("#mode")).to_have_text("LIVE")

    time_text = datetime.fromtimestamp(frame // 10, UTC).strftime("%Y-%m-%dT%H:%M:%S")
    page.fill("#seek-time", time_text.removesuffix(":00"))
    page.click("#seek button")
    expect_frame(page, frame // 10 * 10)


@pytest.mark.parametrize("frame", [5, 99_999_999_999])
def test_frame_outside_the_history_is_reported(page, cluster, frame):
    page.goto(f"{cluster.address}&intersection=999&frame={frame}")
    expect(page.locator("#overlay-title")).to_have_text("FRAME UNAVAILABLE")
    assert count_scene_pixels(page) == 0


def test_uplink_is_relative_to_the_budget_and_late_results_are_marked(page, cluster):
    def edit_sector(sector):
        sector["state"] |= {"budget_bytes": 3125, "granted_bytes": 2925}
        sector["serving"]["latency_counts"][-1] += sector["state"]["decided_frame_count"]

    edit_statuses(page, edit_sector)
    page.goto(cluster.address)
    expect(page.locator("#sectors data.used")).to_have_text("93.6%")
    expect(page.locator("#sectors data.budget")).to_have_text("0.25")
    expect(page.locator("#sectors .bars .granted")).to_have_attribute("style", "width: 93.6%;")
    expect(page.locator("#ranking .badge")).to_have_text(["abstain", "late"])


def test_uplink_compares_grants_and_arrivals_under_the_current_budget(page, cluster):
    state = {"budget_bytes": 250_000, "total_bytes": 0, "frame_count": 0}

    def edit_sector(sector):
        state["total_bytes"] += 5 * state["budget_bytes"]
        state["frame_count"] += 10
        sector["state"] |= dict.fromkeys(("budget_bytes", "granted_bytes"), state["budget_bytes"])
        counters = sector["state"]["counters"]
        counters |= dict.fromkeys(("granted_bytes", "arrived_bytes"), state["total_bytes"])
        counters["proposed_frame_count"] = state["frame_count"]

    edit_statuses(page, edit_sector, f"{cluster.urls[0]}/v1/status")
    for node in (1, 2):
        page.route(f"{cluster.urls[node]}/v1/status", lambda route: route.abort())
    page.goto(cluster.address)
    for budget_bytes, expected in ((250_000, [20, 10, 10]), (12_500, [1, 0.5, 0.5])):
        state["budget_bytes"] = budget_bytes
        row = page.locator(
            "#sectors > *", has=page.locator(f".budget:text-is('{expected[0]:.2f}')")
        )
        texts = row.evaluate(
            "row => [...row.querySelectorAll('data')].map(item => item.textContent)"
        )
        assert list(map(float, texts[1:4])) == expected


def test_replica_without_a_quorum_is_no_primary_and_reports_no_pole_fault(page, cluster):
    def edit_sector(sector):
        sector["state"] |= {"is_owner": True, "blind_poles": list(range(8))}
        sector["state"]["replica"] |= {"is_ready": False, "unready_reason": "no quorum"}

    edit_statuses(page, edit_sector, f"{cluster.urls[2]}/v1/status")
    page.goto(cluster.address)
    expect(page.locator("#nodes [data-id='2']")).to_contain_text("no quorum · primary of 0/1")
    select_intersection(page)
    expect(page.locator("#poles")).to_contain_text("tokens")
    assert "blind" not in page.inner_text("#poles").lower()


def test_pole_of_another_protocol_is_named_and_counted_in_the_header(page, cluster):
    poles = list(range(8))
    changes = {"silent_poles": poles, "incompatible_poles": dict.fromkeys(poles, 2)}
    edit_statuses(page, lambda sector: sector["state"].update(changes))
    page.goto(cluster.address)
    select_intersection(page)
    expect(page.locator("#poles")).to_contain_text("incompatible", ignore_case=True)
    expect(page.locator("#summary [data-id=poles][data-state=degraded] strong")).to_have_text("8")


@pytest.mark.parametrize(
    ("replica_changes", "peer_changes", "expected_text"),
    [
        ({"disk_error": "No space left on device"}, {}, "No space left"),
        ({"clock_offset_ns": -15_000_000}, {"clock_offset_ns": 15_000_000}, "clock is 30 ms from"),
        ({}, {"round_trip_ns": 92_000_000}, "round trip of 92 ms"),
    ],
)
def test_node_problem_shows_in_the_header(
    page, cluster, replica_changes, peer_changes, expected_text
):
    def edit_sector(sector):
        sector["state"]["replica"].update(replica_changes)
        for peer in sector["state"]["replica"]["peers"]:
            peer.update(peer_changes)

    edit_statuses(page, edit_sector, f"{cluster.urls[0]}/v1/status")
    page.goto(cluster.address)
    expect(page.locator("#nodes [data-id='0']")).to_contain_text(expected_text)
    expect(page.locator("#summary [data-id=nodes]")).to_have_attribute("data-state", "degraded")


def test_list_is_reordered_although_a_row_keeps_the_focus(page, cluster):
    abstaining_ids = {3}
    route_large_site(page, sector_count=1, abstaining_ids=abstaining_ids)
    page.goto(cluster.address)
    page.click("#ranking [data-id='0']")
    page.mouse.move(0, 0)
    page.keyboard.press("l")
    abstaining_ids.add(24)
    expect(page.locator("#ranking > *").nth(1)).to_have_attribute("data-id", "24")


def test_saved_frame_is_read_without_waiting_for_a_silent_replica(page, cluster):
    page.goto(cluster.address)
    select_intersection(page)
    expect_live_results(page)
    page.route(f"{cluster.urls[2]}/**/history?*", lambda route: None)
    # Without the idle timeout, only a concurrent request to another replica can succeed.
    page.evaluate("""() => {
      const startTimer = setTimeout;
      window.setTimeout = (handler, delayMs) => delayMs < 3000 ? startTimer(handler, delayMs) : 0;
    }""")
    page.click("#previous-frame")
    expect(page.locator("#mode")).to_have_text("SAVED")
    expect(page.locator("#frame-facts dd").first).to_have_text(POSITIVE_NUMBER)


def test_saved_frame_is_shown_although_its_neighbours_cannot_be_read(page, cluster):
    page.goto(cluster.address)
    intersection = select_intersection(page)
    frame = read_displayed_frame(page) - 5
    query = f"first_frame={frame}&last_frame={frame}"
    page.route(lambda url: "/history?" in url and query not in url, lambda route: route.abort())
    page.goto(f"{cluster.urls[0]}/#intersection={intersection}&frame={frame}")
    expect(page.locator("#mode")).to_have_text("SAVED")
    expect_frame(page, frame)


def test_address_follows_the_playback(page, cluster):
    page.goto(cluster.address)
    frame = read_displayed_frame(page) - 5
    page.goto(f"{cluster.urls[0]}/#intersection=0&frame={frame}")
    expect(page.locator("#toggle-playback")).to_have_text("Play")
    page.click("#toggle-playback")
    expect(page).to_have_url(re.compile(rf"frame=(?!{frame})\d+$"))


def test_click_on_a_sector_without_intersections_changes_nothing(page, cluster):
    def add_sector(route):
        site = route.fetch().json()
        site["sectors"].append(site["sectors"][0] | {"id": 1, "intersections": []})
        route.fulfill(json=site)

    page.route("**/v1/site", add_sector)
    page.goto(cluster.address)
    page.click("#sectors [data-id='1']")
    expect(page.locator("#intersection-name")).to_contain_text("Intersection 0")


def test_links_survive_the_removal_of_poles_and_intersections(page, tmp_path):
    with start_cluster(tmp_path, "site.intersections=2") as cluster:
        page.goto(f"{cluster.address}&intersection=abc")
        expect(page.locator("#poles [data-id='0']")).to_contain_text(re.compile(r"[1-9]\d* tokens"))
        frame = read_displayed_frame(page)
        cluster.run_command("site", "remove-intersections", "1")
        expect(page.locator("#ranking > *")).to_have_count(1)
        expect(page.locator("#selection-error")).to_contain_text("no intersection abc")

        page.goto(f"{cluster.urls[0]}/#intersection=1&frame={frame}")
        expect(page.locator("#intersection-name")).to_have_text("Intersection 1 (removed)")
        expect_frame(page, frame)
        names = [f"Pole {pole}" for pole in range(4, 8)]
        expect(page.locator("#poles > :not(.neighbour)")).to_contain_text(names)


def test_saved_frame_shows_the_poles_of_its_time(page, tmp_path):
    with start_cluster(tmp_path, "site.intersections=1") as cluster:
        page.goto(cluster.address)
        rows = page.locator("#poles > :not(.neighbour)")
        expect(rows.first).to_contain_text(re.compile(r"[1-9]\d* tokens"))
        frame, label = read_displayed_frame(page), rows.first.locator("> :first-child").inner_text()
        cluster.run_command("site", "remove-poles", "id:0")
        expect(rows).to_have_count(3)
        page.goto(f"{cluster.urls[0]}/#intersection=0&frame={frame}")
        expect_frame(page, frame)
        expect(rows.first).to_contain_text(label)
        expect(rows).to_have_count(4)
        expect(page.locator("#layout-notice")).to_be_hidden()

        for budget in (17, 18):  # The replicas keep the layouts of three revisions.
            cluster.run_command("site", "set-budget", "0", str(budget))
        page.reload()
        expect(page.locator("#layout-notice")).to_be_visible()


def test_old_results_are_not_live(page, cluster):
    page.goto(cluster.address)
    expect(page.locator("#dashboard")).to_be_visible()
    page.clock.set_system_time(time.time() + 14)
    expect(page.locator("#mode")).to_have_text(re.compile(r"DELAYED 1\d s"))


def test_unanswered_status_is_stale_before_it_times_out(page, cluster):
    page.goto(cluster.address)
    select_intersection(page)
    page.route("**/v1/status", lambda route: None)
    page.wait_for_selector("main:has(#nodes .badge:text('stale')) #ranking .badge:text('no data')")


def test_hung_node_gets_the_banner_before_its_requests_time_out(page, cluster):
    page.goto(cluster.address)
    select_intersection(page)
    page.route(f"{cluster.urls[1]}/v1/status", lambda route: None)
    expect(page.locator("#banner")).to_contain_text("Not responding: node-1.")


def test_seven_windows_all_show_results(browser, cluster):
    with browser.new_context() as context:
        pages = [context.new_page() for _ in range(7)]
        for page in pages:
            page.goto(cluster.address)
            select_intersection(page)
        for page in pages:
            expect_live_results(page)
            expect(page.locator("#nodes .badge")).to_have_text(["ready"] * 3)


def test_unknown_intersection_is_reported_and_failed_read_is_retried(page, cluster):
    page.route("**/history?*", lambda route: route.abort())
    page.goto(f"{cluster.address}&intersection=999")
    expect(page.locator("#selection-error")).to_contain_text("no intersection 999")
    expect(page.locator("#scan-range")).to_contain_text("retrying")
    page.unroute_all()
    expect(page.locator("#scan-range")).to_contain_text("since")


# Answers history requests as a replica with lost frames does. Playwright cannot truncate a body.
LOST_FRAMES_SCRIPT = """async ({ lostRanges, discardedLineCount }) => {
  const directory = document.querySelector("script[type=module]").src;
  const { ApiClient } = await import(new URL("api.js", directory));
  const { IntersectionFeed } = await import(new URL("intersection_feed.js", directory));
  const { renderHazards } = await import(new URL("hazard_list.js", directory));
  const findLoss = (frame) => lostRanges.find(([first, stop]) => frame >= first && frame < stop);
  const isUnknown = (frame) => window.unknownFrames?.includes(frame);
  window.fetch = async (url) => {
    const [first, last] = [...new URL(url).searchParams.values()].map(Number);
    const loss = findLoss(first);
    if (loss) return Response.json({ error: "lost", next_frame: loss[1] }, { status: 410 });
    if (isUnknown(first)) return Response.json({ error: "unknown" }, { status: 503 });
    const lines = [];
    for (let frame = first; frame <= last && !findLoss(frame) && !isUnknown(frame); frame++) {
      lines.push(JSON.stringify({ frame, objects: [], hazards: [], tokens: [] }) + "\\n");
    }
    const isComplete = lines.length > last - first;
    if (!isComplete) lines.length = Math.max(0, lines.length - discardedLineCount);
    const pull = (controller) => {
      if (lines.length) controller.enqueue(new TextEncoder().encode(lines.shift()));
      else if (isComplete) controller.close();
      else controller.error(new TypeError("network error"));
    };
    return new Response(new ReadableStream({ pull }));
  };
  IntersectionFeed.prototype.updateSubscription = () => {};
  const intersection = { id: 0, sector: { replicas: Array(3).fill({ url: location.origin }) } };
  const feed = new IntersectionFeed(new ApiClient(""), intersection, 0, () => {});
  feed.liveRange = [2400, Infinity];
  for (let scanIndex = 0; scanIndex < 3 && feed.canScanEarlier; scanIndex++) {
    feed.scanEarlierFrames();
    while (feed.isScanning && !feed.scanError) await new Promise((resolve) => setTimeout(resolve));
  }
  Object.assign(window, { feed, renderHazards });
  renderHazards(feed, 0);
  return [...feed.summaries.keys()];
}"""


@pytest.mark.parametrize("discarded_line_count", [0, 7, 600])
@pytest.mark.parametrize(
    "lost_ranges", [[[2000, 2110]], [[1100, 1850], [1851, 1852], [2399, 2500]]]
)
def test_hazard_scan_reads_every_frame_around_lost_frames(
    page, cluster, lost_ranges, discarded_line_count
):
    page.goto(cluster.urls[0])
    arguments = {"lostRanges": lost_ranges, "discardedLineCount": discarded_line_count}
    frames = page.evaluate(LOST_FRAMES_SCRIPT, arguments)
    expected = set(range(600, 2400)).difference(*(range(*bounds) for bounds in lost_ranges))
    assert set(frames) == expected
    assert page.text_content("#scan-range").endswith(f", {1800 - len(expected)} frames lost")
    assert page.is_enabled("#scan-earlier")


@pytest.mark.parametrize("unknown_frames", [[1800], [2000, 2001, 2002, 2399]])
def test_hazard_scan_reads_past_unknown_frames_and_retries_them(page, cluster, unknown_frames):
    def expect_scan(frames, heading):
        page.wait_for_function(f"() => feed.summaries.size === {len(frames)}")
        assert set(page.evaluate("[...feed.summaries.keys()]")) == frames
        page.evaluate("renderHazards(feed, 0)")
        expect(page.locator("#scan-range")).to_have_text(re.compile(heading))
        assert page.is_enabled("#scan-earlier")

    page.goto(cluster.urls[0])
    page.evaluate("(frames) => { window.unknownFrames = frames; }", unknown_frames)
    page.evaluate(LOST_FRAMES_SCRIPT, {"lostRanges": [], "discardedLineCount": 7})
    frames = set(range(600, 2400))
    expect_scan(frames - set(unknown_frames), f", {len(unknown_frames)} frames? not read yet$")
    page.evaluate("unknownFrames.length = 0")
    expect_scan(frames, r"^since [^,]+$")


@pytest.mark.parametrize("width", [320, 430])
def test_names_fit_a_narrow_window(page, cluster, width):
    page.set_viewport_size({"width": width, "height": 800})
    page.goto(cluster.address)
    read_displayed_frame(page)
    for selector in ("#intersection-name", "#sectors .name", "#ranking .name", "body"):
        assert page.locator(selector).first.evaluate("item => item.scrollWidth <= item.clientWidth")


def test_keyboard_selects_intersections_and_keeps_the_saved_frame(page, cluster):
    page.goto(cluster.address)
    select_intersection(page)
    page.fill("#search", "1")
    page.press("#search", "Enter")
    expect(page.locator("#intersection-name")).to_contain_text("Intersection 1")
    page.fill("#search", "")
    page.press("#ranking [data-id='0']", "Space")
    expect(page.locator("#intersection-name")).to_contain_text("Intersection 0")
    expect(page.locator("#mode")).to_have_text("LIVE")
    page.evaluate("""async () => {
      const { updateRows } = await import("/dashboard/dom.js");
      const list = document.getElementById("ranking");
      for (const ids of [[1, 0], [0, 1]]) {
        updateRows(list, "button", ids.map((id) => ({ id })), () => {});
      }
    }""")
    expect(page.locator("#ranking [data-id='0']")).to_be_focused()
    page.keyboard.press("ArrowLeft")
    expect(page.locator("#mode")).to_have_text("SAVED")
    frame = read_displayed_frame(page)
    page.press("#ranking [data-id='1']", "Enter")
    expect(page).to_have_url(re.compile(f"intersection=1&frame={frame}$"))
    page.press("#scene-legend summary", "Space")
    expect(page.locator("#scene-legend ul")).to_be_visible()


def test_changed_names_appear_as_text(page, cluster):
    page.goto(cluster.address)
    select_intersection(page)
    markup = "<i>Main</i> &amp; 5th"
    path = cluster.site_directory / "site.toml"
    pattern = r'(name = ")(?=Simulation|Sector|Intersection|Pole)'
    path.write_text(re.sub(pattern, rf"\1{markup} ", path.read_text()))
    cluster.run_command("site", "apply")
    for selector in ("#site-name", "#intersection-name", "#ranking", "#sectors", "#poles"):
        expect(page.locator(selector)).to_contain_text(markup)
    assert page.locator("i").count() == 0


def test_large_site_lists_the_worst_first(page, cluster):
    route_large_site(page, sector_count=200, abstaining_ids={4999}, alarm_ids={1234})
    page.goto(cluster.address)
    expect(page.locator("#summary [data-id=results] strong")).to_have_text("4999 / 5000")
    names = page.locator("#ranking .name").all_inner_texts()
    assert names[:3] == ["Intersection 4999", "Intersection 1234", "Intersection 0"]
    assert len(names) == 50
    page.fill("#search", "777")
    page.locator("#ranking > *").first.click()
    expect(page.locator("#intersection-name")).to_have_text("Intersection 777")
    page.click("#map")
    expect(page.locator("#intersection-name")).to_have_text(re.compile(r"Intersection 26\d\d"))
    height = page.locator("#map").bounding_box()["height"]
    page.click("#resize-map")
    assert page.locator("#map").bounding_box()["height"] > 1.5 * height


def test_page_survives_its_node_and_reports_a_lost_connection(page, tmp_path):
    with start_cluster(tmp_path, "site.intersections=1") as cluster:
        page.goto(cluster.address)
        expect_live_results(page)
        cluster.signal_node(0, signal.SIGKILL)
        expect(page.locator("#nodes [data-id='0'] .badge")).to_have_text("unreachable")
        expect(page.locator("#banner")).to_contain_text("node-0")
        expect_live_results(page)
        page.click("#previous-frame")
        expect(page.locator("#mode")).to_have_text("SAVED")
        assert page.url.endswith(f"frame={read_displayed_frame(page)}")
        page.click("#show-live")

        # Paused nodes keep their connections open, so only a timeout can detect them.
        cluster.signal_node(1, signal.SIGSTOP)
        expect(page.locator("#ranking .badge")).to_have_text("no data")
        assert "%" not in page.inner_text("#summary [data-id=on-time]")
        cluster.signal_node(2, signal.SIGSTOP)
        expect(page.locator("#banner")).to_contain_text("no node is reachable")
        expect(page.locator("#overlay-title")).to_have_text("CONNECTION LOST")
        expect(page.locator("#ranking .badge")).to_have_text("no data")
        assert count_scene_pixels(page) == 0
        for node in (1, 2):
            cluster.signal_node(node, signal.SIGCONT)
        expect_live_results(page)
        expect(page.locator("#scan-range")).to_contain_text("since")

        expect(page.locator("#summary [data-id=nodes] strong")).to_have_text("2 / 3")
        page.click("#switch-node")
        expect(page).to_have_url(f"{cluster.urls[1]}/#intersection=0")
        expect_live_results(page)


def test_space_plays_a_clicked_hazard_and_buttons_keep_the_focus(page, cluster):
    page.goto(cluster.address)
    select_intersection(page)
    page.locator("#hazards > *").last.click()
    expect(page.locator("#toggle-playback")).to_have_text("Play")
    page.keyboard.press("Space")
    expect(page.locator("#toggle-playback")).to_have_text("Pause")
    for selector in ("#show-live", "#scan-earlier"):
        page.focus(selector)
        page.keyboard.press("Enter")
        expect(page.locator("#mode")).not_to_have_text("SAVED")
        page.wait_for_timeout(300)
        expect(page.locator(selector)).to_be_focused()


def test_scene_stays_while_the_next_frames_are_read_and_a_failed_read_is_repeated(page, cluster):
    page.goto(cluster.address)
    select_intersection(page)
    expect_live_results(page)
    held = []
    page.route("**/history?*", lambda route: held.append(route))
    for _ in range(2):
        page.click("#toggle-playback")
        page.wait_for_timeout(300)
        assert page.locator("#overlay").is_hidden()
    page.route("**/history?*", lambda route: route.abort())
    for route in held:
        route.abort()
    expect(page.locator("#overlay-title")).to_have_text("FRAME UNAVAILABLE")
    page.unroute_all()
    expect(page.locator("#overlay")).to_be_hidden()


def test_narrow_page_scrolls_to_the_selected_scene(page, cluster):
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(cluster.address)
    select_intersection(page)
    expect(page.locator("#scene")).to_be_in_viewport(ratio=0.9)
    page.locator("#hazards > *").last.click()
    expect(page.locator("#scene")).to_be_in_viewport(ratio=0.9)
    page.locator("#site-name").evaluate("item => item.textContent = 'Long name '.repeat(20)")
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_mistyped_frame_or_token_is_explained_and_an_abstain_lists_its_poles(page, cluster):
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(f"{cluster.urls[0]}/#frame=abc")
    submit_token(page, "x" * 9000)
    expect(page.locator("#sign-in-error")).to_contain_text("at most 1,000 characters")
    submit_token(page, cluster.token)
    expect(page.locator("#selection-error")).to_contain_text('"abc" is not a frame number')
    select_intersection(page, is_abstaining=True)
    expect(page.locator("#poles > *")).to_have_count(4)
    expect(page.locator("#nodes > *").nth(2)).to_be_in_viewport(ratio=1)
