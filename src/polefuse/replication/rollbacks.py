"""Recognizes a rolled-back disk by a later write that one of its peers remembers."""

from collections.abc import Mapping

from polefuse.replication.limits import MAX_FRAME
from polefuse.replication.messages import WitnessReport
from polefuse.replication.storage_requests import LossRecord


class RollbackRecord:
    """Both attributes are by node ID, and are replaced instead of changed in place.

    Attributes:
        peer_frames: The newest WitnessReport.durable_frame that followed its sender's start.
        stop_frames: The node has lost writes, and so possibly votes, before this frame.
    """

    def __init__(self, peer_frames: dict[int, int], stop_frames: dict[int, int]) -> None:
        self.peer_frames = peer_frames
        self.stop_frames = stop_frames

    def compare_reports(
        self, reports: Mapping[int, WitnessReport], losses: LossRecord, unknown_frame: int
    ) -> None:
        """Update both attributes from reports, which is by node ID and includes this replica's.

        Rollbacks matter only from unknown_frame on, since all earlier frames are decided. One
        that a confirmation in losses explains is left to DiskLosses, as the original may return.
        """
        stops = [item for report in reports.values() for item in report.rollback_frames.items()]
        for node, report in reports.items():
            # A frame after start_frame stems from this run of node, or from a later one.
            if losses.find_confirmed_frame(node) <= report.loaded_frame and any(
                report.loaded_frame < other.peer_frames[node] <= report.start_frame < MAX_FRAME
                for other in reports.values()
                if node in other.peer_frames
            ):
                stops.append((node, report.start_frame + 1))
            if report.durable_frame > report.start_frame:
                self.peer_frames = {**self.peer_frames, node: report.durable_frame}
        self.stop_frames = {node: stop for node, stop in sorted(stops) if stop > unknown_frame}
