"""`site adopt-corrections` while a node is down, so that every earlier change is still pending."""

import contextlib
from types import SimpleNamespace

import pytest

from polefuse.admin.cluster_client import ClusterError
from polefuse.cli import site_poles
from polefuse.sector.status import LatencyCorrection, PoseCorrection
from tests.support.sites import build_test_site

SITE = build_test_site(1, 1)


def build_state(**fields):
    defaults = {"pose_corrections": [], "latency_corrections": [], "doubtful_poles": []}
    return SimpleNamespace(**defaults | fields)


def adopt_corrections(monkeypatch, states, name="heading_deg", poles=None):
    """Return one field of each pole after the command."""
    targets = []
    connection = SimpleNamespace(site=SITE, fetch_primary_states=lambda: states)
    monkeypatch.setattr(site_poles, "connect_site", lambda _: contextlib.nullcontext(connection))
    monkeypatch.setattr(site_poles, "require_no_local_edits", lambda _: None)
    monkeypatch.setattr(site_poles, "change_site", lambda _, site: targets.append(site))
    site_poles.adopt_corrections(poles)
    return [getattr(pole, name) for pole in targets[0].sectors[0].poles]


def test_only_a_correction_of_the_current_pose_is_adopted(monkeypatch):
    corrections = [
        PoseCorrection(pole.id, 0, 0, 6, surveyed_pose=(pole.latitude, pole.longitude, heading_deg))
        for pole, heading_deg in zip(SITE.sectors[0].poles, (0, 84), strict=False)
    ]
    replica = SimpleNamespace(is_reconfiguring=True)
    state = build_state(replica=replica, pose_corrections=corrections)
    assert adopt_corrections(monkeypatch, {0: state}) == [6, 90, 180, 270]


def test_provisional_correction_of_a_doubtful_pole_is_skipped(monkeypatch):
    corrections = [
        PoseCorrection(pole.id, 0, 0, 6, is_provisional=True, surveyed_pose=pose)
        for pole in SITE.sectors[0].poles[:2]
        for pose in [(pole.latitude, pole.longitude, pole.heading_deg)]
    ]
    state = build_state(pose_corrections=corrections, doubtful_poles=[0])
    assert adopt_corrections(monkeypatch, {0: state}) == [0, 96, 180, 270]


def test_sector_without_a_primary_fails_the_command(monkeypatch):
    with pytest.raises(ClusterError, match="did not answer"):
        adopt_corrections(monkeypatch, {})


@pytest.mark.parametrize(
    ("poles", "expected_ms"), [(None, [300, 0, 0, 0]), (["id:1"], [0, 250, 0, 0])]
)
def test_latency_is_adopted_unless_it_is_ambiguous_or_too_large(monkeypatch, poles, expected_ms):
    latencies = [
        LatencyCorrection(0, 300, 300),
        LatencyCorrection(1, 250, 250, is_ambiguous=True),
        LatencyCorrection(2, 900, 900),
    ]
    state = build_state(latency_corrections=latencies)
    assert adopt_corrections(monkeypatch, {0: state}, "latency_ms", poles) == expected_ms
