"""Grants for the poles that use another bundle than the planner's, during a model rollout."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.planner.baselines import EqualSharePolicy, list_tuned_settings
from polefuse.planner.pacing import pace_uploads
from polefuse.planner.policy import PlanRequest
from polefuse.wire.hello import compute_bundle_tag
from polefuse.wire.plan import Plan

# By bundle: whether each pole uses it.
BundleUsers = Mapping[ModelBundle, NDArray[np.bool_]]


def add_other_grants(
    plan: Plan, layout: SectorLayout, request: PlanRequest, users: BundleUsers
) -> Plan:
    """Return plan with grants for users, who take turns within their share of the budget."""
    merged, rows = Plan._make(column.copy() for column in plan), layout.pole_intersection_rows
    for bundle, is_user in users.items():
        share_bytes = request.budget_bytes * int(is_user.sum()) // len(rows)
        policy = EqualSharePolicy(layout, bundle, list_tuned_settings(bundle, "rotating"))
        policy.pole_count = int(is_user.sum())
        probabilities = request.arrival_probabilities * is_user
        part, expected_bytes = policy.draft_plan(
            request._replace(budget_bytes=share_bytes, arrival_probabilities=probabilities)
        )
        poles = np.arange(len(rows))
        pace_uploads(part.send_offsets_ns, poles, rows, expected_bytes, share_bytes, request.frame)
        part.bundle_tags[:] = compute_bundle_tag(bundle.hash)
        for name in Plan._fields:
            getattr(merged, name)[is_user] = getattr(part, name)[is_user]
    return merged
