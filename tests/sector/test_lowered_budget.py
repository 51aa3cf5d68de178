"""A sector keeps its hello_period when its budget falls, so uploads use the hello slots."""

from collections import Counter
from random import Random

import pytest

from polefuse.config.site import HELLO_WIRE_BYTES
from polefuse.constants import IP_UDP_HEADER_BYTES, MILLISECOND_NS
from polefuse.wire.crypto import LEGACY_BOOT_FLAG, tag_boot_id
from polefuse.wire.hello import parse_hello
from tests.support.sector_cluster import (
    inspect_traffic,
    list_fused_poles,
    list_overruns,
    start_cluster,
)
from tests.support.simulation.virtual_run import compute_report

LOW_BUDGET_MBIT_S = 0.014


def count_abstains(cluster):
    return sum(item.abstain_reasons.sum() for item in cluster.run_frames(100)[50:])


def start_lowered_cluster(initial_mbit_s=1.6, budget_mbit_s=LOW_BUDGET_MBIT_S):
    cluster = start_cluster(budget_mbit_s=initial_mbit_s)
    cluster.change_sector(budget_mbit_s=budget_mbit_s)
    return cluster


def compute_peak_bytes(cluster, first_frame):
    """Return the most bytes that a frame allows: its grants, and the hellos of the other poles."""
    grants, _ = inspect_traffic(cluster)
    period, totals = cluster.settings.sector.hello_period, Counter()
    limits = {
        (frame, pole): HELLO_WIRE_BYTES * ((frame + pole) % period == 0)
        for frame in range(first_frame, cluster.frame)
        for pole in cluster.agents
    }
    keys = zip(grants["frame"], grants["pole"], strict=True)
    for (frame, _), limit in (limits | dict(zip(keys, grants["byte_limit"], strict=True))).items():
        totals[frame] += limit * (frame >= first_frame)
    return max(totals.values())


@pytest.mark.parametrize("initial_mbit_s", [1.6, 0.2])
def test_lowered_budget_serves_as_many_intersections_as_an_initial_one(initial_mbit_s):
    assert not count_abstains(start_cluster(budget_mbit_s=LOW_BUDGET_MBIT_S))
    cluster = start_lowered_cluster(initial_mbit_s)
    assert not count_abstains(cluster)
    assert cluster.get_status().granted_bytes <= cluster.settings.sector.budget_bytes


@pytest.mark.parametrize("budget_mbit_s", [0.0104, LOW_BUDGET_MBIT_S, 0.05])
def test_reboots_and_late_grants_keep_a_lowered_budget(budget_mbit_s):
    cluster, random = start_lowered_cluster(budget_mbit_s=budget_mbit_s), Random(1)
    cluster.run_frames(40)
    first_frame = cluster.frame
    cluster.filter_downlink = lambda _: random.choice([20, 20, 260, 340]) * MILLISECOND_NS
    for _ in range(20):
        cluster.run_frames(random.uniform(5, 25))
        cluster.boot_pole(random.randrange(8))
    assert len(list_fused_poles(cluster.run_frames(100))) == 8
    assert not list_overruns(cluster)
    assert compute_peak_bytes(cluster, first_frame) <= cluster.settings.sector.budget_bytes


def test_poles_still_send_hellos_to_every_replica():
    cluster = start_lowered_cluster()
    cluster.run_frames(40)
    cluster.uplink.clear()
    cluster.run_frames(400)
    paths = {(item.pole, item.node) for item in cluster.uplink if parse_hello(item.datagram)}
    assert len(paths) == 8 * 3


def test_agent_of_the_previous_protocol_keeps_its_hello_slots(monkeypatch):
    monkeypatch.setattr(
        "polefuse.pole.agent.tag_boot_id",
        lambda *arguments: tag_boot_id(*arguments) ^ LEGACY_BOOT_FLAG,
    )
    cluster = start_lowered_cluster(budget_mbit_s=0.03)
    cluster.run_frames(40)
    cluster.uplink.clear()
    cluster.run_frames(50)
    sector, upload_bytes = cluster.settings.sector, Counter()
    for item in cluster.uplink:
        if not parse_hello(item.datagram):
            frame = cluster.settings.layout.get_frame(item.sent_ns)
            upload_bytes[frame] += len(item.datagram) + IP_UDP_HEADER_BYTES
    assert 0 < max(upload_bytes.values()) <= sector.budget_bytes - HELLO_WIRE_BYTES


def test_sector_of_100_poles_is_served_after_its_budget_falls_to_0_12_mbit_s():
    event = {"kind": "set_budget", "at_s": 0, "budget_mbit_s": 0.12}
    report = compute_report({"duration_s": 6, "site": {"intersections": 25}, "events": [event]})
    assert report.violations == []
    assert report.abstain_rates["no_evidence"] < 0.05
