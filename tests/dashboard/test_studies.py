"""The studies page in headless Chromium: over HTTPS on a scripted archive, and in `polefuse up`."""

import contextlib
import csv
import itertools
import re
import socket
import time

import msgspec
import pyarrow.parquet as pq
import pytest

pytest.importorskip("playwright")

from playwright.sync_api import expect

from polefuse.config.certificates import create_authority, create_node_certificate
from polefuse.config.site import Node
from polefuse.simulation.real.ports import reserve_ports
from tests.support.archive.scenes import LEFT, MIDNIGHT, NORTH_CROSSING, SECTOR, Archive, Scene
from tests.support.archive.site import TOKEN, ScriptedSite
from tests.support.commands import run_command, start_command
from tests.support.dashboard.browser import CHROMIUM_PATH
from tests.support.fork_server import COMMAND, start_process
from tests.support.process_cluster import wait_until

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH")
NAMES = ("Église <b>1</b>", "=1+1")
PERIOD = range(MIDNIGHT, MIDNIGHT + 1800)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    """Return the URL and the archive's directory. The site has no frames any more."""
    directory, scene = tmp_path_factory.mktemp("studies"), Scene()
    for offset in (100, 700):
        scene.add_step_out(MIDNIGHT + offset, 6)
    scene.add_step_out(MIDNIGHT + 580, 10, intersection=1)
    scene.add_user(MIDNIGHT + 300, LEFT)
    scene.add_user(MIDNIGHT + 300, NORTH_CROSSING, "pedestrian")
    scene.abstains |= {(frame, 1) for frame in PERIOD[1200:]}
    items = (
        msgspec.structs.replace(item, name=name)
        for item, name in zip(SECTOR.intersections, NAMES, strict=True)
    )
    sector = msgspec.structs.replace(SECTOR, intersections=tuple(items))
    Archive(str(directory / "archive")).write_period(scene.list_outcomes, PERIOD, sector=sector)
    pair = create_node_certificate(create_authority(), Node(0, "n0", "127.0.0.1"))
    (directory / "server.pem").write_text(pair.certificate + pair.private_key)
    with ScriptedSite([(PERIOD.stop, b"")]) as site, reserve_ports(1) as port:
        site.scopes["limited"] = [1]
        options = (
            f"--url={site.urls[0]}",
            f"--listen=127.0.0.1:{port}",
            f"--certificate={directory}/server.pem",
        )
        process = start_process([*COMMAND, "studies", directory / "archive", *options])
        try:
            wait_until(lambda: socket.create_connection(("127.0.0.1", port)).close() or True)
            yield f"https://127.0.0.1:{port}", directory / "archive"
        finally:
            process.kill()
            process.wait()


@pytest.fixture
def page(browser):
    options = {"timezone_id": "America/Los_Angeles", "locale": "en-US", "ignore_https_errors": True}
    with contextlib.closing(
        browser.new_page(viewport={"width": 1600, "height": 1000}, **options)
    ) as page:
        errors = []
        page.on("pageerror", lambda error: errors.append(error.stack))
        page.on(
            "console",
            lambda message: "Security Policy" in message.text and errors.append(message.text),
        )
        yield page
    assert errors == []


def download_rows(page, name):
    with page.expect_download() as download:
        page.click(f"#download-{name}")
    content = download.value.path().read_text("utf-8")
    assert content.startswith("\ufeff")
    return list(csv.DictReader(content[1:].splitlines()))


def test_page_ranks_replays_counts_and_downloads(page, server):
    page.goto(f"{server[0]}/#token={TOKEN}")
    expect(page.locator("#ranking .name")).to_have_text(list(NAMES))
    expect(page.locator("#conflicts > button")).to_have_count(2)
    expect(page.locator(".leg[data-side=west] [data-movement]")).to_have_text(["↑ 1", "→ 2", "↓ 0"])
    expect(page.locator(".leg[data-side=north] .crosswalk")).to_have_text("1 on foot")
    rows = download_rows(page, "counts")
    assert (rows[0]["bin_start"], rows[0]["intersection_name"]) == (
        "2024-10-03T17:00:00-07:00",
        NAMES[0],
    )
    page.select_option("#rank", "severity")
    page.click("#period button")
    expect(page.locator("#intersection-name")).to_have_text(NAMES[1])
    expect(page.locator(".leg[data-side=centre]")).to_contain_text("66.6% observed")
    assert [row["intersection_name"] for row in download_rows(page, "ranking")] == [
        "'=1+1",
        NAMES[0],
    ]
    (conflict,) = download_rows(page, "conflicts")
    page.click("#conflicts > button")
    expect(page.locator("#toggle-playback")).to_have_text("Pause")
    for position in (0, 50):  # in the minute before the conflict's, and at the conflict
        page.locator("#replay-position").fill(str(position))
        expect(page.locator("#frame-time")).to_contain_text(
            f"frame {int(conflict['frame']) + position - 50}"
        )
        expect(page.locator("#scene-notice")).to_be_empty()
    assert TOKEN not in page.url


