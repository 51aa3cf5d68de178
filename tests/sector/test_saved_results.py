"""The disk of every replica holds all results but those of the last 3 s."""

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import LoadVotes, ManifestRecord
from tests.support.sector_cluster import start_cluster


def read_saved_frames(disk):
    copy = MemoryDisk()
    copy.restore_snapshot(disk.take_snapshot())
    [loaded] = Storage(copy).execute_requests([LoadVotes()])
    *_, manifest = (record for record in loaded.records if isinstance(record, ManifestRecord))
    return FrameSet(manifest.stored_bounds), FrameSet(manifest.logged_bounds)


def test_replica_that_does_not_vote_saves_results_within_3_s():
    cluster = start_cluster()
    for _ in range(25 * FRAMES_PER_SECOND):
        cluster.run_frames(1)
        due_frames = [item for item in cluster.outcomes if item < cluster.frame - 28][-100:]
        for disk in cluster.disks.values():
            stored, logged = read_saved_frames(disk)
            assert [item for item in due_frames if item not in stored and item not in logged] == []
