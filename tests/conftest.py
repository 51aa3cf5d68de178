# ruff: noqa: E402
from collections import Counter
from pathlib import Path

import pytest

pytest.register_assert_rewrite("tests.support")

from tests.support.durations import (
    DurationRecorder,
    load_durations,
    read_core_wait_s,
    split_node_id,
)
from tests.support.fork_server import record_start_variables
from tests.support.tiers import Case, list_promise_tests, select_quick_cases

_CORE_WAIT_KEY = pytest.StashKey[float]()
# The tests of these packages run event loops, threads or servers in real time.
_WALL_CLOCK_DIRECTORIES = {"adapters", "archive", "camera", "cli", "client", "dashboard", "server"}


@pytest.fixture(scope="session", autouse=True)
def host_directory(tmp_path_factory):
    """Keep the nodes' host state out of the user's home directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path_factory.mktemp("state")))
        monkeypatch.setenv("POLEFUSE_HOST_DIRECTORY", str(tmp_path_factory.mktemp("host")))
        yield


def pytest_addoption(parser):
    parser.addoption(
        "--tier",
        choices=("quick", "slow", "all"),
        default="all",
        help="quick: the tests of `make test`; slow: all others",
    )
    parser.addoption(
        "--record-durations", type=Path, metavar="PATH", help="write a new tests/durations.json"
    )
    parser.addoption("--fail-on-skip", action="store_true", help="report a skip as a failure")


def pytest_configure(config):
    is_worker = hasattr(config, "workerinput")
    if (path := config.getoption("record_durations")) and not is_worker:
        config.pluginmanager.register(DurationRecorder(path, config.rootpath))


def pytest_runtest_protocol(item):
    item.stash[_CORE_WAIT_KEY] = read_core_wait_s()


@pytest.hookimpl(wrapper=True, tryfirst=True)  # Runs last, after an xfail has been recognized.
def pytest_runtest_makereport(item):
    """Add the duration without waits for a core, which depend on the machine's other load."""
    report, previous_s = (yield), item.stash[_CORE_WAIT_KEY]
    item.stash[_CORE_WAIT_KEY] = read_core_wait_s()
    report.uncontended_s = max(0, report.duration - item.stash[_CORE_WAIT_KEY] + previous_s)
    return _convert_skip(report, item.config)


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report(collector):
    return _convert_skip((yield), collector.config)


def _convert_skip(report, config):
    if config.getoption("fail_on_skip") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome, report.longrepr = "failed", f"E   {report.longrepr[2]}"
    return report


# Runs before -m deselects tests, and before xdist reads the groups.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    for item in items:
        if item.get_closest_marker("processes") or item.path.parent.name in _WALL_CLOCK_DIRECTORIES:
            item.add_marker(pytest.mark.wall_clock)
    durations = load_durations()
    if (tier := config.getoption("tier")) != "all":
        promise_functions = {row[1:] for row in list_promise_tests()}
        quick_ids = select_quick_cases(map(_describe_item, items), durations, promise_functions)
        tiers = {"quick": [], "slow": []}
        for item in items:
            tiers["quick" if item.nodeid in quick_ids else "slow"].append(item)
        items[:] = tiers.pop(tier)
        config.hook.pytest_deselected(items=tiers.popitem()[1])
    if getattr(config.option, "loadgroup", False):
        _schedule_items(items, durations)


def pytest_collection_finish():
    record_start_variables()  # Importing OpenCV has changed LD_LIBRARY_PATH.


def _describe_item(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    is_shared = any(overrides[-1].scope == "module" for overrides in definitions)
    return Case(item.nodeid, item.get_closest_marker("processes") is not None, is_shared)


def _schedule_items(items, durations):
    """Keep the tests of a module-scoped fixture on one worker, and start the longest work first."""
    groups, totals_s = {}, Counter()
    for item in items:
        module, function = split_node_id(item.nodeid)
        groups[item] = item.nodeid
        if _describe_item(item).uses_shared_fixture:
            groups[item] = module
            item.add_marker(pytest.mark.xdist_group(Path(module).stem))
        totals_s[groups[item]] += durations.estimate_case_s(module, function)
    items.sort(key=lambda item: -totals_s[groups[item]])
