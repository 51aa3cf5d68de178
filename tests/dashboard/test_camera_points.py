"""The page on which `polefuse camera snapshot` has the user pick control points."""

import base64
import importlib.resources
import re

import pytest

pytest.importorskip("playwright")

from playwright.sync_api import expect

from tests.support.dashboard.browser import CHROMIUM_PATH

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="Chromium is not on PATH")


def test_double_click_adds_one_point_inside_the_image_and_its_line_removes_it(page):
    image = page.screenshot(clip={"x": 0, "y": 0, "width": 768, "height": 576})
    template = importlib.resources.files("polefuse.camera").joinpath("pick_points.html").read_text()
    page.set_content(template.replace("%", base64.b64encode(image).decode()))
    page.locator("img").dblclick(position={"x": 100, "y": 50})
    page.locator("img").evaluate(
        """(image) => {
          const { right: clientX, bottom: clientY } = image.getBoundingClientRect();
          image.dispatchEvent(new MouseEvent("click", { clientX, clientY }));
        }"""
    )
    text = page.input_value("textarea")
    assert re.findall(r"pixel = \[(.*?)\]", text) == ["100, 50", "767, 575"]
    page.fill("textarea", re.sub(r".*\[100, 50\].*\n", "", text))
    expect(page.locator("b")).to_have_text(["2"])
