"""The core to which each worker is pinned."""

import os
import threading
import time

import pytest

from polefuse.config.site import Node
from polefuse.constants import SECOND_NS
from polefuse.server.runtime.cores import CoreAffinity, CoreUsageMeter, select_cores


def build_nodes(worker_count, zones):
    return [
        Node(index, f"node-{index}", f"server-{index}", workers=worker_count, zone=zone)
        for index, zone in enumerate(zones)
    ]


@pytest.mark.parametrize("zones", ["aabbcc", "abcabcabc", ["", "", ""]])
@pytest.mark.parametrize("worker_count", [3, 4, 8, 16])
def test_workers_of_one_index_get_another_core_in_each_zone(zones, worker_count, monkeypatch):
    available = range(2, 2 + worker_count)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(available))
    nodes = build_nodes(worker_count, zones)
    cores = {node.failure_domain: select_cores(node, nodes, ()) for node in nodes}
    assert all(sorted(item) == list(available) for item in cores.values())
    assert all(len(set(item)) == 3 for item in zip(*cores.values(), strict=True))


def test_requested_cores_are_used_in_their_order(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1, 2})
    nodes = build_nodes(3, "abc")
    assert {select_cores(node, nodes, [0, 1, 2]) for node in nodes} == {(0, 1, 2)}


def test_node_with_spare_cores_is_not_pinned(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1, 2, 3})
    nodes = build_nodes(3, "abc")
    assert select_cores(nodes[1], nodes, ()) == ()


def list_affinity_changes(monkeypatch, wait_shares):
    """Return the second and the cores of each change. wait_shares apply while it is pinned."""
    affinity, changes, wait_ns = CoreAffinity((4, 5, 6), 1), [], 0

    def record_change(thread_id, cores):
        if thread_id == threading.get_native_id():
            changes.append((second, {*cores}))

    monkeypatch.setattr(os, "sched_setaffinity", record_change)
    for second, share in enumerate(wait_shares):
        wait_ns += round(share * SECOND_NS) * (len(changes) % 2 == 0)
        affinity.update_affinity(second * SECOND_NS, wait_ns)
    return changes


def test_worker_that_seldom_waits_stays_pinned(monkeypatch):
    assert list_affinity_changes(monkeypatch, [0.15] * 100) == []


def test_worker_leaves_a_contended_core_and_returns_after_the_contention(monkeypatch):
    changes = list_affinity_changes(monkeypatch, [0] * 50 + [0.4] * 5 + [0] * 100)
    assert changes == [(50, {4, 5, 6}), (80, {5})]


def test_worker_tries_a_contended_core_less_and_less_often(monkeypatch):
    seconds = [second for second, _ in list_affinity_changes(monkeypatch, [0.4] * 300)]
    assert seconds == [1, 31, 33, 93, 95, 215, 217]


def test_core_usage_does_not_jump_when_the_affinity_changes(monkeypatch):
    meter, shares = CoreUsageMeter(), []
    for second, cores in enumerate([{0}] * 3 + [{0, 1}] * 3):
        total_s = second / 2 + 1000 * (len(cores) == 1)
        with monkeypatch.context() as patch:
            patch.setattr(os, "sched_getaffinity", lambda _, cores=cores: cores)
            patch.setattr(time, "monotonic", lambda second=second: second)
            patch.setattr("polefuse.server.runtime.cores.measure_core_seconds", total_s.__float__)
            shares.append(meter.measure_share())
    assert shares == [0, 0.5, 0.5, 0, 0.5, 0.5]
