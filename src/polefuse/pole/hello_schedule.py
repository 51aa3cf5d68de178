"""The frames in which a pole uses its standing grant."""

from typing import Final

from polefuse.config.pole_file import ReplicaAddress
from polefuse.constants import FRAMES_PER_SECOND

# A pole that reboots with a slow clock revisits frames in which its previous boot may have sent a
# hello. At the shortest period, attached poles use only every _KEEPALIVE_STRIDE-th slot, which
# poles with an unverified clock avoid. Longer periods have no slots to spare, so there a pole
# stays silent for _BOOT_QUIET_FRAMES, which covers a clock that is up to 3 s slow.
_SHORTEST_PERIOD: Final = 5
_KEEPALIVE_STRIDE: Final = 4
_BOOT_QUIET_FRAMES: Final = 3 * FRAMES_PER_SECOND + 1
_REMEMBERED_HELLOS: Final = 64
# An upload this recent has kept the path to its replica open.
_RECENT_UPLOAD_FRAMES: Final = 5
# This long after the newest answered one, a hello is sent for a clock sample even on an open path.
_CLOCK_SAMPLE_FRAMES: Final = 6 * FRAMES_PER_SECOND


class HelloSchedule:
    """A slot is a frame with (frame + pole) % period == 0. Each is used at most once.

    Attributes:
        upload_frames: By node, the newest frame that the pole has uploaded to it.
    """

    def __init__(self, pole: int, period: int, boot_frame: int) -> None:
        self.upload_frames: dict[int, int] = {}
        self._pole, self._period = pole, period
        self._rotation, self._answered_frame = pole, 0
        self._has_spare_slots = period == _SHORTEST_PERIOD
        quiet_frame_count = 1 if self._has_spare_slots else _BOOT_QUIET_FRAMES
        self._quiet_frames = range(boot_frame, boot_frame + quiet_frame_count)
        # Monotonic send time by frame; None once the reply has arrived.
        self._sent_ns: dict[int, int | None] = {}

    def find_next_slot(self, first_frame: int) -> int:
        """Return the first slot at or after first_frame."""
        return first_frame + -(first_frame + self._pole) % self._period

    def claim_slot(
        self, frame: int, monotonic_ns: int, is_clock_verified: bool, is_attached: bool
    ) -> bool:
        """Return whether to send a hello in frame, and if so record it as sent at monotonic_ns."""
        slot, remainder = divmod(frame + self._pole, self._period)
        is_quiet = frame in self._quiet_frames and not is_clock_verified
        if remainder or frame in self._sent_ns or is_quiet:
            return False
        if self._has_spare_slots:
            is_keepalive_slot = slot % _KEEPALIVE_STRIDE == 0
            if is_keepalive_slot and not is_clock_verified:
                return False
            if is_attached and is_clock_verified and not is_keepalive_slot:
                return False
        self._sent_ns[frame] = monotonic_ns
        if len(self._sent_ns) > _REMEMBERED_HELLOS:
            del self._sent_ns[next(iter(self._sent_ns))]
        return True

    def select_node(self, frame: int, replicas: tuple[ReplicaAddress, ...]) -> int | None:
        """Return the destination for the claimed slot frame; None if it needs no hello."""
        self._rotation += 1
        node = replicas[self._rotation % len(replicas)].node
        is_open = self._has_uploaded(node, frame)
        if is_open and 0 <= frame - self._answered_frame < _CLOCK_SAMPLE_FRAMES:
            return None
        return node

    def request_clock_sample(self) -> None:
        """Skip no hello until one is answered."""
        self._answered_frame = 0

    def is_uploading(self, frame: int) -> bool:
        """Return whether the pole has uploaded shortly before frame."""
        return any(self._has_uploaded(node, frame) for node in self.upload_frames)

    def take_sent_ns(self, frame: int) -> int | None:
        """Return when the hello of frame was sent; None if it was not, or is already answered."""
        sent_ns = self._sent_ns.get(frame)
        if sent_ns is not None:
            self._sent_ns[frame], self._answered_frame = None, frame
        return sent_ns

    def _has_uploaded(self, node: int, frame: int) -> bool:
        upload_frame = self.upload_frames.get(node)
        return upload_frame is not None and abs(frame - upload_frame) < _RECENT_UPLOAD_FRAMES
