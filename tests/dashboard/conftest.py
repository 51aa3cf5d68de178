"""The imports are local, because the tests skip without Playwright."""

import pytest


@pytest.fixture(scope="module")
def browser():
    from tests.support.dashboard.browser import launch_browser

    with launch_browser() as browser:
        yield browser


@pytest.fixture
def page(browser):
    """A page that fails its test on an uncaught exception or a policy violation."""
    from tests.support.dashboard.browser import open_page

    page, errors, messages = open_page(browser), [], []
    page.on("pageerror", lambda error: errors.append(error.stack))
    page.on("console", lambda message: messages.append(message.text))
    yield page
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert errors + [text for text in messages if "Security Policy" in text] == []
