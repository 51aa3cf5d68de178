"""A voter that has lost only its cache directory."""

import contextlib
import shutil
import time

from polefuse.admin.cluster_client import ClusterError
from tests.support.known_issues import mark_known_issue
from tests.support.server.configuration_rounds import MEMBERS, ReliableCluster
from tests.support.server.forgotten_votes import FIRST, decide_change


@mark_known_issue("an intact vote file counts only beside its copy in the cache directory")
def test_deleted_cache_blocks_no_change_while_a_node_is_down(tmp_path, monkeypatch):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    cluster, decided = ReliableCluster(tmp_path, 0), None
    shutil.rmtree(tmp_path / f"host-{MEMBERS[1]}")
    cluster.restart_node(MEMBERS[1])
    cluster.recover_vote(MEMBERS[1], MEMBERS[:1])
    with contextlib.suppress(ClusterError):
        decided = decide_change(cluster, MEMBERS[:2], FIRST)
    assert decided == FIRST
