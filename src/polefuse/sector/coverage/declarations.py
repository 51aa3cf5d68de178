"""The fields of view that poles have declared to this replica, and the cells that they face."""

import cmath
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from polefuse.sector.coverage.distant import DISTANT_CENTRES_M
from polefuse.sector.coverage.grid import CELL_CENTRES_M, MAP_SHAPE
from polefuse.sector.sessions import PoleSession
from polefuse.wire.field_of_view import (
    REVISION_COUNT,
    Declaration,
    Fragment,
    find_inner_points,
    join_fragments,
)


@dataclass(slots=True)
class _Transfer:
    boot_id: int
    revision: int
    fragments: dict[int, Fragment] = field(default_factory=dict)  # by position
    declaration: Declaration | None = None


class DeclarationTable:
    """Reassembles each pole's newest declaration, which is valid for the boot that sent it."""

    def __init__(self) -> None:
        self._transfers: dict[int, _Transfer] = {}  # by pole ID

    def add_fragment(self, boot_id: int, fragment: Fragment) -> bool:
        """Apply an authentic fragment. Return False if a newer revision has superseded it."""
        transfer = self._transfers.get(fragment.pole)
        lead = 1
        if transfer and transfer.boot_id == boot_id:
            lead = (fragment.revision - transfer.revision) % REVISION_COUNT
        if lead >= REVISION_COUNT // 2:
            return False
        if lead or transfer is None:
            transfer = self._transfers[fragment.pole] = _Transfer(boot_id, fragment.revision)
        fragments = transfer.fragments
        fragments[fragment.position] = fragment
        last = fragments[max(fragments)]
        if transfer.declaration is None and last.is_last and len(fragments) == last.position + 1:
            transfer.declaration = join_fragments(fragments[key] for key in sorted(fragments))
        return True

    def collect_declarations(self, sessions: Mapping[int, PoleSession]) -> dict[int, Declaration]:
        """Return, by pole ID, the declarations of the current boots in sessions."""
        return {
            pole: item.declaration
            for pole, item in self._transfers.items()
            if item.declaration and pole in sessions and sessions[pole].boot_id == item.boot_id
        }


def find_faced_cells(
    declaration: Declaration, x_m: float, y_m: float, heading_rad: float
) -> NDArray[np.bool_]:
    """Return the cells [MAP_SHAPE] whose centres a pole with this pose has declared."""
    points_m = (CELL_CENTRES_M - complex(x_m, y_m)) * cmath.rect(1, -heading_rad)
    is_faced = np.zeros(MAP_SHAPE, np.bool_)
    for item in declaration.fields:
        for layer, polygon_m in enumerate(item):
            if polygon_m:
                is_faced[layer] |= find_inner_points(polygon_m, points_m)
    return is_faced


def find_faced_distant_cells(
    declaration: Declaration, x_m: float, y_m: float, heading_rad: float
) -> NDArray[np.bool_]:
    """Return which of DISTANT_CENTRES_M a pole with this pose has declared for vehicles."""
    points_m = (DISTANT_CENTRES_M - complex(x_m, y_m)) * cmath.rect(1, -heading_rad)
    is_faced = np.zeros(points_m.shape, np.bool_)
    for item in declaration.fields:
        if item.vehicles:
            is_faced |= find_inner_points(item.vehicles, points_m)
    return is_faced
