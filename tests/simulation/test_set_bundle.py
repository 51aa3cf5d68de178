import pyarrow.compute as pc
import pytest

from polefuse.codec.bundle import load_bundle
from tests.support.simulation.virtual_run import compute_report, record_tables

ROLLOUT = {"at_s": 1, "kind": "set_bundle", "bundle": "dense"}
SCENARIO = {"duration_s": 10, "site": {"intersections": 2}}


def test_all_poles_end_up_sending_the_rates_of_the_new_bundle(tmp_path):
    uploads = record_tables(SCENARIO | {"events": [ROLLOUT]}, tmp_path / "run")["uploads"]
    frames = uploads["frame"]
    for is_selected, name in (
        (pc.less(frames, pc.min(frames).as_py() + 50), "compact"),
        (pc.greater(frames, pc.max(frames).as_py() - 15), "dense"),
    ):
        rates = set(pc.list_flatten(uploads.filter(is_selected)["token_rates"]).to_pylist())
        rate_sets = {key: set(load_bundle(key).rates.tolist()) for key in ("compact", "dense")}
        assert [key for key, rate_set in rate_sets.items() if rates <= rate_set] == [name]


@pytest.mark.parametrize("kill_s", [1.2, 3.3, 5])
def test_rollout_costs_no_frame_when_the_primary_dies_halfway(kill_s):
    kill = {"at_s": kill_s, "duration_s": 2, "kind": "kill_node", "node": "primary:0"}
    report = compute_report(SCENARIO | {"events": [ROLLOUT, kill]})
    assert report.violations == []
    assert not any(report.abstain_counts.values())
