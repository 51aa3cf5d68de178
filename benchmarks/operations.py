"""Times the commands, endpoints and pages of maps, controllers and studies at a given size.

    python -m benchmarks.operations live --intersections 20
    python -m benchmarks.operations files --intersections 1350 --month DIR
    python -m benchmarks.operations camera --scale 3

live runs `polefuse up` with that many intersections. files needs no running site, and uses the
generated month of benchmarks/study_speed.py. Each intersection has the map of examples/map.geojson.
camera sets up a camera with 640 x 360 pixels times --scale each way.
Commands and requests run three times, and pages once. Pages need Chromium.
"""

import argparse
import asyncio
import contextlib
import functools
import json
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import av
import numpy as np
import psutil
from playwright.sync_api import expect

from benchmarks.controllers import start_mock_controllers
from benchmarks.large_site import write_poles
from benchmarks.study_speed import generate_month
from polefuse.config.site_directory import SiteDirectory
from polefuse.simulation.real.ports import reserve_ports
from tests.support.archive.site import TOKEN, ScriptedSite
from tests.support.camera import SIZE_PX, draw_scene, open_video_output, write_camera_file
from tests.support.dashboard.browser import launch_browser, open_page, start_cluster
from tests.support.process_cluster import wait_until

COMMAND = [sys.executable, "-m", "polefuse"]
EXAMPLES = Path(__file__).parents[1] / "examples"
REPEAT_COUNT, TRAFFIC_S = 3, 65
LIVE_COMMANDS = (
    "map propose --minutes 1",
    "map set map.geojson",
    "map get",
    "map get 0",
    "site set-range {range_m}",
    "status",
    "export all {index}.parquet --from {first} --to {last}",
    "export sector:0 {index}.jsonl --from {first} --to {last}",
)
LIVE_PATHS = (
    "/v1/map",
    "/v1/intersections/0/map",
    "/v1/intersections/0/layouts/{first}",
    "/v1/sectors/0/history?first_frame={first}&last_frame={last}&whole_shard=true",
    "/v1/status",
)
WEEK = "from=2026-12-10&to=2026-12-17&zone=America/New_York"
STUDY_PATHS = (
    "/v1/site",
    "/v1/extent",
    f"/v1/conflicts?rank=rate&{WEEK}",
    f"/v1/conflicts?intersection=77&{WEEK}",
    f"/v1/counts?intersection=77&{WEEK}",
)


def print_durations(name, action, repeat_count=REPEAT_COUNT):
    durations_s = []
    for index in range(repeat_count):
        start_s = time.monotonic()
        action(index)
        durations_s.append(time.monotonic() - start_s)
    print(f"| {name} | {min(durations_s):.3f} | {max(durations_s):.3f} |", flush=True)


def time_command(directory, template, repeat_count=REPEAT_COUNT, **values):
    def run_command(index):
        arguments = template.format(index=index, range_m=60 + index, **values).split()
        completed = subprocess.run(
            [*COMMAND, *arguments, "--site=site"], cwd=directory, capture_output=True
        )
        # The exit status of status is 1 if it lists any problem.
        assert completed.returncode <= (template == "status"), completed.stderr

    print_durations(f"`{template}`", run_command, repeat_count)


def time_request(url, template, token, **values):
    headers = {"Authorization": f"Bearer {token}"}
    if "/history" in template:
        headers["Accept"] = "application/vnd.polefuse.outcomes.v1"
    request = urllib.request.Request(url + template.format(**values), headers=headers)
    print_durations(f"`GET {template}`", lambda _: urllib.request.urlopen(request).read())


def write_map(directory):
    """Move a copy of the example's features to each intersection of the site in directory."""
    features = json.loads((EXAMPLES / "map.geojson").read_text())["features"]
    points = [np.array(item["geometry"]["coordinates"]) for item in features]
    centre = np.concatenate([item.reshape(-1, 2)[:-1] for item in points]).mean(0)
    copies = []
    for item in SiteDirectory(directory / "site").load_site().iterate_intersections():
        scale = [np.cos(np.radians(centre[1])) / np.cos(np.radians(item.latitude)), 1]
        for feature, array in zip(features, points, strict=True):
            coordinates = ((array - centre) * scale + [item.longitude, item.latitude]).round(8)
            geometry = feature["geometry"] | {"coordinates": coordinates.tolist()}
            properties = feature["properties"] | {"intersection": item.id}
            copies.append(feature | {"geometry": geometry, "properties": properties})
    collection = {"type": "FeatureCollection", "features": copies}
    (directory / "map.geojson").write_text(json.dumps(collection))


async def time_adapter(directory, count):
    """Start `ntcip` with priority and the signal log, against mock controllers."""
    mocks, text = (
        await start_mock_controllers(count),
        (EXAMPLES / "map-controller.toml").read_text(),
    )
    (directory / "controllers").mkdir()
    for key, mock in enumerate(mocks):
        content = text.replace("1161", str(mock.port)).replace('"Intersection 0"', str(key))
        (directory / f"controllers/{key}.toml").write_text(content)
    arguments, start_s = ["ntcip", "controllers", "--site=site", "--log=log"], time.monotonic()
    environment = {"STATE_DIRECTORY": str(directory)}
    process = psutil.Popen(
        [*COMMAND, *arguments], cwd=directory, stderr=subprocess.DEVNULL, env=environment
    )
    try:
        while not all(mock.writes for mock in mocks):
            assert process.poll() is None
            await asyncio.sleep(0.01)
        duration_s = time.monotonic() - start_s
        print(f"| `ntcip --log`, until each controller is written | {duration_s:.3f} | |")
        await asyncio.sleep(10)
        process.cpu_percent()
        await asyncio.sleep(10)
        print(f"| The same, in cores | {process.cpu_percent() / 100:.2f} | |", flush=True)
    finally:
        process.kill()


