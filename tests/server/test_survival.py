import os
import sys
from types import SimpleNamespace

import psutil
import pytest

from polefuse.admin.survival import forecast_losses
from polefuse.config.topology import build_topology
from polefuse.server.runtime.cores import measure_core_seconds
from polefuse.server.runtime.rate_meter import RateMeter
from tests.support.config.zones import build_zoned_nodes
from tests.support.server.statuses import build_replica_status
from tests.support.sites import build_test_site

SITE = build_test_site(12, 1, build_zoned_nodes("abcabc", 1))


def build_status(node, primary_share):
    """Return a node whose sectors account for half of its CPU time; a standby costs a fifth."""
    sectors = [
        SimpleNamespace(
            id=sector.id,
            worker=0,
            replication=build_replica_status(node.id, [item.node for item in sector.replicas]),
            serving=SimpleNamespace(busy_share=primary_share / (10 if priority else 2)),
        )
        for sector in SITE.sectors
        for priority, replica in enumerate(sector.replicas)
        if replica.node == node.id
    ]
    worker = SimpleNamespace(
        index=0, cpu_share=2 * sum(item.serving.busy_share for item in sectors)
    )
    return SimpleNamespace(node=node.id, name=node.name, workers=[worker], sectors=sectors)


def forecast_by_name(nodes, primary_share):
    statuses = [build_status(node, primary_share) for node in nodes]
    return {loss.lost: loss for loss in forecast_losses(build_topology(SITE), statuses)}


@pytest.mark.parametrize(
    ("primary_share", "percent", "survives"), [(0.1, 36, True), (0.2, 72, False), (0.25, 90, False)]
)
def test_survivors_of_a_zone_have_three_primaries_and_three_standbys(
    primary_share, percent, survives
):
    loss = forecast_by_name(SITE.nodes, primary_share)["zone a"]
    assert (loss.busiest_worker_percent, loss.survives) == (percent, survives)


def test_with_a_node_down_only_its_own_zone_may_be_lost():
    losses = forecast_by_name(SITE.nodes[1:], 0.1)
    assert [losses[f"zone {zone}"].stopped_sector_count for zone in "abc"] == [0, 6, 6]
    assert [losses[name].survives for name in ("node n3", "zone b")] == [True, False]


def test_rate_covers_only_the_last_ten_seconds():
    meter = RateMeter()
    rates = [meter.measure_rate(time_s, max(0, time_s - 20) / 2) for time_s in range(31)]
    assert (rates[0], rates[20], rates[25], rates[30]) == (0, 0, 0.25, 0.5)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux pins workers")
def test_pinned_worker_counts_other_work_and_steal_on_its_core(monkeypatch):
    times = SimpleNamespace(user=50, system=20, irq=1, softirq=6, steal=13, nice=30, idle=900)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {1})
    monkeypatch.setattr(psutil, "cpu_times", lambda **_: [None, times])
    assert measure_core_seconds() == 90