def test_unobserved_or_wrong_period_is_not_shown_as_empty(page, server):
    page.goto(f"{server[0]}/#token=limited")
    expect(page.locator("#conflicts > button")).to_have_count(1)
    page.fill("#from", "2024-10-03T17:02")
    page.click("#period button")
    expect(page.locator("#conflicts")).to_have_attribute(
        "data-empty", "Nothing was observed in this period."
    )
    expect(page.locator(".leg[data-side=centre]")).to_have_text("\N{EN DASH}0% observed")
    page.fill("#from", "2024-10-04T17:00")
    page.click("#period button")
    expect(page.locator("#banner")).to_contain_text(
        "lacks that period; it covers 2024-10-03T17:00:00-07:00"
    )
    expect(page.locator("#ranking > *")).to_have_count(0)


def test_limited_token_gets_only_its_intersections(page, server):
    def fetch_path(path, token="limited"):
        return page.request.get(server[0] + path, headers={"Authorization": f"Bearer {token}"})

    for path in (
        "/v1/site?",
        "/v1/counts?",
        "/v1/conflicts?",
        "/v1/conflicts?rank=rate&",
        f"/v1/clip?frame={MIDNIGHT}&",
    ):
        assert fetch_path(f"{path}intersection=0").status == 403
        assert fetch_path(f"{path}intersection=1").status == 200
        assert fetch_path(f"{path}intersection=1", "wrong").status == 401
        assert "glise" not in fetch_path(path).text()
    assert fetch_path("/v1/counts?bin=week").status == 400


def test_narrow_page_scrolls_to_a_replay_and_says_that_its_tracks_are_deleted(page, server):
    page.set_viewport_size({"width": 390, "height": 800})
    (server[1] / "tracks").rename(server[1] / "moved")
    try:
        page.goto(f"{server[0]}/#token={TOKEN}")
        page.locator("#conflicts > button").last.click()
        expect(page.locator("#scene-notice")).to_have_text(
            "The archive has no tracks of this frame."
        )
    finally:
        (server[1] / "moved").rename(server[1] / "tracks")
    expect(page.locator("#scene")).to_be_in_viewport(ratio=0.9)
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_other_hosts_are_served_only_over_https(server):
    assert "unencrypted" in run_command("studies", server[1], "--listen=0.0.0.0").stderr


@pytest.mark.processes
def test_up_links_to_its_studies_and_archives_its_last_seconds(page, tmp_path):
    with start_command("up", "--set=site.intersections=1", "--output", tmp_path) as process:
        page.goto(process.stdout.readline().split()[1].decode())
        log_path = tmp_path / "nodes/archiver.log"
        wait_until(
            lambda: all(text in log_path.read_text() for text in ("Studies:", "shard_resumed")),
            300,
        )
        page.click("#studies-link")
        expect(page.locator("#site-name")).to_have_text("Simulation")
        expect(page.locator("#banner:visible, #ranking .name")).to_have_text(
            re.compile("no frames yet|Intersection 0")
        )
        page.wait_for_timeout(1000)
        running_s = time.time()
        page.wait_for_timeout(1000)
    # A busy machine abstains in some frames. Those are archived too, but count as unobserved.
    rows = pq.read_table(tmp_path / "archive/coverage").sort_by("start_time").to_pylist()
    assert all(row["stop_time"] == later["start_time"] for row, later in itertools.pairwise(rows))
    assert rows[-1]["stop_time"].timestamp() > running_s
    assert not {row["state"] for row in rows} & {"expired", "lost"}
    durations_s = [(row["stop_time"] - row["start_time"]).total_seconds() for row in rows]
    observed_s = sum(itertools.compress(durations_s, (row["observes_vehicles"] for row in rows)))
    [rank] = Archive(f"{tmp_path}/archive").run_query("conflicts", "--rank=rate")
    assert 0 < float(rank["observed_share"]) == pytest.approx(observed_s / sum(durations_s), 1e-3)


def test_page_states_the_end_of_an_archive_that_has_stopped(page, server):
    page.goto(f"{server[0]}/#token={TOKEN}")
    notice = re.compile(r"The archive ends at Oct 3, 17:03:00\.0 PDT")
    expect(page.locator("#banner")).to_have_text(notice)
    page.locator("#ranking > button").last.click()
    expect(page.locator("#intersection-name")).to_have_text(NAMES[1])
    expect(page.locator("#banner")).to_have_text(notice)
    page.fill("#to", "2024-10-03T17:02")
    page.click("#period button")
    expect(page.locator("#ranking > button")).to_have_count(2)
    expect(page.locator("#banner")).to_be_hidden()


def test_time_that_daylight_saving_skips_or_repeats_is_refused(page, server):
    page.goto(f"{server[0]}/#token={TOKEN}")
    expect(page.locator("#ranking > button")).to_have_count(2)
    for text, message in (("2024-03-10T02:30", "does not exist"), ("2023-11-05T01:30", "twice")):
        page.fill("#from", text)
        page.click("#period button")
        expect(page.locator("#banner")).to_contain_text(message)


