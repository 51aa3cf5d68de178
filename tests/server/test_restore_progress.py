"""`site restore` waits for a history copy for as long as it progresses, in virtual time."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polefuse.admin import histories
from polefuse.admin.cluster_client import ClusterError
from polefuse.config.site import Replica
from polefuse.config.site_directory import write_site_directory
from tests.support.server.configuration_rounds import SITE, SPARES


def restore_sector(path, monkeypatch, frames_per_s, is_reachable=True):
    """Return the duration of a restore whose replicas copy 6,000 frames from a former member."""

    def advance_clock(duration_s):
        clock.now_s += duration_s

    def fetch_statuses():
        replica = SimpleNamespace(
            is_ready=True,
            history_id="0",
            disk_error=None,
            uncertain_frame_count=0,
            missing_frame_count=max(0, 6000 - int(frames_per_s * clock.now_s)),
            peers=[SimpleNamespace(node=SPARES[0], is_reachable=is_reachable)],
        )
        return {0: dict.fromkeys("abc", replica)}

    clock = SimpleNamespace(
        now_s=0, monotonic=lambda: clock.now_s, sleep=advance_clock, time_ns=int
    )
    monkeypatch.setattr(histories, "time", clock)
    sectors = [replace(SITE.sectors[0], retiring=(Replica(SPARES[0], 0),))]
    operator = histories.HistoryOperator(write_site_directory(path, SITE), SITE, sectors)
    operator._fetch_statuses = fetch_statuses
    operator._send_permits = lambda _: []
    operator.restore_sectors(allows_empty=False)
    return clock.now_s


def test_restore_waits_for_a_long_history_copy(tmp_path, monkeypatch):
    assert restore_sector(tmp_path, monkeypatch, 10) == pytest.approx(600, abs=1)


@pytest.mark.parametrize("is_reachable", [False, True])
def test_stalled_restore_advises_removing_only_an_unreachable_node(
    tmp_path, monkeypatch, is_reachable
):
    with pytest.raises(ClusterError, match="still lacks frames") as failure:
        restore_sector(tmp_path, monkeypatch, 0, is_reachable)
    assert ("--destroyed" in str(failure.value)) != is_reachable
