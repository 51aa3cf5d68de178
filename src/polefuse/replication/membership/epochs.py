"""The decided epochs that one replica knows."""

import zlib
from collections import deque
from collections.abc import Callable, Iterable
from typing import Final

import msgspec
from msgspec.structs import replace

from polefuse.replication.invariants import fail_invariant
from polefuse.replication.limits import PLAN_SCOPE_FRAMES
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.values import NO_FRAME, NO_HISTORY, Epoch, EpochSettings, Span

# Older epochs drop their application payload, unless build_outage needs it.
_PAYLOAD_EPOCH_COUNT: Final = 3
_CHECKSUM_COUNT: Final = 4


def compute_checksum(value: object) -> int:
    """Return a non-zero checksum with which replicas compare value."""
    return zlib.crc32(msgspec.msgpack.encode(value)) + 1


def get_stored_outage(configuration: EpochSettings) -> bytes:
    """Return the outage outcome of configuration as it was decided."""
    return configuration.outage_outcome


class EpochList:
    """items holds the first epoch and the unexpired ones, ordered by first_frame.

    Attributes:
        build_outage: Returns a configuration's outage outcome by the rules of this release.
        checksum: 0 while items is empty.
        expiry_frame: The highest Epoch.expiry_frame.
        paused_frame: See EpochLog.learn_epochs.
        restored_target: The target with which a restore resumed service. Its epoch may be lost.
        stale_frames: The frames that a quorum may have decided without knowing their epoch.
    """

    def __init__(self, build_outage: Callable[[EpochSettings], bytes] = get_stored_outage) -> None:
        self.build_outage = build_outage
        self.items: list[Epoch] = []
        self.checksum = 0
        self.history_id = NO_HISTORY
        self.expiry_frame = 0
        self.paused_frame = NO_FRAME
        self.restored_target: EpochSettings | None = None
        self.stale_frames = FrameSet()
        self._newest_first: list[Epoch] = []
        self._checksums = deque[int](maxlen=_CHECKSUM_COUNT)  # the latest values of checksum

    def get_epoch(self, frame: int) -> Epoch | None:
        """Return the epoch that contains frame."""
        for epoch in self._newest_first:
            if epoch.first_frame <= frame:
                return epoch
        return None

    def find_assumed_epoch(self, span: Span, frame: int) -> Epoch | None:
        """Return the epoch whose settings the proposer of span used for frame, or planned with."""
        epoch, value = self.get_epoch(frame), span.value
        is_later = epoch and epoch.first_frame > span.start
        if epoch and is_later and value.plan_revision in (0, epoch.configuration.revision):
            return epoch
        while epoch and value.revision not in (0, epoch.configuration.revision):
            epoch = self.get_epoch(epoch.first_frame - 1)
        return epoch or self.get_epoch(frame)

    def is_stale(self, span: Span) -> bool:
        """Return whether the proposer of span lacked an epoch on which its value depends."""
        value, frame = span.value, span.stop - 1
        return not (
            value.revision in (0, self.get_revision(frame))
            and value.plan_revision in (0, self.get_plan_revision(frame))
        )

    def get_revision(self, frame: int) -> int:
        """Return the revision of the epoch that contains frame; 0 if unknown."""
        epoch = self.get_epoch(frame)
        return epoch.configuration.revision if epoch else 0

    def get_plan_revision(self, frame: int) -> int:
        """Return the revision of the last frame that depends on frame's value; 0 if unknown."""
        return self.get_revision(frame + PLAN_SCOPE_FRAMES)

    def get_members(self, frame: int) -> tuple[int, ...]:
        """Return the voters of frame in priority order; none before the first epoch."""
        epoch = self.get_epoch(frame)
        return epoch.configuration.members if epoch else ()

    def includes_epochs(self, checksum: int, next_epoch: Epoch | None = None) -> bool:
        """Return whether items and next_epoch are known to include the epochs with checksum.

        Counts cannot show that, since two replicas may each lack an epoch that the other knows.
        """
        if checksum in self._checksums or next_epoch is None:
            return checksum in self._checksums
        extended = EpochList()
        extended.merge_epochs([*self.items, next_epoch])
        return extended.checksum == checksum

    def find_pending_restore(self, known: FrameSet) -> EpochSettings | None:
        """Return restored_target, unless known has all frames of the earlier revisions."""
        if (restored := self.restored_target) is not None:
            for epoch in self.items:
                if epoch.configuration.revision >= restored.revision:
                    unknown_frame = known.find_absent(self.items[0].first_frame)
                    return restored if unknown_frame < epoch.first_frame else None
        return restored

    def mark_missed_epochs(self, previous: list[Epoch], stop_frame: int) -> None:
        """Add to stale_frames those before stop_frame in the epochs that previous lacks."""
        first_frames = {epoch.first_frame for epoch in previous}
        for epoch in self._newest_first if previous else ():
            if epoch.first_frame not in first_frames:
                self.stale_frames.add_range(epoch.first_frame, stop_frame)
            stop_frame = min(stop_frame, epoch.first_frame)

    def clear_epochs(self) -> None:
        """Drop a first epoch that has decided nothing."""
        self.items, self.checksum, self._newest_first = [], 0, []
        self._checksums.clear()
        self.history_id = NO_HISTORY

    def merge_epochs(self, epochs: Iterable[Epoch]) -> bool:
        """Add the unknown ones of epochs, and return whether there were any."""
        ordered = sorted((*epochs, *self.items), key=_get_key)
        items = list({epoch.first_frame: epoch for epoch in ordered}.values())
        if len(items) != len({_get_key(epoch) for epoch in ordered}):
            fail_invariant(f"two epochs start at one frame: {list(map(_get_key, ordered))}")
        self.expiry_frame = max((epoch.expiry_frame for epoch in items), default=0)
        expired_count = sum(epoch.first_frame <= self.expiry_frame for epoch in items[1:])
        del items[1:expired_count]
        keys = [_get_key(epoch) for epoch in items]
        if keys == [_get_key(epoch) for epoch in self.items]:
            return False
        for index, epoch in enumerate(items[:-_PAYLOAD_EPOCH_COUNT]):
            if self.build_outage(stored := epoch.configuration) == stored.outage_outcome:
                items[index] = replace(epoch, configuration=replace(stored, payload=b""))
        self.history_id = items[0].history_id
        self.items, self.checksum = items, compute_checksum((self.history_id, keys))
        self._newest_first = items[expired_count > 0 :][::-1]
        self._checksums.append(self.checksum)
        return True


def _get_key(epoch: Epoch) -> tuple[int, int]:
    return epoch.first_frame, epoch.configuration.revision
