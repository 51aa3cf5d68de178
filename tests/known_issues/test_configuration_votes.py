"""The round that decides a change, with two faults at once."""

import contextlib
import shutil

from polefuse.server.admin.cluster_client import ClusterError
from polefuse.server.admin.proposer import ConfigurationProposer
from tests.known_issues.marks import mark_known_issue
from tests.server.test_configuration_rounds import (
    INITIAL,
    MEMBERS,
    ReliableCluster,
    change_budget,
    empty_data_directory,
)


@mark_known_issue("a node that loses its disk and its cache directory forgets its vote")
def test_revision_keeps_its_content_after_a_forgotten_vote(tmp_path):
    cluster, first = ReliableCluster(tmp_path, 0), change_budget(INITIAL, 5)
    assert ConfigurationProposer(cluster, INITIAL, MEMBERS[1:]).decide_successor(first) == first
    shutil.rmtree(tmp_path / f"host-{MEMBERS[1]}")
    empty_data_directory(cluster, MEMBERS[1])
    with contextlib.suppress(ClusterError):
        proposer = ConfigurationProposer(cluster, INITIAL, MEMBERS[:2])
        assert proposer.decide_successor(change_budget(INITIAL, 6)) == first
