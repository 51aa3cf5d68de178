"""No replica serves a frame after another has answered that it expired."""

import pytest

from polefuse.replication.interface import ReadStatus
from tests.support.replication.clock_steps import build_steps
from tests.support.replication.final_expiry import (
    RETENTION_FRAMES,
    list_revived_reads,
    list_statuses_after_restart,
)
from tests.support.replication.recovery import build_cluster
from tests.support.replication.retention import install_host_clocks


@pytest.mark.parametrize("step_s", [-0.5, -2, -4.5])
@pytest.mark.parametrize("step_time_ms", range(1500, 2000, 70))
def test_backward_step_revives_no_expired_frame(step_time_ms, step_s):
    faults = build_steps(step_time_ms / 1000, 60, step_s)
    cluster = build_cluster(*faults, is_single_fault=False, retention_frames=RETENTION_FRAMES)
    assert list_revived_reads(cluster, 0, 20, 24) == []


@pytest.mark.parametrize("is_raised_again", [False, True])
@pytest.mark.parametrize("isolation_s", [0.01, 0.3, 0.9])
@pytest.mark.parametrize("evidence", ["none", "poles", "ntp", "same boot"])
def test_restart_serves_no_frame_that_a_lower_retention_has_expired(
    evidence, isolation_s, is_raised_again, monkeypatch
):
    install_host_clocks(monkeypatch, evidence)
    statuses = list_statuses_after_restart(isolation_s, evidence == "poles", is_raised_again)
    assert statuses - {ReadStatus.UNKNOWN} == {ReadStatus.EXPIRED}
