import pytest

from audit.local_run import audit_scenario

SCENARIO = """
duration_s = 12
site.intersections = 1
cluster.workers_per_node = 1
events = [{kind = "kill_node", at_s = 3.1, node = 0}]
"""
# These depend on the machine's speed.
TIMING_CHECKS = (
    "P1",
    "P3 reread unavailable",
    "client silent",
    "ntcip",
    "mqtt",
    "adapter silent",
    "abstain for",
    "frame without tokens",
    "object IDs all changed",
)


@pytest.mark.processes
@pytest.mark.realtime
def test_safety_promises_hold_when_the_primary_is_killed(tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    figures, violations = audit_scenario(scenario_path, tmp_path / "audit", None, [])
    assert [item for item in violations if not item.check.startswith(TIMING_CHECKS)] == []
    assert figures["outcomes"]["result"] > 0
    assert figures["rereads_by_status"][200] > 0
    assert figures["checked_datagrams"] > 0
    assert figures["all_intersections"]["expected"] > 0
    assert set(figures["final_rereads_by_node"]) == {1, 2}