def time_dashboard(cluster):
    def open_dashboard(_):
        page.goto(cluster.address)
        expect(page.locator("#mode")).to_have_text("LIVE")

    def open_editor(_):
        page.click("#edit-map")
        expect(page.locator("#feature-list button")).to_have_count(32)

    def save_map(_):
        page.fill("#admin-token", (cluster.site_directory / "admin/admin.token").read_text())
        page.click("#save-map")
        expect(page.locator("#save-state")).to_contain_text("Saved")

    with launch_browser() as browser:
        page = open_page(browser)
        print_durations("The dashboard, until it is live", open_dashboard, 1)
        print_durations("Its map editor", open_editor, 1)
        page.locator("#feature-list button").first.click()
        page.fill("[name=name]", "south")
        print_durations("Saving there", save_map, 1)


def time_live_site(directory, count):
    with start_cluster(directory, f"site.intersections={count}") as cluster:
        first = int(time.time() * 10) + 20
        write_map(directory)
        time.sleep(TRAFFIC_S)
        for template in LIVE_COMMANDS:
            time_command(directory, template, first=first, last=first + 599)
        for template in LIVE_PATHS:
            url = next(iter(cluster.urls.values()))
            time_request(url, template, cluster.token, first=first, last=first + 599)
        time_dashboard(cluster)
        asyncio.run(time_adapter(directory, count))


def time_studies_page(url):
    def open_studies(_):
        page.goto(f"{url}/#token={TOKEN}")
        page.wait_for_selector("#conflicts > button", timeout=60_000)

    def select_intersection(_):
        name = page.locator("#ranking .name").nth(5).inner_text()
        with page.expect_response(lambda response: "/v1/counts" in response.url):
            page.locator("#ranking .name").nth(5).click()
        expect(page.locator("#intersection-name")).to_have_text(name)

    def download_ranking(_):
        with page.expect_download(timeout=60_000) as download:
            page.click("#download-ranking")
        download.value.path()

    with launch_browser() as browser:
        page = open_page(browser)
        print_durations("The studies page, with its last week", open_studies, 1)
        print_durations("Selecting an intersection", select_intersection, 1)
        print_durations("Downloading the ranking", download_ranking, 1)


@contextlib.contextmanager
def start_studies(month_directory):
    with ScriptedSite([(0, b"")]) as site, reserve_ports(1) as port:
        options = [month_directory, f"--url={site.urls[0]}", f"--listen=127.0.0.1:{port}"]
        with subprocess.Popen(
            [*COMMAND, "studies", *options], stdout=subprocess.DEVNULL
        ) as process:
            try:
                wait_until(lambda: socket.create_connection(("127.0.0.1", port)).close() or True)
                yield f"http://127.0.0.1:{port}"
            finally:
                process.kill()


def time_files(directory, count, month_directory):
    generate_month(month_directory, count)
    for day in (month_directory / "days/coverage").iterdir():
        # The month lacks most shards' 15-minute counts, so they get files of the same size.
        counts_directory = month_directory / "days/counts" / day.name
        for path in (counts_directory / item.name for item in day.iterdir()):
            if not path.exists():
                path.hardlink_to(counts_directory / "shard-0.parquet")
    with start_studies(month_directory) as url:
        for template in STUDY_PATHS:
            time_request(url, template, TOKEN)
        time_studies_page(url)
    write_poles(directory / "poles.csv", count)
    servers = ",".join(f"127.0.1.{index}" for index in range(1, 19))
    options = f"--servers {servers} --workers 8 --retention-days 30"
    time_command(directory, "init poles.csv {options}", 1, options=options)
    write_map(directory)
    time_command(directory, "map check map.geojson", 1)


def time_camera(directory, scale):
    container, stream = open_video_output(directory / "north.mp4")
    stream.codec_context.width, stream.codec_context.height = (scale * item for item in SIZE_PX)
    with container:
        for index in range(30):
            image = draw_scene(index, 18 + 3j).repeat(scale, 0).repeat(scale, 1)
            container.mux(stream.encode(av.VideoFrame.from_ndarray(image)))
        container.mux(stream.encode())
    path = write_camera_file(directory, "north.mp4")

    def scale_pixel(match):
        return f"pixel = {[scale * item for item in json.loads(match[1])]}"

    path.write_text(re.sub(r"pixel = (\[.*?\])", scale_pixel, path.read_text()))

    def run_command(name, _):
        if name == "snapshot":
            (directory / "north.png").unlink(missing_ok=True)
        subprocess.run([*COMMAND, "camera", name, path], check=True, stdout=subprocess.DEVNULL)

    for name in ("snapshot", "calibrate"):
        print_durations(f"`camera {name}`", functools.partial(run_command, name))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["live", "files", "camera"])
    parser.add_argument("--intersections", type=int, default=6)
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--month", type=Path, default=Path("runs/month"), help="Reused if present.")
    options = parser.parse_args()
    print("| Operation | Fastest, s | Slowest, s |\n|---|--:|--:|")
    with tempfile.TemporaryDirectory() as name:
        if options.part == "live":
            time_live_site(Path(name), options.intersections)
        elif options.part == "camera":
            time_camera(Path(name), options.scale)
        else:
            time_files(Path(name), options.intersections, options.month)


if __name__ == "__main__":
    main()
