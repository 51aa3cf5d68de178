"""The core to which each worker is pinned."""

import os

import pytest

from polefuse.config.site import Node
from polefuse.server.runtime.cores import select_cores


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
