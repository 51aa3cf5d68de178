"""Poles that a restore has forgotten, and whose IDs are assigned again."""

import pytest
from msgspec.structs import replace

from tests.known_issues.marks import check_precondition, mark_known_issue
from tests.server.cluster import Cluster
from tests.server.test_histories import NAMES
from tests.server.test_lost_changes import create_copies, install_copies


def add_pole(cluster, name):
    sector = cluster.site.sectors[0]
    first, *others = sector.intersections
    pole = replace(first.poles[0], id=max(sector.used_pole_ids) + 1, name=name, key_salt="")
    sector = replace(sector, intersections=(replace(first, poles=(*first.poles, pole)), *others))
    cluster.directory.save_site(replace(cluster.site, sectors=(sector,)))
    cluster.run_command("site", "apply")
    return pole.id


@pytest.mark.processes
@mark_known_issue("a merged revocation names only the pole ID, not the key salt")
def test_new_pole_inherits_no_revocation_of_a_forgotten_pole(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        create_copies(cluster)
        cluster.run_command("keys", "revoke-pole", f"id:{add_pole(cluster, 'forgotten')}")
        listing = cluster.run_command("keys", "list").stdout
        check_precondition(": revoked" in listing, "`keys list` shows the revocation")
        install_copies(cluster, (*NAMES, "site"))
        cluster.run_command("site", "restore", "--yes")
        pole_id = add_pole(cluster, "added")
        assert f"pole {pole_id}: revoked" not in cluster.run_command("keys", "list").stdout
