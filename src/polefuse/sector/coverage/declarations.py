"""What poles have declared about their sensors, and the cells that those face."""

import cmath
import itertools
import zlib
from collections.abc import Iterable, Mapping
from typing import Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.config.site import MAX_HELLO_PERIOD
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.jit import kernel
from polefuse.sector.coverage.distant import DISTANT_CENTRES_M
from polefuse.sector.coverage.grid import CELL_CENTRES_M, CELL_SIZE_M, MAP_SHAPE, VEHICLE_LAYER
from polefuse.sector.sessions import NO_BOOT_ID, PoleSession, SessionTable
from polefuse.wire.field_of_view import (
    FIRST_REVISION,
    REVISION_COUNT,
    RUN_ID_COUNT,
    Declaration,
    Fragment,
    Polygon,
    join_fragments,
)

# It stands for a declaration that has not arrived yet, so that its pole observes nothing.
AWAITED_DECLARATION: Final = Declaration((), is_complete=True)
# A restarted agent sends nothing if it no longer declares a field. This is twice a longest round.
_DECLARATION_TIMEOUT_FRAMES: Final = 24 * MAX_HELLO_PERIOD


class SensorSet(NamedTuple):
    """A pole's current sensors."""

    key: int  # changes whenever they may have: with the agent's run and the declaration's revision
    declaration: Declaration


class Transfer(msgspec.Struct, array_like=True):
    """The fragments of one declaration that a replica has."""

    pole: int
    run_id: int
    revision: int
    fragments: dict[int, Fragment] = {}  # by position


def _assemble_declaration(fragments: Mapping[int, Fragment]) -> Declaration:
    """Return AWAITED_DECLARATION if fragments are missing or invalid."""
    last = fragments[max(fragments)]
    if last.is_last and len(fragments) == last.position + 1:
        return join_fragments(fragments[key] for key in sorted(fragments)) or AWAITED_DECLARATION
    first = fragments.get(0)
    return AWAITED_DECLARATION if first is None or first.content[0] else Declaration()


def _pack_poles(poles: set[int]) -> bytes:
    steps = np.diff(np.array([0, *sorted(poles)], "<u4"))
    return zlib.compress(steps.tobytes()) if poles else b""


def _unpack_poles(content: bytes) -> set[int]:
    return set(np.frombuffer(content and zlib.decompress(content), "<u4").cumsum().tolist())


class DeclarationTable:
    """Reassembles each pole's newest declaration, which is valid for the run that sent it.

    Attributes:
        declared_poles: The packed IDs of the poles whose sensors have all declared a field. Plans
            carry them, so that their declarations are awaited after a restart of all replicas.
    """

    def __init__(self) -> None:
        self.declared_poles = b""
        self._declared_ids: set[int] = set()  # in declared_poles
        self._expiry_frames: dict[int, int] = {}  # of the wait for a pole's first transfer
        self._transfers: dict[int, Transfer] = {}  # by pole ID
        self._declarations: dict[int, Declaration] = {}  # of _transfers, once they are needed
        self._sensor_sets: dict[int, SensorSet] = {}
        self._cache_key: tuple[int, int] | None = None  # of _sensor_sets
        self._boots: list[tuple[int, int, int]] | None = None  # likewise; None during a timeout

    def add_fragment(self, boot_id: int, fragment: Fragment) -> bool:
        """Apply an authentic fragment. Return False if a newer revision has superseded it."""
        pole, run_id = fragment.pole, boot_id % RUN_ID_COUNT
        transfer, lead = self._transfers.get(pole), 1
        if transfer and transfer.run_id == run_id:
            lead = (fragment.revision - transfer.revision) % REVISION_COUNT
        if lead >= REVISION_COUNT // 2:
            return False
        if lead or transfer is None:
            transfer = self._transfers[pole] = Transfer(pole, run_id, fragment.revision)
        if fragment.position not in transfer.fragments:
            transfer.fragments[fragment.position] = fragment
            self._declarations.pop(pole, None)
            self._cache_key = None
        return True

    def expect_declarations(self, declared_poles: bytes) -> None:
        """Adopt the declared_poles of a decided plan."""
        if declared_poles != self.declared_poles:
            self.declared_poles, self._declared_ids = declared_poles, _unpack_poles(declared_poles)
            self._cache_key = None

    def list_transfers(self) -> list[Transfer]:
        """Return all that this replica has received."""
        return list(self._transfers.values())

    def merge_transfers(
        self, transfers: Iterable[Transfer], sessions: Mapping[int, PoleSession]
    ) -> list[Transfer]:
        """Add another replica's transfers of current runs. Return the current ones that differ."""

        def is_current(item: Transfer) -> bool:
            session = sessions.get(item.pole)
            return session is not None and (
                session.boot_id == NO_BOOT_ID or session.boot_id % RUN_ID_COUNT == item.run_id
            )

        others = {item.pole: item for item in transfers}
        for item in others.values():
            if item != self._transfers.get(item.pole) and is_current(item):
                for fragment in item.fragments.values():
                    self.add_fragment(item.run_id, fragment)
        own = self._transfers.values()
        return [item for item in own if item != others.get(item.pole) and is_current(item)]

    def get_sensor_sets(self, sessions: SessionTable, frame: int) -> dict[int, SensorSet]:
        """Return those of the poles with a known boot, by ID. They may be up to 1 s old."""
        cache_key = sessions.newest_boot_frame, frame // FRAMES_PER_SECOND
        if cache_key == self._cache_key:
            return self._sensor_sets
        boots = [(pole, item.boot_id, item.boot_frame) for pole, item in sessions.by_pole.items()]
        is_changed = self._cache_key is None or boots != self._boots
        self._cache_key, self._boots = cache_key, boots
        if is_changed:
            self._sensor_sets = {
                pole: self._build_sensor_set(pole, session, frame)
                for pole, session in sessions.by_pole.items()
                if session.boot_id != NO_BOOT_ID
            }
            self._update_declared_poles(sessions)
        return self._sensor_sets

    def _update_declared_poles(self, sessions: SessionTable) -> None:
        sets = self._sensor_sets
        pole_ids = {pole for pole, item in sets.items() if item.declaration.is_complete}
        pole_ids |= self._declared_ids.difference(sets) & sessions.by_pole.keys()
        if pole_ids != self._declared_ids:
            self.declared_poles, self._declared_ids = _pack_poles(pole_ids), pole_ids

    def _build_sensor_set(self, pole: int, session: PoleSession, frame: int) -> SensorSet:
        run_id, transfer = session.boot_id % RUN_ID_COUNT, self._transfers.get(pole)
        revision, declaration = FIRST_REVISION, Declaration()
        if transfer and pole not in self._declarations:
            self._declarations[pole] = _assemble_declaration(transfer.fragments)
        if transfer and transfer.run_id == run_id:
            revision, declaration = transfer.revision, self._declarations[pole]
        elif transfer and frame - session.boot_frame < _DECLARATION_TIMEOUT_FRAMES:
            declaration = Declaration((), self._declarations[pole].is_complete)
            self._boots = None
        elif transfer is None and pole in self._declared_ids:
            expiry_frame = self._expiry_frames.setdefault(pole, frame + _DECLARATION_TIMEOUT_FRAMES)
            declaration = Declaration((), is_complete=frame < expiry_frame)
            self._boots = None
        return SensorSet(run_id * REVISION_COUNT + revision, declaration)


