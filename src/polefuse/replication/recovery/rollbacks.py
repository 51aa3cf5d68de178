"""Recognizes a rolled-back disk by a later write that one of its peers remembers."""

from collections.abc import Mapping

from polefuse.replication.messages import WitnessReport
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import LossRecord, ManifestRecord
from polefuse.storage.values import NO_FRAME


class RollbackRecord:
    """The dictionaries are by node ID, and are replaced instead of changed in place.

    Attributes:
        peer_frames: The newest WitnessReport.durable_frame that followed its sender's start.
        stop_frames: The node has lost writes, and so possibly votes, before this frame.
        restart_gaps: For each start of this replica, the frames between the newest served one on
            its disk and that start. Only a rollback puts a reported durable_frame among them.
    """

    def __init__(self) -> None:
        self.peer_frames: dict[int, int] = {}
        self.stop_frames: dict[int, int] = {}
        self.restart_gaps = FrameSet()
        self._loaded_stop_frame = 0

    def restore_manifest(self, manifest: ManifestRecord, served_stop_frame: int) -> None:
        """Adopt manifest, and open a gap at served_stop_frame until close_gap is called."""
        self.peer_frames, self.stop_frames = manifest.peer_frames, manifest.rollback_frames
        self.restart_gaps = FrameSet(manifest.restart_bounds)
        self.restart_gaps.add_range(served_stop_frame, MAX_FRAME)
        self._loaded_stop_frame = served_stop_frame

    def close_gap(self, start_frame: int) -> None:
        """End the gap of this run with start_frame, which may only decrease between calls."""
        self.restart_gaps.remove_range(max(self._loaded_stop_frame, start_frame + 1), MAX_FRAME)

    def compare_reports(
        self, reports: Mapping[int, WitnessReport], losses: LossRecord, unknown_frame: int
    ) -> None:
        """Update the attributes from reports, which is by node ID and includes this replica's.

        Rollbacks matter only from unknown_frame on, since all earlier frames are decided. One
        that a confirmation in losses explains is left to DiskLosses, as the original may return.
        """
        stops = [item for report in reports.values() for item in report.rollback_frames.items()]
        for node, report in reports.items():
            frames = [other.peer_frames.get(node, NO_FRAME) for other in reports.values()]
            for start, stop in FrameSet(report.restart_bounds).list_ranges():
                is_explained = start <= losses.find_confirmed_frame(node)
                if not is_explained and any(start <= frame < stop for frame in frames):
                    stops.append((node, stop))
            if report.durable_frame > report.start_frame:
                self.peer_frames = {**self.peer_frames, node: report.durable_frame}
        self.stop_frames = {node: stop for node, stop in sorted(stops) if stop > unknown_frame}
        for start, stop in self.restart_gaps.list_ranges()[:-1]:
            if stop <= unknown_frame:
                self.restart_gaps.remove_range(start, stop)


def find_durable_frame(manifest: ManifestRecord) -> int:
    """Return the newest served frame of manifest; NO_FRAME if a restart gap contains it."""
    frame = max(manifest.served_bounds or [0]) - 1
    return NO_FRAME if frame in FrameSet(manifest.restart_bounds) else frame
