"""Shared helpers for the tests of shedding."""

from functools import partial

from polefuse.results.packing import unpack_outcome
from tests.support.sector.shared_workers import SharedWorkers


def set_shares(load, frame_share, *_):
    load.frame_share = load.planned_share = load._mean_share = frame_share
    load._frame_shares.append(frame_share)


def run_at_frame_share(cluster, frame_share, frame_count):
    for load in cluster.worker_loads.values():
        load._update_shares = partial(set_shares, load, frame_share)
        load._update_shares()
    return cluster.run_frames(frame_count)


def pause_two_nodes(frame_count):
    """Pause nodes 0 and 1 for frame_count frames. Return their abstain reasons, by primary."""
    workers = SharedWorkers()
    workers.set_cost_factor(1.0)
    workers.run_frames(10)
    owners = [cluster.get_status(2).replica.owner_node for cluster in workers.clusters]
    all_workers, workers.workers = workers.workers, workers.workers[2:]
    frames = workers.run_frames(frame_count)
    workers.workers = all_workers
    workers.run_frames(50)
    reasons = {node: set() for node in range(3)}
    for owner, cluster in zip(owners, workers.clusters, strict=True):
        reasons[owner] |= _collect_cluster_reasons(cluster, frames)
    return reasons


def collect_reasons(workers, frames):
    return set().union(*(_collect_cluster_reasons(item, frames) for item in workers.clusters))


def _collect_cluster_reasons(cluster, frames):
    outcomes = map(cluster.outcomes.get, frames)
    return {unpack_outcome(packed).abstain_reasons[0] for packed in outcomes if packed}
