"""Headless Chromium, and a `polefuse up` cluster for it to open."""

import contextlib
import json
import os
import shutil
import subprocess

from playwright.sync_api import expect, sync_playwright

from tests.support.fork_server import COMMAND, run_process

CHROMIUM_NAMES = ("chromium", "chromium-browser", "google-chrome")
CHROMIUM_PATH = next(filter(None, map(shutil.which, CHROMIUM_NAMES)), None)
CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
expect.set_options(timeout=60_000)


@contextlib.contextmanager
def launch_browser():
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=CHROMIUM_FLAGS)
        with contextlib.closing(browser):
            yield browser


def open_page(browser):
    return browser.new_page(viewport={"width": 1600, "height": 1000}, timezone_id="UTC")


def read_displayed_frame(page):
    return int(page.locator("#frame-time", has_text="frame").inner_text().split()[-1])


def expect_frame(page, frame):
    expect(page.locator("#frame-time")).to_contain_text(f"frame {frame}")


def edit_statuses(page, edit_sector, pattern="**/v1/status"):
    def fulfill_status(route):
        response = route.fetch()
        status = response.json()
        for sector in status["sectors"]:
            edit_sector(sector)
        route.fulfill(response=response, json=status)

    page.route(pattern, fulfill_status)


class LocalCluster:
    """A running `polefuse up`. address is the dashboard address that it printed."""

    def __init__(self, output_directory, address):
        description = json.loads((output_directory / "cluster.json").read_text())
        self.address = address
        self.output_directory = output_directory
        self.site_directory = output_directory / "site"
        self.token = description["api_token"]
        self.urls = {item["node"]: item["url"] for item in description["sectors"][0]["replicas"]}
        self._process_groups = [node["pid"] for node in description["nodes"]]

    def signal_node(self, node, signal_number):
        os.killpg(self._process_groups[node], signal_number)

    def run_command(self, *arguments):
        environment = os.environ | {"POLEFUSE_SITE": str(self.site_directory)}
        completed = run_process([*COMMAND, *arguments], environment)
        assert completed.returncode == 0, completed.stderr
        return completed.stdout


@contextlib.contextmanager
def start_cluster(output_directory, *overrides):
    options = [
        "--no-archive",
        "--output",
        output_directory,
        *(f"--set={override}" for override in overrides),
    ]
    with subprocess.Popen([*COMMAND, "up", *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            line = next(line for line in process.stdout if line.startswith("Dashboard:"))
            yield LocalCluster(output_directory, line.split()[1])
        finally:
            process.terminate()
            process.communicate()
