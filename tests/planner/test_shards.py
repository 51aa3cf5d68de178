"""One planner for the radio sectors of a shard."""

import numpy as np
from msgspec.structs import replace

from polefuse.config.geography import build_layout
from polefuse.config.site import Sector, merge_sectors
from polefuse.constants import PLAN_LEAD_FRAMES
from polefuse.planner.sector_planner import SectorPlanner, create_policies
from tests.support.planner.sectors import FIRST_FRAME, StaticSector
from tests.support.sites import build_intersection


def create_shard():
    """Return a StaticSector of two radio sectors with one intersection each, and its policies."""
    first = Sector(0, "First", (build_intersection(0),))
    second = replace(first, id=1, shard=0, intersections=(build_intersection(1),))
    shard = StaticSector(2)
    shard.layout = build_layout(merge_sectors([first, second])[0])
    slot_count = len(shard.fusion.slots.is_active)
    policies = create_policies("marginal", shard.layout, shard.bundle, slot_count)
    shard.planner = SectorPlanner(shard.layout, shard.bundle, policies, shard.fusion)
    return shard, policies


def test_each_sector_spends_only_its_own_budget():
    shard, _ = create_shard()
    shard.add_ring(0, 12, 1.0)
    shard.add_ring(1, 12, 1.0)
    budgets_bytes = [150, 400]
    plan = shard.planner.plan_frame(FIRST_FRAME + PLAN_LEAD_FRAMES, budgets_bytes, np.ones(8, bool))
    first_bytes, second_bytes = shard.sum_by_intersection(plan.byte_limits)
    assert 0 < first_bytes <= 150 < second_bytes <= 400


def test_sector_plans_an_object_that_it_sees_although_another_sector_is_nearer():
    shard, policies = create_shard()
    for row in (0, 0, 1):
        shard.add_slot(row, np.array([30.0, 0.0]), 1.0)
    shard.fusion.slots.intersection_rows[1] = 1
    shard.planner.plan_frame(FIRST_FRAME + PLAN_LEAD_FRAMES, [300, 300], np.ones(8, bool))
    assert [policy.allocation.targets["slot"].tolist() for policy in policies] == [[0, 1], [1, 2]]
