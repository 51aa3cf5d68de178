"""`site adopt-corrections` while a node is down, so that every earlier change is still pending."""

import contextlib
from types import SimpleNamespace

import pytest

from polefuse.admin.cluster_client import ClusterError
from polefuse.cli import site_poles
from polefuse.sector.status import PoseCorrection
from tests.support.sites import build_test_site

SITE = build_test_site(1, 1)


def adopt_corrections(monkeypatch, states):
    """Return the headings of the poles after the command."""
    targets = []
    administrator = SimpleNamespace(
        site=SITE,
        require_no_local_edits=lambda: None,
        fetch_primary_states=lambda: states,
        change_site=targets.append,
    )
    connection = contextlib.nullcontext(administrator)
    monkeypatch.setattr(site_poles, "connect_administrator", lambda _: connection)
    site_poles.adopt_corrections()
    return [pole.heading_deg for pole in targets[0].sectors[0].poles]


def test_only_a_correction_of_the_current_pose_is_adopted(monkeypatch):
    corrections = [
        PoseCorrection(pole.id, 0, 0, 6, surveyed_pose=(pole.latitude, pole.longitude, heading_deg))
        for pole, heading_deg in zip(SITE.sectors[0].poles, (0, 84), strict=False)
    ]
    replica = SimpleNamespace(is_reconfiguring=True)
    state = SimpleNamespace(replica=replica, pose_corrections=corrections)
    assert adopt_corrections(monkeypatch, {0: state}) == [6, 90, 180, 270]


def test_sector_without_a_primary_fails_the_command(monkeypatch):
    with pytest.raises(ClusterError, match="did not answer"):
        adopt_corrections(monkeypatch, {})
