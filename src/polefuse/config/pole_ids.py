"""The IDs of the poles that are added to a site.

A restore may forget poles whose IDs are in key files, archives and late volumes. A pole that is
added afterwards therefore gets an ID from its names and position, unless it replaces a forgotten
one. The same addition gets the same ID after a second restore.
"""

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import Final

from polefuse.config.intersection_ids import FIRST_RESTORED_ID
from polefuse.config.pole_edits import derive_key_salt
from polefuse.config.site import HELLO_PERIOD_STEP, MAX_HELLO_PERIOD, MAX_ID, Pole, Sector

# An ID selects its pole's hello slot. Consecutive offsets in any blocks have consecutive slots.
_BLOCK_SIZE: Final = math.lcm(*range(HELLO_PERIOD_STEP, MAX_HELLO_PERIOD + 1, HELLO_PERIOD_STEP))
_BLOCKS: Final = range(FIRST_RESTORED_ID // _BLOCK_SIZE + 1, MAX_ID // _BLOCK_SIZE)


class PoleIdAllocator:
    """Allocates the IDs that neither sectors nor stated_ids have."""

    def __init__(
        self, sectors: Sequence[Sector], is_restored: bool, stated_ids: Iterable[int] = ()
    ) -> None:
        self._is_restored = is_restored
        self.used_ids = frozenset(key for sector in sectors for key in sector.used_pole_ids)
        self._taken_ids = {*self.used_ids, *stated_ids}
        ids = (key for key in self.used_ids if not is_restored or key < FIRST_RESTORED_ID)
        self._consecutive_ids = itertools.count(max(ids, default=-1) + 1)

    def allocate_id(
        self, pole: Pole, intersection_name: str, former_intersection_id: int | None = None
    ) -> int:
        """Return the ID of pole. former_intersection_id states that it repeats an addition."""
        former_id = FIRST_RESTORED_ID if former_intersection_id is None else former_intersection_id
        candidates: Iterable[int] = self._consecutive_ids
        if self._is_restored and former_id >= FIRST_RESTORED_ID:
            first_index = int(derive_key_salt(pole, intersection_name), 16)
            blocks = (_BLOCKS[index % len(_BLOCKS)] for index in itertools.count(first_index))
            offset = len(self._taken_ids) % _BLOCK_SIZE
            candidates = (block * _BLOCK_SIZE + offset for block in blocks)
        pole_id = next(key for key in candidates if key not in self._taken_ids)
        self._taken_ids.add(pole_id)
        return pole_id
