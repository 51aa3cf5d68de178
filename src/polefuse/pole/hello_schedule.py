"""The frames in which a pole uses its standing grant."""

from typing import Final, NamedTuple

from polefuse.config.pole_file import ReplicaAddress
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.wire.hello import KEEPALIVE_STRIDE

# A pole that reboots with a slow clock revisits frames in which its previous boot may have sent a
# hello. At the shortest period, attached poles use only every KEEPALIVE_STRIDE-th slot, which
# poles with an unverified clock avoid. Longer periods have no slots to spare, so there a pole
# stays silent for _BOOT_QUIET_FRAMES, which covers a clock that is up to 3 s slow.
_SHORTEST_PERIOD: Final = 5
_BOOT_QUIET_FRAMES: Final = 3 * FRAMES_PER_SECOND + 1
_REMEMBERED_HELLOS: Final = 64
# An upload this recent has kept the path to its replica open.
_RECENT_UPLOAD_FRAMES: Final = 5
# This long after the newest answered one, a hello is sent for a clock sample even on an open path.
_CLOCK_SAMPLE_FRAMES: Final = 6 * FRAMES_PER_SECOND


class SentHello(NamedTuple):
    """Where and when a hello was sent."""

    node: int
    monotonic_ns: int


class HelloSchedule:
    """A slot is a frame with (frame + pole) % period == 0. Each is used at most once.

    Attributes:
        upload_frames: By node, the newest frame that the pole has uploaded to it.
    """

    def __init__(self, pole: int, period: int, boot_frame: int) -> None:
        self.upload_frames: dict[int, int] = {}
        self._pole, self.period = pole, period
        self._rotation, self._answered_frame = pole, 0
        quiet_frame_count = 1 if self._has_spare_slots else _BOOT_QUIET_FRAMES
        self._quiet_frames = range(boot_frame, boot_frame + quiet_frame_count)
        # By the frame of each used slot; None without a hello, or once its reply has arrived.
        self._hellos: dict[int, SentHello | None] = {}

    @property
    def _has_spare_slots(self) -> bool:
        return self.period == _SHORTEST_PERIOD

    def find_next_slot(self, first_frame: int) -> int:
        """Return the first slot at or after first_frame."""
        return first_frame + -(first_frame + self._pole) % self.period

    def claim_slot(self, frame: int, is_clock_verified: bool, is_attached: bool) -> bool:
        """Return whether a hello may be sent in frame, and if so record the slot as used."""
        slot, remainder = divmod(frame + self._pole, self.period)
        is_quiet = frame in self._quiet_frames and not is_clock_verified
        if remainder or is_quiet:
            return False
        if self._has_spare_slots:
            is_keepalive_slot = slot % KEEPALIVE_STRIDE == 0
            if is_keepalive_slot and not is_clock_verified:
                return False
            if is_attached and is_clock_verified and not is_keepalive_slot:
                return False
        return self.mark_slot_used(frame)

    def mark_slot_used(self, frame: int) -> bool:
        """Record the slot frame as used, and return whether it was still free."""
        if frame in self._hellos:
            return False
        self._hellos[frame] = None
        if len(self._hellos) > _REMEMBERED_HELLOS:
            del self._hellos[next(iter(self._hellos))]
        return True

    def select_node(self, frame: int, replicas: tuple[ReplicaAddress, ...]) -> int | None:
        """Return the destination for the claimed slot frame; None if it needs no hello."""
        self._rotation += 1
        node = replicas[self._rotation % len(replicas)].node
        is_open = self._has_uploaded(node, frame)
        if is_open and 0 <= frame - self._answered_frame < _CLOCK_SAMPLE_FRAMES:
            return None
        return node

    def request_hello(self) -> None:
        """Skip no hello until one is answered."""
        self._answered_frame = 0

    def is_uploading(self, frame: int) -> bool:
        """Return whether the pole has uploaded shortly before frame, and has no hello pending."""
        return self._answered_frame > 0 and any(
            self._has_uploaded(node, frame) for node in self.upload_frames
        )

    def record_hello(self, frame: int, hello: SentHello) -> None:
        """Remember the hello that was sent in the claimed slot frame."""
        self._hellos[frame] = hello

    def take_hello(self, frame: int) -> SentHello | None:
        """Return the hello of frame; None if it was not sent, or is already answered."""
        if hello := self._hellos.get(frame):
            self._hellos[frame], self._answered_frame = None, frame
        return hello

    def _has_uploaded(self, node: int, frame: int) -> bool:
        upload_frame = self.upload_frames.get(node)
        return upload_frame is not None and abs(frame - upload_frame) < _RECENT_UPLOAD_FRAMES
