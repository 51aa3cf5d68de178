"""Shared helpers for the tests of forgotten votes."""

import shutil
import time

import pytest

from polefuse.admin.proposer import ConfigurationProposer
from tests.support.server.configuration_rounds import (
    INITIAL,
    ReliableCluster,
    change_budget,
    empty_data_directory,
)

FIRST, OTHER = change_budget(INITIAL, 5), change_budget(INITIAL, 6)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    return ReliableCluster(tmp_path, 0)


def decide_change(cluster, voter_ids, proposed):
    return ConfigurationProposer(cluster, INITIAL, voter_ids).decide_successor(proposed)


def replace_machine(cluster, node):
    shutil.rmtree(cluster.path / f"host-{node}")
    empty_data_directory(cluster, node)
