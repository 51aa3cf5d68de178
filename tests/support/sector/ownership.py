"""Shared helpers for the tests of ownership."""

import numpy as np

from polefuse.constants import DEADLINE_NS, MILLISECOND_NS


def assert_fresh_results(cluster, outcomes):
    assert not any(
        item.abstain_reasons[:2].any() or item.evidence_age_ms[:2].any() for item in outcomes
    )
    assert max(cluster.latencies_ns.values()) < DEADLINE_NS


def run_overload(cluster, upload_lag_ms, frame_lag_ms):
    """Delay every timer by the load of other sectors, which shed like this one, for 60 frames."""
    normal_bytes, outcomes = cluster.get_status().granted_bytes, []
    lags_ms = [upload_lag_ms + frame_lag_ms] * 5
    for _ in range(60):
        cluster.timer_lags_ns = dict.fromkeys(range(3), int(np.mean(lags_ms[-5:]) * MILLISECOND_NS))
        outcomes += cluster.run_frames(1)
        load = cluster.get_status(0).granted_bytes / normal_bytes
        # Window grants also cover shed frames, which are not fused.
        *_, newest = cluster.replicas[0]._ingest.collections.values()
        lags_ms.append(load * upload_lag_ms + (not newest.plan.is_shed) * frame_lag_ms)
    return normal_bytes, outcomes