def test_diagram_has_no_zeros_for_the_sides_of_named_approaches(page, server):
    page.goto(f"{server[0]}/#token={TOKEN}")
    expect(page.locator(".leg[data-side=north] [data-movement]")).to_have_count(3)
    rows = [
        {"leg": leg, "movement": movement, "volume": "4", "observed_share": "1"}
        for leg, movement in (("Elm", "left"), ("north", "crosswalk"), ("School", "crosswalk"))
    ]
    script = "async (rows) => (await import(URL)).renderTurningDiagram(rows)"
    module_url = "new URL('studies_volumes.js', document.querySelector('script[src]').src)"
    page.evaluate(script.replace("URL", module_url), rows)
    expect(page.locator(".leg:has([data-movement]) .name")).to_have_text(["Elm"])


def test_ranking_says_that_it_is_cut(page, server):
    def repeat_rows(route):
        header, _, rows = route.fetch().text().partition("\n")
        route.fulfill(body=f"{header}\n{rows * 30}")

    page.route(re.compile(r"rank=rate"), repeat_rows)
    page.goto(f"{server[0]}/#token={TOKEN}")
    expect(page.locator("#ranking-summary")).to_have_text("50 of 60")


def test_download_shows_an_edited_period_first_and_a_reload_keeps_it(page, server):
    page.goto(f"{server[0]}/#token={TOKEN}")
    expect(page.locator("#time-zone")).to_have_text("America/Los_Angeles")
    page.locator("#ranking > button").last.click()
    page.fill("#from", "2024-10-03T17:01")
    rows = download_rows(page, "ranking")
    assert [row["conflicts"] for row in rows if row["intersection"] == "0"] == ["1"]
    for _ in range(2):
        expect(page.locator("#ranking [data-id='0']")).to_contain_text("1 conflict,")
        expect(page.locator("#intersection-name")).to_have_text(NAMES[1])
        expect(page.locator("#from")).to_have_value("2024-10-03T17:01")
        page.reload()


def test_page_reports_a_hung_server_and_recovers_by_itself(page, server):
    page.goto(f"{server[0]}/#token={TOKEN}")
    expect(page.locator("#conflicts > button")).to_have_count(2)
    page.route("**/*", lambda route: route.abort() if "icon" in route.request.url else None)
    page.locator("#ranking > button").last.click()
    expect(page.locator("#banner")).to_contain_text("the studies server does not answer")
    expect(page.locator("#conflicts")).not_to_have_attribute("data-empty", "Loading…")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#conflicts > button")).to_have_count(1)
    expect(page.locator("#banner")).not_to_contain_text("does not answer")


def test_link_outside_the_token_is_reported_and_a_refused_token_gets_the_form(page, server):
    page.goto(f"{server[0]}/#token=limited&intersection=0")
    expect(page.locator("#banner")).to_contain_text("this token does not read it")
    # A refusal of the panels, which may still be loading, would reload the page before the click.
    page.route(
        lambda url: "/v1/" in url and "intersection=" not in url,
        lambda route: route.fulfill(status=401, json={"error": "refused"}),
    )
    page.click("#period button")
    expect(page.locator("#sign-in-error")).to_contain_text("revoked or expired")


def test_messages_name_no_path_and_the_live_link_a_node_that_answers(page, server):
    page.goto(f"{server[0]}/#token={TOKEN}")
    expect(page.locator("#live-link")).to_have_attribute("href", re.compile(r"127.0.0.1.*/#inter"))
    site_url = page.get_attribute("#live-link", "href").partition("#")[0]
    headers = {"Authorization": f"Bearer {TOKEN}"}
    assert page.request.get(f"{site_url}v1/site", headers=headers).ok
    page.fill("#from", "2000-01-01T00:00")
    page.fill("#to", "2000-01-02T00:00")
    page.click("#period button")
    expect(page.locator("#banner")).to_contain_text("Cannot read the archive: it lacks that period")


def test_diagram_shows_long_numbers_whole_and_named_legs_on_no_side(page, server):
    def fulfill_turns(route):
        rows = [
            f"{leg},{movement},1030240,1\n"
            for leg in ("north", "east", "south", "west", "'101")
            for movement in ("left", "through", "right", "u_turn")
        ]
        route.fulfill(body="leg,movement,volume,observed_share\n" + "".join(rows))

    page.set_viewport_size({"width": 1280, "height": 800})
    page.route(re.compile(r"bin=total"), fulfill_turns)
    page.goto(f"{server[0]}/#token={TOKEN}")
    named_leg, diagram = page.locator(".leg[data-side='']"), page.locator("#turning-diagram")
    expect(named_leg.locator(".name")).to_have_text("101")
    assert diagram.evaluate("(item) => item.scrollWidth <= item.clientWidth")
    assert named_leg.bounding_box()["width"] > 0.9 * diagram.bounding_box()["width"]
