"""The selection of the tests that `make test` runs."""

import json
import os
import subprocess
import sys

from tests.support.durations import Durations, is_test_defined
from tests.support.tiers import ROOT, Case, list_promise_tests, select_quick_cases

MODULE = "tests/a/test_a.py"


def select_names(names, recorded_s, promises=(), **options):
    cases = [Case(f"{MODULE}::{name}", **options) for name in names]
    promise_functions = {(MODULE, name) for name in promises}
    selected = select_quick_cases(cases, Durations({MODULE: recorded_s}), promise_functions)
    return {node_id.partition("::")[2] for node_id in selected}


def test_manual_names_existing_tests_for_every_promise():
    rows = list_promise_tests()
    assert {f"P{number}" for number in range(1, 8)} <= {row[0] for row in rows}
    assert [row for row in rows if not is_test_defined(ROOT / row[1], row[2])] == []


def test_quick_tier_has_spread_cases_of_fast_functions_and_of_promises():
    names = [f"{name}[{index}]" for name in ("fast", "slow", "promise") for index in range(6)]
    selected = select_names(names, {"fast": 0.3, "slow": 2, "promise": 60}, promises=["promise"])
    assert selected == {"fast[0]", "fast[2]", "fast[4]", "promise[0]"}


def test_new_function_is_estimated_from_its_module():
    assert select_names(["old", "new"], {"old": 0.1}) == {"old", "new"}
    assert select_names(["old", "new"], {"old": 9}) == {"old"}


def test_directory_contributes_only_its_fastest_test_of_a_cluster_or_a_slow_fixture():
    recorded_s = {"first": 0.5, "second": 0.2, "setup": 20}
    assert select_names(["first", "second"], recorded_s, uses_processes=True) == {"second"}
    assert len(select_names(["first", "second"], recorded_s, uses_shared_fixture=True)) == 1


def test_slow_test_of_a_cluster_is_selected_only_for_a_promise():
    assert not select_names(["slow"], {"slow": 30}, uses_processes=True)
    assert select_names(["slow"], {"slow": 30}, ["slow"], uses_processes=True) == {"slow"}


def run_pytest(*arguments):
    command = [sys.executable, "-m", "pytest", "-q", *arguments]
    environment = os.environ | {"PYTEST_ADDOPTS": ""}
    return subprocess.check_output(command, cwd=ROOT, env=environment, text=True).splitlines()


def test_each_test_is_in_exactly_one_tier():
    def list_tests(tier):
        lines = run_pytest("--collect-only", f"--tier={tier}", "tests/config")
        return [line for line in lines if "::" in line]

    assert sorted(list_tests("quick") + list_tests("slow")) == sorted(list_tests("all"))


def test_recording_adds_the_tests_that_ran_and_drops_deleted_ones(tmp_path):
    path = tmp_path / "durations.json"
    path.write_text('{"tests/test_deleted.py": {"test_deleted": 1}}')
    run_pytest(f"--record-durations={path}", "tests/test_durability.py")
    assert list(json.loads(path.read_text())) == ["tests/test_durability.py"]
