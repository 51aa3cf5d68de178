"""The map editor and `polefuse map propose`, over simulated traffic."""

import json
import re
import signal

import pytest

pytest.importorskip("playwright")

from playwright.sync_api import expect

from polefuse.maps.geojson import parse_site_map
from polefuse.maps.geometry import build_intersection_map
from tests.support.dashboard.browser import CHROMIUM_PATH, start_cluster
from tests.support.maps import CENTRE, build_feature, build_rectangle, format_collection

pytestmark = [
    pytest.mark.processes,
    pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH"),
]
LOCATE_SCRIPT = """(svg, [x, y]) => {
  const point = new DOMPoint(x, -y).matrixTransform(svg.getScreenCTM());
  return [point.x, point.y];
}"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("editor"), "site.intersections=1") as cluster:
        yield cluster


def locate_point(page, point_m):
    return page.locator("#drawing").evaluate(LOCATE_SCRIPT, point_m)


def draw_feature(page, kind, points_m):
    page.locator(f"#tools [data-kind={kind}]").click()
    for point_m in points_m:
        page.mouse.click(*locate_point(page, point_m))
    page.keyboard.press("Enter")


def open_editor(page, cluster):
    cluster.run_command("map", "clear", "0", "--yes")
    page.goto(cluster.address)
    expect(page.locator("#mode")).to_have_text("LIVE")
    page.locator("#edit-map").click()
    expect(page.locator("#hint")).to_contain_text("Click a feature")


def save_map(page, cluster, expected_text):
    page.locator("#admin-token").fill((cluster.site_directory / "admin/admin.token").read_text())
    page.locator("#save-map").click()
    expect(page.locator("#save-state")).to_contain_text(expected_text)


def read_map(cluster):
    features = parse_site_map(cluster.run_command("map", "get").encode())[0]
    return build_intersection_map(features, CENTRE.latitude, CENTRE.longitude)


def test_zone_lights_up_before_an_admin_saves_it(page, cluster):
    open_editor(page, cluster)
    draw_feature(page, "detector", build_rectangle(25, 25, 27, 27)[:4])
    draw_feature(page, "detector", [(-35, 0), (0, -35), (35, 0), (0, 35)])
    page.locator("[name=name]").fill("<b>all</b>")
    expect(page.locator("#features path").last).to_have_class("is-occupied")
    expect(page.locator(".is-occupied")).to_have_count(1)
    expect(page.locator("#handles text").first).to_have_text(re.compile(r"49\.[3-7] m"))
    page.locator("#save-map").click()
    expect(page.locator("#save-state")).to_have_text("Saving needs an admin token.")
    page.mouse.move(*locate_point(page, (0, 35)))
    page.mouse.down()
    page.mouse.move(*locate_point(page, (0, 20)), steps=3)
    page.mouse.up()
    draw_feature(page, "ignore", [(0, 0), (5, 0), (5, 5)])
    page.locator("#undo").click()
    save_map(page, cluster, "Saved as revision")
    geometry = read_map(cluster)
    zone = geometry.zones[1]
    assert (zone.properties.detector, zone.properties.name) == (2, "<b>all</b>")
    assert zone.polygon.bounds == pytest.approx((-35, -35, 35, 20), abs=0.2)
    assert not geometry.ignored_areas
    page.reload()
    expect(page.locator("#feature-list button").last).to_have_text("2. detector 2 <b>all</b>")


def test_invalid_or_overtaken_map_is_refused_and_stays_in_the_editor(page, cluster, tmp_path):
    open_editor(page, cluster)
    draw_feature(page, "stop_line", [(0, -15), (8, -15)])
    draw_feature(page, "crosswalk", build_rectangle(-8, 11, 8, 14)[:4])
    save_map(page, cluster, "no approach is within 5 m")
    expect(page.locator("#feature-list [aria-current=true]")).to_contain_text("1. stop line")
    draw_feature(page, "approach", build_rectangle(0, -40, 8, -15)[:4])
    other = build_feature("ignore", build_rectangle(0, 0, 5, 5))
    (tmp_path / "map.geojson").write_text(format_collection([other]))
    cluster.run_command("map", "set", tmp_path / "map.geojson")
    save_map(page, cluster, "has changed since it was read")
    expect(page.locator("#feature-list button")).to_have_count(4)
    geometry = read_map(cluster)
    assert (len(geometry.ignored_areas), len(geometry.approaches)) == (1, 0)
    save_map(page, cluster, "Saved as revision")
    geometry = read_map(cluster)
    assert (len(geometry.ignored_areas), len(geometry.approaches)) == (1, 1)


def draw_zone(page, east_m):
    draw_feature(page, "detector", build_rectangle(east_m, 20, east_m + 4, 25)[:4])


def test_save_passes_a_node_that_is_paused_while_it_has_the_request(page, cluster):
    def forward_request(route):
        request = route.request
        if request.method == "PUT" and not paused_urls:
            cluster.signal_node(0, signal.SIGSTOP)
            paused_urls.append(request.url)
        # Until then only node 0 answers, so that it gets the request.
        if paused_urls or request.url.startswith(cluster.urls[0]):
            route.continue_()
        else:
            route.abort()

    paused_urls = []
    open_editor(page, cluster)
    draw_zone(page, 0)
    page.route(re.compile(r"/healthz|/map\?"), forward_request)
    try:
        save_map(page, cluster, "Saved as revision")
    finally:
        cluster.signal_node(0, signal.SIGCONT)
    assert paused_urls[0].startswith(cluster.urls[0])
    assert len(read_map(cluster).zones) == 1


def test_save_without_an_answer_is_unknown_and_no_conflict_for_the_next(page, cluster):
    def drop_answer(route):
        route.fetch()
        route.abort()

    open_editor(page, cluster)
    draw_zone(page, 0)
    page.route("**/map?*", drop_answer)
    save_map(page, cluster, "may or may not be saved")
    page.unroute("**/map?*")
    draw_zone(page, 10)
    save_map(page, cluster, "Saved as revision")
    assert len(read_map(cluster).zones) == 2


def test_editor_asks_before_a_phase_loses_its_last_zone(page, cluster):
    open_editor(page, cluster)
    draw_zone(page, 0)
    page.locator("[name=phase]").fill("4")
    save_map(page, cluster, "Saved as revision")
    page.locator("#delete-feature").click()
    draw_zone(page, 10)
    page.once("dialog", lambda dialog: dialog.dismiss())
    save_map(page, cluster, "Saving failed: this removes the last vehicle zone of phase 4")
    assert read_map(cluster).zones[0].phase == 4
    page.once("dialog", lambda dialog: dialog.accept())
    save_map(page, cluster, "Saved as revision")
    assert read_map(cluster).zones[0].phase is None


def test_proposal_is_a_valid_map(cluster, tmp_path):
    cluster.run_command("map", "propose", "0", "--output", path := tmp_path / "map.geojson")
    assert json.loads(path.read_text())["type"] == "FeatureCollection"
    cluster.run_command("map", "check", path, "--intersection", "0")


def test_undo_restores_a_property_and_only_a_saved_draft_is_called_saved(page, cluster):
    open_editor(page, cluster)
    draw_feature(page, "detector", [(-35, 0), (0, -35), (35, 0), (0, 35)])
    page.locator("[name=classes]").fill("Car, Truck")
    expect(page.locator(".is-occupied")).to_have_count(1)
    save_map(page, cluster, "Saved as revision")
    page.locator("[name=detector]").fill("7")
    expect(page.locator("#save-state")).to_have_text("The latest changes are not saved.")
    page.locator("#undo").click()
    expect(page.locator("[name=detector]")).to_have_value("1")


def test_unknown_intersection_in_the_address_is_reported(page, cluster):
    open_editor(page, cluster)
    page.evaluate("location.hash = 'intersection=77'")
    page.reload()
    expect(page.locator("#save-state")).to_contain_text("Intersection 77 is unknown")


def test_conflict_keeps_the_edits_of_both_saves(page, cluster, tmp_path):
    open_editor(page, cluster)
    for east_m in (0, 10):
        draw_zone(page, east_m)
        page.locator("[name=classes]").fill("Car, Truck")
    save_map(page, cluster, "Saved as revision")
    document = json.loads(cluster.run_command("map", "get"))
    document["features"][0]["properties"]["name"] = "theirs"
    (tmp_path / "map.geojson").write_text(json.dumps(document))
    cluster.run_command("map", "set", tmp_path / "map.geojson")
    page.locator("[name=name]").fill("mine")
    save_map(page, cluster, "newest map with your changes")
    save_map(page, cluster, "Saved as revision")
    assert [zone.properties.name for zone in read_map(cluster).zones] == ["theirs", "mine"]


def start_outline(page, points_m):
    page.locator("#tools [data-kind=detector]").click()
    for point_m in points_m:
        page.mouse.click(*locate_point(page, point_m))


def test_unfinished_outline_is_undone_by_points_and_saved(page, cluster):
    open_editor(page, cluster)
    draw_zone(page, 0)
    start_outline(page, [(10, 0), (20, 0), (30, 30)])
    page.locator("#undo").click()
    expect(page.locator("#feature-list button")).to_have_count(1)
    save_map(page, cluster, "too few points")
    page.mouse.click(*locate_point(page, (20, 10)))
    save_map(page, cluster, "Saved as revision")
    assert read_map(cluster).zones[1].polygon.bounds == pytest.approx((10, 0, 20, 10), abs=0.2)


def test_thin_zone_keeps_its_corners_and_a_double_click_finishes_it(page, cluster):
    open_editor(page, cluster)
    start_outline(page, [(0, 0), (8, 0), (8, 0.5)])
    page.mouse.dblclick(*locate_point(page, (0, 0.5)))
    expect(page.locator("#handles .corner")).to_have_count(4)


def test_slow_reload_asks_about_what_was_drawn_meanwhile(page, cluster):
    open_editor(page, cluster)
    # The page's timeouts stand still, so the held requests do not fail.
    page.evaluate("window.setTimeout = () => 0")
    held = []
    page.route("**/map", lambda route: held.append(route))
    page.locator("#reload-map").click()
    draw_zone(page, 0)
    page.once("dialog", lambda dialog: dialog.dismiss())
    page.unroute("**/map")
    expect(page.locator("#editor-intersection")).to_be_enabled()
    assert held
    expect(page.locator("#feature-list button")).to_have_count(1)


def test_changed_address_and_wrong_input_are_explained(page, cluster):
    open_editor(page, cluster)
    page.evaluate("location.hash = 'intersection=77'")
    expect(page.locator("#save-state")).to_contain_text("Intersection 77 is unknown")
    draw_zone(page, 0)
    page.locator("#admin-token").fill("pf_\N{HORIZONTAL ELLIPSIS}")
    page.locator("#save-map").click()
    expect(page.locator("#save-state")).to_contain_text("a token is printable ASCII")
    page.locator("[name=delay_s]").fill("1,5")
    save_map(page, cluster, "delay_s = '1,5'")
    page.locator("[name=delay_s]").fill("")
    page.locator("[name=detector]").fill("")
    save_map(page, cluster, "field `detector`")


def test_merge_names_a_detector_that_both_have_added(page, cluster, tmp_path):
    open_editor(page, cluster)
    draw_zone(page, 0)
    other = build_feature("detector", build_rectangle(0, -25, 4, -20), detector=1)
    (tmp_path / "map.geojson").write_text(format_collection([other]))
    cluster.run_command("map", "set", tmp_path / "map.geojson")
    save_map(page, cluster, "You have both added detector 1")
