"""Changes while a removed node still has a retiring replica."""

import pytest
from msgspec.structs import replace

from polefuse.config import site_edits
from polefuse.config.migration import plan_next_step
from polefuse.errors import InputError
from tests.support.sites import build_nodes, build_test_site


@pytest.mark.parametrize("is_destroyed", [False, True])
def test_leaving_node_gets_no_replica_from_another_command(is_destroyed):
    site = build_test_site(4, 1, build_nodes(3, 1))
    site, old = site_edits.add_node(site, "new", "127.0.0.9", 7400, 1), site.nodes[2]
    target = site_edits.replace_node(site, old.name, "new", destroyed=is_destroyed)
    step = plan_next_step(site, target)
    added = replace(step.sectors[0], id=4, replicas=(), retiring=())
    for other in (
        site_edits.set_sectors(step, [*step.sectors, added]),
        site_edits.rebalance_sectors(step, {}),
    ):
        assert all(old.id not in sector.node_ids for sector in other.sectors)


@pytest.mark.parametrize("is_old_destroyed", [False, True])
def test_replicas_return_to_the_leaving_node_if_its_successor_is_destroyed(is_old_destroyed):
    site = build_test_site(2, 1, build_nodes(3, 1))
    site, old = site_edits.add_node(site, "new", "127.0.0.9", 7400, 1), site.nodes[2]
    target = site_edits.replace_node(site, old.name, "new", destroyed=is_old_destroyed)
    step = plan_next_step(site, target)
    if is_old_destroyed:
        with pytest.raises(InputError, match="at least 3 nodes"):
            site_edits.remove_node(step, "new", destroyed=True)
    else:
        target = site_edits.remove_node(step, "new", destroyed=True)
        assert all(set(sector.node_ids) == {0, 1, 2} for sector in target.sectors)
