"""The dashboard and the commands against nodes that serve HTTPS."""

import shutil

import pytest

pytest.importorskip("playwright")

from playwright.sync_api import expect

from polefuse.config.certificates import create_authority
from tests.support.dashboard.browser import CHROMIUM_PATH, launch_browser
from tests.support.https_cluster import HttpsCluster

pytestmark = pytest.mark.processes

TIMEOUT_MS = 60_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with HttpsCluster(tmp_path_factory.mktemp("https")) as running:
        yield running


def test_commands_trust_only_the_site_authority(cluster, tmp_path):
    assert '"intersection":1' in cluster.run_command("subscribe", 1, "--count", 1).stdout
    assert "token 'admin'" in cluster.run_command("keys", "list").stdout
    site_path = shutil.copytree(cluster.directory.path, tmp_path / "site")
    (site_path / "ca.pem").write_text(create_authority().certificate)
    for arguments in (("keys", "list"), ("get", 1, 0)):
        completed = cluster.run_command(*arguments, "--site", site_path, expected_status=1)
        assert "CERTIFICATE_VERIFY_FAILED" in completed.stderr


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH")
def test_dashboard_reads_every_node_over_https(cluster):
    urls, answered_urls = [url.lower() for url in cluster.get_urls()], set()
    expected_urls = {
        url + path for url in urls for path in ("/v1/status", "/v1/intersections/0/results")
    }

    def record_response(response):
        if response.status == 200:
            answered_urls.add(response.url)
        return expected_urls <= answered_urls

    with launch_browser() as browser:
        # Chromium has no option to add an authority; the test above verifies the certificates.
        page = browser.new_page(ignore_https_errors=True)
        with page.expect_response(record_response, timeout=TIMEOUT_MS):
            page.goto(f"{urls[0]}/#token={cluster.token}")
        expect(page.locator("#ranking > [data-state=abstain]")).to_have_count(2, timeout=TIMEOUT_MS)
        assert page.url.startswith("https://")
        assert cluster.token not in page.url


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH")
def test_map_editor_saves_over_https(cluster):
    token = cluster.directory.load_token("admin")
    with launch_browser() as browser:
        page = browser.new_page(ignore_https_errors=True)
        page.goto(f"{cluster.get_urls()[1]}/dashboard/map_editor.html#token={token}")
        expect(page.locator("#hint")).to_contain_text("Click a feature", timeout=TIMEOUT_MS)
        page.locator("#tools [data-kind=ignore]").click()
        for x, y in ((300, 300), (400, 300), (400, 400), (300, 300)):
            page.mouse.click(x, y)
        page.locator("#save-map").click()
        expect(page.locator("#save-state")).to_contain_text("Saved", timeout=TIMEOUT_MS)
    assert '"ignore"' in cluster.run_command("map", "get", 0).stdout
