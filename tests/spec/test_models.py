"""The quick subset of `python -m spec`, and the consistency of the models with the code."""

import re
from pathlib import Path

import pytest

from spec import verifier
from spec.checks import CHECKS
from spec.verifier import MODEL_DIRECTORY, list_missing_programs, run_check

REPOSITORY = Path(__file__).parents[2]
CHECKS_BY_IDENTIFIER = {check.identifier: check for check in CHECKS}
QUICK_IDENTIFIERS = [
    "register/one_loss",
    "register/reach_adopted_decision",
    "register/reach_outage_fill",
    "register/without_fence",
    "register/without_clock_bound",
    "register/without_sync_before_reply",
    "register/without_grant_decided_only",
    "register/without_commit_ballot",
    "bootstrap/reach_old_bootstrap_wins",
    "epochs/two_seals",
    "epochs/reach_implicit_vote_decision",
    "epochs/without_seal",
    "epochs/without_gate_on_planned_frame",
    "epochs/without_implicit_vote_if_destroyed",
    "losses/without_uncertain_frames",
    "witnesses/power_failures",
    "witnesses/without_two_witnesses",
    "witnesses/without_two_proofs",
    "settings/without_pause_after_late_epoch",
    "handoff/restore",
    "handoff/without_abandon_after_handoff",
    "clocks/running_group",
    "clocks/one_wrong_clock",
    "clocks/without_median_clock",
]

requires_spin = pytest.mark.skipif(bool(list_missing_programs()), reason="needs spin and gcc")


def list_declared_names(kind):
    return {
        (path.stem, name)
        for path in MODEL_DIRECTORY.glob("*.pml")
        for names in re.findall(rf"mtype = {{ /\* {kind} \*/([^}}]*)}}", path.read_text())
        for name in re.findall(r"\w+", names)
    }


@requires_spin
@pytest.mark.parametrize("identifier", QUICK_IDENTIFIERS)
def test_check_gives_expected_result(identifier):
    result = run_check(CHECKS_BY_IDENTIFIER[identifier])
    assert result.is_expected, result
    assert bool(result.trace) == (result.check.expected_violation is not None)


@requires_spin
def test_violation_fails_an_exhaustive_check():
    check = CHECKS_BY_IDENTIFIER["clocks/one_wrong_clock"]._replace(removed="median_clock")
    result = run_check(check)
    assert result.violated_property == "fence_covers_votes"
    assert not result.is_expected


@requires_spin
def test_truncated_search_fails_an_exhaustive_check(monkeypatch):
    monkeypatch.setattr(verifier, "MAX_SEARCH_DEPTH", 30)
    result = run_check(CHECKS_BY_IDENTIFIER["clocks/one_wrong_clock"])
    assert result.violated_property is None
    assert not result.is_expected


def test_every_safeguard_and_goal_has_a_check():
    removed = {(check.model, check.removed) for check in CHECKS if check.removed}
    goals = {(check.model, check.goal) for check in CHECKS if check.goal}
    assert removed == list_declared_names("safeguards")
    assert goals == list_declared_names("goals")


def test_readme_maps_every_safeguard_to_an_existing_function():
    readme = (REPOSITORY / "spec" / "README.md").read_text()
    rows = re.findall(r"^\| `(\w+)` \|.*\| `(\w+\.py):(\w+)` \|", readme, re.MULTILINE)
    assert {row[0] for row in rows} == {check.removed for check in CHECKS if check.removed}
    for safeguard, file_name, function in rows:
        packages = (REPOSITORY / "src" / "polefuse" / name for name in ("replication", "storage"))
        source = "".join(path.read_text() for item in packages for path in item.rglob(file_name))
        assert f"def {function}(" in source, f"{safeguard}: {file_name} has no {function}"
