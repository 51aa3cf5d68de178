import os
import sys
from types import SimpleNamespace

import psutil
import pytest

from polefuse.admin.survival import forecast_losses, predict_node_load
from polefuse.balancing.costs import compute_failover_works, compute_role_work
from polefuse.config.topology import build_topology
from polefuse.node_api.status import ReplicaWork
from polefuse.server.runtime.cores import measure_core_seconds
from polefuse.server.runtime.rate_meter import RateMeter
from tests.support.config.zones import build_zoned_nodes
from tests.support.server.statuses import build_replica_status
from tests.support.sites import build_test_site

SITE = build_test_site(12, 1, build_zoned_nodes("abcabc", 1))


def build_status(node, primary_share, slowness=1.0, core_count=1):
    """Return a node on which a standby costs a fifth of a primary."""
    works, sectors = (primary_share, primary_share / 5, primary_share / 5), []
    for sector in SITE.sectors:
        if node.id in (order := [item.node for item in sector.replicas]):
            arguments = works, order, node.id
            work = ReplicaWork(compute_role_work(*arguments), compute_failover_works(*arguments))
            replication = build_replica_status(node.id, order)
            sectors.append(
                SimpleNamespace(id=sector.id, worker=0, replication=replication, work=work)
            )
    workers = [SimpleNamespace(index=0, slowness=slowness, cpu_slowness=1.0)]
    return SimpleNamespace(
        node=node.id, name=node.name, workers=workers, sectors=sectors, core_count=core_count
    )


def forecast_by_name(nodes, primary_share, slow_node=None):
    statuses = [build_status(node, primary_share, 1 + (node.id == slow_node)) for node in nodes]
    return {loss.lost: loss for loss in forecast_losses(build_topology(SITE), statuses)}


@pytest.mark.parametrize(
    ("primary_share", "percent", "survives"), [(0.1, 35, True), (0.2, 70, True), (0.22, 77, False)]
)
def test_survivors_of_a_zone_have_three_primaries_and_three_standbys(
    primary_share, percent, survives
):
    loss = forecast_by_name(SITE.nodes, primary_share)["zone a"]
    assert (loss.busiest_worker_percent, loss.survives) == (percent, survives)


def test_slow_node_needs_more_time_for_the_sectors_that_it_takes_over():
    losses = forecast_by_name(SITE.nodes, 0.11, slow_node=1)
    assert [losses[f"zone {zone}"].busiest_worker_percent for zone in "abc"] == [77, 39, 77]
    assert [losses[f"zone {zone}"].survives for zone in "abc"] == [False, True, False]


def test_workers_that_share_a_core_add_their_loads():
    status = build_status(SITE.nodes[1], 0.1)
    status.workers.append(SimpleNamespace(index=1, slowness=1.0, cpu_slowness=1.0))
    for sector in status.sectors[::2]:
        sector.worker = 1
    assert predict_node_load(status, {0, 3}) == pytest.approx(0.351)
    status.core_count = 2
    assert predict_node_load(status, {0, 3}) < 0.33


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
