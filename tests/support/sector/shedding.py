"""Shared helpers for the tests of shedding."""

from polefuse.results.packing import unpack_outcome
from tests.support.sector.shared_workers import SharedWorkers


def pause_two_nodes(frame_count):
    """Return the abstain reasons of the frames within a pause of frame_count frames."""
    workers = SharedWorkers()
    workers.set_cost_factor(1.0)
    workers.run_frames(10)
    all_workers, workers.workers = workers.workers, workers.workers[2:]
    frames = workers.run_frames(frame_count)
    workers.workers = all_workers
    workers.run_frames(50)
    return collect_reasons(workers, frames)


def collect_reasons(workers, frames):
    outcomes = [cluster.outcomes.get(frame) for cluster in workers.clusters for frame in frames]
    return {unpack_outcome(packed).abstain_reasons[0] for packed in outcomes if packed}