@kernel
def _mark_inner_cells(
    corners_m: NDArray[np.complex128],
    centres_m: NDArray[np.complex128],
    is_inner: NDArray[np.bool_],
) -> None:
    """Set is_inner for the centres_m [row, column] of a grid inside a polygon (even-odd rule)."""
    is_odd = np.empty(centres_m.shape[1], np.bool_)
    for row in range(len(centres_m)):
        y_m = centres_m[row, 0].imag
        is_odd[:] = False
        for index in range(len(corners_m)):
            start_m, end_m = corners_m[index - 1], corners_m[index]
            if (start_m.imag > y_m) != (end_m.imag > y_m):
                slope = (end_m.real - start_m.real) / (end_m.imag - start_m.imag)
                x_m = start_m.real + slope * (y_m - start_m.imag)
                for column in range(len(is_odd)):
                    is_odd[column] ^= centres_m[row, column].real < x_m
        for column in range(len(is_odd)):
            is_inner[row, column] |= is_odd[column]


def _find_inner_cells(
    polygons_m: Iterable[Polygon], centres_m: NDArray[np.complex128], pose: tuple[float, ...]
) -> NDArray[np.bool_]:
    """Return which of centres_m lie in polygons_m, which are local to pose (x_m, y_m, heading)."""
    is_inner = np.zeros(centres_m.shape, np.bool_)
    origin_m, rotation = complex(*pose[:2]), cmath.rect(1, pose[2])
    for polygon_m in filter(None, polygons_m):
        corners_m = np.array([origin_m + rotation * complex(*corner) for corner in polygon_m])
        _mark_inner_cells(corners_m, centres_m, is_inner)
    return is_inner


def find_faced_cells(
    declaration: Declaration, x_m: float, y_m: float, heading_rad: float
) -> NDArray[np.bool_]:
    """Return the cells [MAP_SHAPE] whose centres a pole with this pose has declared."""
    layers = ([item[layer] for item in declaration.fields] for layer in range(MAP_SHAPE[0]))
    pose = x_m, y_m, heading_rad
    return np.array([_find_inner_cells(item, CELL_CENTRES_M, pose) for item in layers])


def find_faced_distant_cells(
    declaration: Declaration, x_m: float, y_m: float, heading_rad: float
) -> NDArray[np.bool_]:
    """Return the distant cells that a pole with this pose has declared for vehicles.

    Such a cell holds nine of the near size, whose centres must all be declared.
    """
    polygons_m = [item[VEHICLE_LAYER] for item in declaration.fields]
    is_faced = np.ones(DISTANT_CENTRES_M.shape, np.bool_)
    for east_m, north_m in itertools.product((-CELL_SIZE_M, 0, CELL_SIZE_M), repeat=2):
        pose = x_m + east_m, y_m + north_m, heading_rad
        is_faced &= _find_inner_cells(polygons_m, DISTANT_CENTRES_M, pose)
    return is_faced
