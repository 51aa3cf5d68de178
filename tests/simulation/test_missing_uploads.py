"""Where no upload arrives, the outcome is an abstain, and nothing else suffers."""

import numpy as np

from polefuse.evaluation.report import build_report
from polefuse.evaluation.scoring import compute_accuracy
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import POLES_PER_INTERSECTION
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import summarize_scenario
from tests.support.simulation.virtual_run import record_tables


def tabulate_abstains(tables):
    """Return [intersection, frame]: whether it is an abstain."""
    columns = tables["deliveries"].select(["intersection", "frame", "abstain_reason"]).to_pydict()
    assert set(columns["abstain_reason"]) <= {None, "no_evidence"}
    rows, frames = np.array(columns["intersection"]), np.array(columns["frame"])
    is_abstain = np.zeros((rows.max() + 1, np.ptp(frames) + 1), np.bool_)
    is_abstain[rows, frames - frames.min()] = list(map(bool, columns["abstain_reason"]))
    return is_abstain


def test_small_budget_causes_only_rare_abstains_that_are_shorter_than_the_fail_safe_time(tmp_path):
    document = {"duration_s": 6, "site": {"intersections": 25, "budget_mbit_s": 0.25}}
    seeds = range(1, 9)  # One seed has 2 to 17 abstains, which any change of a plan redraws.
    runs = (record_tables(document | {"seed": seed}, tmp_path / str(seed)) for seed in seeds)
    is_abstain = np.concatenate([*map(tabulate_abstains, runs)])
    assert is_abstain.sum() <= 7 * len(seeds)  # of 1,500 each, as in release 0.3.0
    assert not np.lib.stride_tricks.sliding_window_view(is_abstain, 5, axis=1).all(axis=2).any()


def test_whole_intersections_that_are_cut_off_abstain_and_cost_the_others_no_accuracy():
    document = {"seed": 810100, "duration_s": 5, "site": {"intersections": 8}}
    cut = {"kind": "cut_poles", "pattern": "whole_intersections"}
    scenarios = parse_scenario(document), parse_scenario(document | {"events": [cut]})
    is_cut = select_poles(scenarios[1], scenarios[1].events[0])[::POLES_PER_INTERSECTION]
    summaries = [summarize_scenario(item, process_count=1)[0] for item in scenarios]
    uncut_accuracy, accuracy = (
        compute_accuracy(item.score_counts.pool_intersections(np.flatnonzero(~is_cut))).accuracy
        for item in summaries
    )
    assert is_cut.sum() == 2 and uncut_accuracy - accuracy < 1
    report = build_report(summaries[1:])
    assert report.violations == [] and report.abstain_counts["no_evidence"] >= 2 * 47
