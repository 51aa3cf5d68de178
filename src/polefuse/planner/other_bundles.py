"""Grants for the poles that use another bundle than the planner's, during a model rollout."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.config.layout import SectorLayout
from polefuse.constants import MAX_POLES_PER_INTERSECTION
from polefuse.planner.baselines import EqualSharePolicy, list_tuned_settings, select_settings
from polefuse.planner.centres import write_centres
from polefuse.planner.pacing import pace_uploads
from polefuse.planner.policy import PlanRequest
from polefuse.planner.probes import add_probes, select_probes
from polefuse.planner.ranges import compute_ranges_m, extend_ranges, find_long_range_poles
from polefuse.planner.value import Records
from polefuse.wire.hello import compute_bundle_tag
from polefuse.wire.plan import Plan
from polefuse.wire.sizes import PROTECTION_NONE, compute_upload_wire_bytes

# By bundle: whether each pole uses it.
BundleUsers = Mapping[ModelBundle, NDArray[np.bool_]]


def add_other_grants(
    plan: Plan,
    layout: SectorLayout,
    request: PlanRequest,
    users: BundleUsers,
    links: Records,
    is_seeing: NDArray[np.bool_],
    centres_m: NDArray[np.complex128],
) -> Plan:
    """Return plan with grants for users, who take turns within their share of the budget.

    A pole that is silent in links or cannot see gets probes instead of turns.
    """
    merged, rows = Plan._make(column.copy() for column in plan), layout.pole_intersection_rows
    for bundle, is_user in users.items():
        share_bytes = request.budget_bytes * int(is_user.sum()) // len(rows)
        choices = list_tuned_settings(bundle, "rotating")
        policy = EqualSharePolicy(layout, bundle, choices)
        policy.pole_count = int(is_user.sum())
        probabilities = request.arrival_probabilities * is_user
        settings = select_settings(choices, max(share_bytes, 1) / policy.pole_count)
        takes_turns = settings.uploads_per_frame < MAX_POLES_PER_INTERSECTION
        is_idle = takes_turns & (probabilities > 0) & (links["is_silent"] | ~is_seeing)
        rate = int(bundle.rates[0])
        probe_bytes = compute_upload_wire_bytes(
            1, rate, 1, PROTECTION_NONE, request.extra_header_bytes
        )
        probes, count = select_probes(links, is_idle, request.frame, share_bytes // probe_bytes)
        token_bytes = share_bytes - count * probe_bytes
        part, expected_bytes = policy.draft_plan(
            request._replace(
                budget_bytes=token_bytes, arrival_probabilities=probabilities * ~is_idle
            )
        )
        extend_ranges(part, compute_ranges_m(layout, bundle))
        write_centres(part, centres_m)
        poles = np.arange(len(rows))
        pace_uploads(part.send_offsets_ns, poles, rows, expected_bytes, share_bytes, request.frame)
        add_probes(part, links, probes, request.frame, (rate, probe_bytes), share_bytes)
        part.bundle_tags[:] = compute_bundle_tag(bundle.hash)
        part.is_long_range[:] = find_long_range_poles(layout, bundle)
        for name in Plan._fields:
            getattr(merged, name)[is_user] = getattr(part, name)[is_user]
    return merged
