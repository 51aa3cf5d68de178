"""Gives each replica of a sector object IDs that no other replica assigns.

Frame f has the numbers from f * ids_per_frame, and replica i takes those that are i modulo
REPLICA_COUNT. A replica that needs more, as after a takeover, takes its own numbers of later
frames. An ID is such a number modulo 2 ** 32.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import REPLICA_COUNT
from polefuse.fusion.slots import SlotTable

_ID_MODULUS: Final = 2**32
# Per replica. Dense traffic with clutter starts 6 slots per intersection and frame.
_IDS_PER_INTERSECTION_FRAME: Final = 8
# Sectors up to this size have the same ids_per_frame, so a site change does not move their IDs.
_MIN_INTERSECTION_COUNT: Final = 32
_NEW_OBJECT_FRAMES: Final = 10
_RENEWAL_PERIOD_FRAMES: Final = 64
_RENEWAL_HORIZON_FRAMES: Final = 10 * _RENEWAL_PERIOD_FRAMES


class ObjectIds:
    """Moves the next_object_id of table, to which create_slot adds REPLICA_COUNT.

    Attributes:
        replica_index: Differs between the replicas that may fuse one frame.
    """

    def __init__(self, table: SlotTable, intersection_count: int) -> None:
        self.replica_index = 0
        self._slots, self._next_ids = table.slots, table.counters["next_object_id"]
        self._slot_limits = table.counters["slot_limit"]
        capacity = max(_MIN_INTERSECTION_COUNT, 1 << (intersection_count - 1).bit_length())
        self._ids_per_frame = REPLICA_COUNT * _IDS_PER_INTERSECTION_FRAME * capacity
        # Births cannot advance next_object_id by more than this in one frame.
        self._max_lead = REPLICA_COUNT * len(table.slots)

    def start_frame(self, frame: int) -> None:
        """Prepare next_object_id for the births of frame."""
        next_id = max(self._next_ids.item(), frame * self._ids_per_frame)
        self._next_ids[0] = next_id + (self.replica_index - next_id) % REPLICA_COUNT
        if frame % _RENEWAL_PERIOD_FRAMES == 0:
            self._renew_old_ids()

    def skip_published_ids(self, frame: int, object_ids: NDArray[np.uint32]) -> None:
        """Continue after the object_ids of frame that this replica assigned earlier."""
        self.start_frame(frame)
        leads = self._compute_leads(object_ids)
        leads = leads[(leads < self._max_lead) & (leads % REPLICA_COUNT == 0)]
        self._next_ids += leads.max(initial=-REPLICA_COUNT) + REPLICA_COUNT

    def find_new_objects(self, frame: int, object_ids: NDArray[np.uint32]) -> NDArray[np.bool_]:
        """Return which of object_ids were assigned within _NEW_OBJECT_FRAMES of frame."""
        first_id = (frame + 1 - _NEW_OBJECT_FRAMES) * self._ids_per_frame
        offsets = (object_ids.astype(np.int64) - first_id) % _ID_MODULUS
        return offsets < 2 * _NEW_OBJECT_FRAMES * self._ids_per_frame

    def _compute_leads(self, object_ids: NDArray[np.uint32]) -> NDArray[np.int64]:
        leads: NDArray[np.int64] = (object_ids.astype(np.int64) - self._next_ids) % _ID_MODULUS
        return leads

    def _renew_old_ids(self) -> None:
        """Replace the ID of an object that has outlasted a wrap, before it is assigned again."""
        slots = self._slots[: self._slot_limits.item()]
        leads = self._compute_leads(slots["object_id"]) - self._max_lead
        is_old = (leads >= 0) & (leads < _RENEWAL_HORIZON_FRAMES * self._ids_per_frame)
        for index in np.flatnonzero(is_old & slots["is_active"]):
            self._slots["object_id"][index] = self._next_ids.item() % _ID_MODULUS
            self._next_ids += REPLICA_COUNT
