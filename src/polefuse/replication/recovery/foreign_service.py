"""Recognizes from the poles' hellos that members out of reach are still deciding frames.

An image of a member looks like that member after a restart. If the original keeps serving with the
third member, the poles keep spending grants, and say so in the hellos that they send to all three.
A replica then ignores a new process that knows none of those frames, instead of serving with it.
Ignoring a peer is always safe. If no pole reaches this replica, nothing shows the other members.
"""

import heapq
from typing import Final

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.replication.limits import GRANT_HORIZON_FRAMES
from polefuse.replication.messages import Summary

# A pole counts as uploading for 5 frames after its last grant, and its clock may be 2 frames ahead.
_UNEXPLAINED_FRAMES: Final = GRANT_HORIZON_FRAMES + 7
# A pole's hellos reach each replica every 6 to 15 s while it has grants.
_REPORT_LIFETIME_FRAMES: Final = 20 * FRAMES_PER_SECOND
# So that a stolen pole cannot stop a sector.
_MIN_POLE_COUNT: Final = 2


class ForeignService:
    """ignored_nodes are those whose latest heartbeat the poles have contradicted."""

    def __init__(self) -> None:
        self.ignored_nodes: set[int] = set()
        self._upload_frames: dict[int, int] = {}  # by pole, of its latest hello if it was uploading
        self._min_pole_count = _MIN_POLE_COUNT

    def observe_hello(self, pole: int, frame: int, is_uploading: bool, pole_count: int) -> None:
        """Record the authentic hello that pole, one of pole_count, has sent in frame."""
        self._min_pole_count = min(_MIN_POLE_COUNT, pole_count)
        if is_uploading:
            self._upload_frames[pole] = frame
        else:
            self._upload_frames.pop(pole, None)

    def admit_heartbeat(
        self, node: int, summary: Summary, known_bounds: list[int], current_frame: int
    ) -> bool:
        """Return whether to use summary and node's other messages. known_bounds are local."""
        peer_stop = max(summary.known_bounds, default=0)
        self.ignored_nodes.discard(node)
        if peer_stop - 1 > summary.fence_frame:  # That process has taken part in the service.
            return True
        first_frame = max(peer_stop, *known_bounds[-1:], 0) + _UNEXPLAINED_FRAMES
        first_frame = max(first_frame, current_frame - _REPORT_LIFETIME_FRAMES)
        frames = heapq.nlargest(self._min_pole_count, self._upload_frames.values())
        if frames and len(frames) == self._min_pole_count and frames[-1] >= first_frame:
            self.ignored_nodes.add(node)
        return node not in self.ignored_nodes
