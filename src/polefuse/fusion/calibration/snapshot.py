"""The parts of calibration that outlive a change of owner or of layout, as bytes.

The fault records of the faulty poles are small, and every decided plan carries them, with the
review of each knock that no partner can check. A snapshot adds the fine estimates of all poles,
which a new owner can also learn again.
"""

import hashlib
import operator
from collections.abc import Iterable
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.fusion.calibration.agreement import PROBABLE_AGREEMENT
from polefuse.fusion.calibration.comparison import CONVERGED_UPDATE_COUNT
from polefuse.fusion.calibration.knock_review import PARTNER_TIMEOUT_FRAMES
from polefuse.fusion.calibration.priors import USUAL_SIGMAS
from polefuse.fusion.calibration.proposals.views import restart_refinement
from polefuse.fusion.calibration.state import (
    ALTERNATIVE_FIELDS,
    CATEGORY_COUNT,
    COMMON,
    ERROR_COUNT,
    FAULT_FLAGS,
    MAX_MEMBERS,
    POSE_COUNT,
    REVIEW_DTYPE,
    SENSOR_BIN_COUNT,
    WEDGE_COUNT,
    CalibrationState,
)
from polefuse.fusion.poles import BEARING_BIN_COUNT, OFFSET_FIELDS, OFFSET_VOTER_COUNT, POLE_DTYPE
from polefuse.fusion.slots import RecordArray

_FULL_EVIDENCE: Final = 10.0  # the next comparison lowers it to the maximum of each test
_RESTORED_INFORMATION: Final = 10 / USUAL_SIGMAS**2  # of an estimate of verified poles
_FAULT_FIELDS: Final = [
    ("knock", "<f4", POSE_COUNT),
    ("road_user_count", "<u2", ()),
    *((name, "?", ()) for name in FAULT_FLAGS),
]
_FINE_FIELDS: Final = [
    *((name, "<f2", BEARING_BIN_COUNT) for name in ("seen_counts", "missed_counts")),
    ("miss_evidence", "<f2", BEARING_BIN_COUNT),
    ("seen_ranges_m", "<f2", (CATEGORY_COUNT, BEARING_BIN_COUNT)),
    *((name, "<f2", ()) for name in ("log_variance", "variance_information")),
    ("standstill_evidence", "<f2", ()),
]
_FAULT_DTYPE: Final = np.dtype(
    [
        ("key", "<u8"),  # of the pole's ID, survey and prior
        ("group_key", "<u4"),  # of the keys of its intersection's poles
        ("errors", "<f4", ERROR_COUNT),
        ("movement_log_odds", "<f2"),
        ("verified_mask", "u1"),  # by member
        *_FAULT_FIELDS,
    ]
)
_SNAPSHOT_DTYPE: Final = np.dtype(
    [
        *_FAULT_DTYPE.descr,
        ("common_errors", "<f4", ERROR_COUNT),
        ("sector_log_variance", "<f4"),
        *_FINE_FIELDS,
    ]
)
# The two parts of a review. Plans before format 7 have only the first.
_ALTERNATIVE_DTYPE: Final = np.dtype([("key", "<u8"), *ALTERNATIVE_FIELDS])
_REVIEW_DTYPE: Final = np.dtype(
    [
        ("key", "<u8"),
        *(
            (name, REVIEW_DTYPE[name])
            for name in REVIEW_DTYPE.names or ()
            if name not in (_ALTERNATIVE_DTYPE.names or ())
        ),
    ]
)
_REVIEW_DTYPES: Final = _REVIEW_DTYPE, _ALTERNATIVE_DTYPE
# Only for the poles that have a turned sensor.
_TURN_DTYPE: Final = np.dtype(
    [("key", "<u8"), ("turn_sums", "<f2", (WEDGE_COUNT, SENSOR_BIN_COUNT))]
)
# Only for the disputed poles. The key covers all surveys within _NEIGHBOUR_RADIUS_M.
_OFFSET_DTYPE: Final = np.dtype(
    [("key", "<u8"), *((name, POLE_DTYPE[name]) for name in OFFSET_FIELDS)]
).newbyteorder("<")
_NEIGHBOUR_RADIUS_M: Final = 350.0


class _Faults(msgspec.Struct, frozen=True, array_like=True):
    records: bytes = b""
    reviews: bytes = b""
    alternatives: bytes = b""


_FAULT_DECODER: Final = msgspec.msgpack.Decoder(_Faults)
_SNAPSHOT_DECODER: Final = msgspec.msgpack.Decoder(tuple[bytes, bytes, bytes, bytes, bytes])


def join_faults(records: bytes, *reviews: bytes) -> bytes:
    """Return the content of pack_faults. Plans before format 6 held only its records."""
    return records and msgspec.msgpack.encode(_Faults(records, *reviews))


def hash_rows(rows: Iterable[NDArray[np.generic]], dtype: str) -> NDArray[np.unsignedinteger]:
    """Return a digest of each row, as an integer of dtype."""
    size = np.dtype(dtype).itemsize
    digests = (hashlib.blake2b(row.tobytes(), digest_size=size).digest() for row in rows)
    return np.frombuffer(b"".join(digests), dtype)


def match_records(
    content: bytes, dtype: np.dtype[np.void], keys: NDArray[np.unsignedinteger]
) -> tuple[NDArray[np.int64], RecordArray] | None:
    """Return the rows of keys that content has records for, and those; None if it is malformed."""
    if len(content) % dtype.itemsize:
        return None
    records: RecordArray = np.frombuffer(content, dtype)
    _, rows, source_rows = np.intersect1d(keys, records["key"], return_indices=True)
    records = records[source_rows]
    is_finite = all(np.isfinite(records[name]).all() for name in dtype.names or ())
    return (rows, records) if is_finite else None


def _hash_neighbourhoods(layout: SectorLayout) -> NDArray[np.unsignedinteger]:
    """Return by intersection a digest of the poses of all poles near it."""
    offsets_m = layout.pole_xy_m - layout.intersection_xy_m[:, None]
    is_near = np.linalg.norm(offsets_m, axis=2) < _NEIGHBOUR_RADIUS_M
    headings_rad = np.broadcast_to(layout.pole_heading_rad[:, None], (*is_near.shape, 1))
    poses = np.rint(np.dstack([10 * offsets_m, 1000 * headings_rad])).astype(np.int64)
    return hash_rows(map(operator.getitem, poses, is_near), "<u8")


def _settle_groups(groups: RecordArray, rows: NDArray[np.int64]) -> None:
    """Continue restored estimates, whose initial updates would be costly and less precise."""
    estimates, member_counts = groups["estimate"], groups["member_count"][rows]
    estimates["update_count"][rows] = CONVERGED_UPDATE_COUNT
    indices, pair_indices = groups["pairs"]["is_verified"][rows].nonzero()
    groups["pairs"]["agreement"][rows[indices], pair_indices] = PROBABLE_AGREEMENT
    for count in set(member_counts.tolist()):
        size, information = count * ERROR_COUNT, np.tile(_RESTORED_INFORMATION, count)
        estimates["information"][rows[member_counts == count], : size * size : size + 1] = (
            information
        )


class SnapshotCodec:
    """Packs and restores state. A record applies only to a pole with the same survey and prior.

    Malformed content changes nothing.
    """

    def __init__(
        self,
        state: CalibrationState,
        layout: SectorLayout,
        members: NDArray[np.int64],
        poles: RecordArray,
    ) -> None:
        self._state, self._group_rows, self._members = state, layout.pole_intersection_rows, members
        offsets_m = layout.pole_xy_m - layout.intersection_xy_m[self._group_rows]
        priors = state.groups["priors"][self._group_rows, members]
        values = np.column_stack(
            [offsets_m, layout.pole_heading_rad, priors, state.variance_priors]
        )
        rows = np.column_stack([layout.pole_ids, np.rint(1000 * values).astype(np.int64)])
        self._keys = hash_rows(rows, "<u8")
        member_keys = np.zeros((layout.intersection_count, MAX_MEMBERS), "<u8")
        member_keys[self._group_rows, members] = self._keys
        self._group_keys = hash_rows(member_keys, "<u4")[self._group_rows]
        self._poles = poles
        self._offset_keys = self._keys ^ _hash_neighbourhoods(layout)[self._group_rows]
        self._pairs = state.groups["pairs"].reshape(-1, MAX_MEMBERS, MAX_MEMBERS)

    def pack_faults(self) -> bytes:
        """Return a record for each pole that is excluded, doubtful, knocked or has a proposal."""
        rows = np.flatnonzero(self._state.monitors["is_faulty"])
        records = self._build_records(rows, _FAULT_DTYPE)
        records["is_doubtful"] |= self._state.reviews["is_doubtful"][rows]
        is_reviewed = records["knock"].any(axis=1) & self._find_lone_poles(rows)
        rows = rows[is_reviewed | self._state.reviews["has_turned_paths"][rows]]
        return join_faults(records.tobytes(), *self._pack_reviews(rows))

    def pack_state(self) -> bytes:
        """Return the estimates and faults of all poles."""
        state = self._state
        records = self._build_records(np.arange(len(self._keys)), _SNAPSHOT_DTYPE)
        records["common_errors"] = state.groups["estimate"]["errors"][self._group_rows, COMMON]
        records["sector_log_variance"] = state.sector["log_variance"]
        for name, *_ in _FINE_FIELDS:
            records[name] = state.monitors[name]
        has_paths = self._find_lone_poles(slice(None)) & (state.reviews["point_count"] > 0)
        reviews = self._pack_reviews(np.flatnonzero(has_paths | records["knock"].any(axis=1)))
        parts = records.tobytes(), self._pack_turns(), self._pack_offsets(), *reviews
        return msgspec.msgpack.encode(parts)

    def restore_faults(self, content: bytes) -> list[int]:
        """Replace all faults by those of pack_faults. Return the rows of the changed groups."""
        try:
            faults = _FAULT_DECODER.decode(content) if content else _Faults()
        except msgspec.DecodeError:
            return []
        if (decoded := match_records(faults.records, _FAULT_DTYPE, self._keys)) is None:
            return []
        (rows, records), monitors = decoded, self._state.monitors
        cleared_rows = np.setdiff1d(np.flatnonzero(monitors["is_faulty"]), rows)
        self._clear_faults(cleared_rows)
        self._restore_records(rows, records)
        self._state.reviews["has_turned_paths"][rows] = False
        self._restore_reviews(faults.reviews, faults.alternatives)
        # A doubt about a pole without partners concerns its knock, as does one that a snapshot had.
        is_reviewed = (records["verified_mask"] == 0) | self._state.reviews["is_doubtful"][rows]
        is_reviewed &= ~records["has_proposal"]
        self._state.reviews["is_doubtful"][rows] = is_reviewed & records["is_doubtful"]
        monitors["is_doubtful"][rows[is_reviewed & records["knock"].any(axis=1)]] = False
        # A snapshot may be older than the fault, whose flag would end without its evidence.
        for name, evidence in (
            ("is_inconsistent", "miss_evidence"),
            ("is_frozen", "standstill_evidence"),
        ):
            monitors[evidence][rows[monitors[name][rows]]] = _FULL_EVIDENCE
        return self._restart_groups(np.append(rows, cleared_rows))

    def restore_state(self, snapshot: bytes) -> list[int]:
        """Adopt the records of pack_state that apply. Return the rows of the changed groups."""
        try:
            content, turns, offsets, *reviews = _SNAPSHOT_DECODER.decode(snapshot)
        except msgspec.DecodeError:
            return []
        decoded = match_records(content, _SNAPSHOT_DTYPE, self._keys)
        if decoded is None or not len(decoded[0]):
            return []
        (rows, records), state = decoded, self._state
        state.groups["estimate"]["errors"][self._group_rows[rows], COMMON] = records[
            "common_errors"
        ]
        state.sector["log_variance"] = records["sector_log_variance"][0]
        for name, *_ in _FINE_FIELDS:
            state.monitors[name][rows] = records[name]
        self._restore_records(rows, records)
        self._restore_turns(rows, turns)
        self._restore_offsets(offsets)
        self._restore_reviews(*reviews)
        group_rows = self._restart_groups(rows)
        is_sound = np.zeros(len(self._keys), np.bool_)
        is_sound[rows] = (records["group_key"] == self._group_keys[rows]) & (
            records["verified_mask"] > 0
        )
        for name in (*FAULT_FLAGS, "knock"):
            is_sound &= ~state.monitors[name].reshape(len(is_sound), -1).any(axis=1)
        is_settled = np.ones(len(state.groups), np.bool_)
        is_settled[self._group_rows[~is_sound]] = False
        _settle_groups(state.groups, np.flatnonzero(is_settled))
        return group_rows

    def _find_lone_poles(self, rows: NDArray[np.int64] | slice) -> NDArray[np.bool_]:
        reviews = self._state.reviews
        # A new owner has no scene until it has fused a frame.
        frames = np.maximum(self._state.scene["frame"], reviews["heard_frame"][rows])
        return np.asarray(frames - reviews["partner_frame"][rows] > PARTNER_TIMEOUT_FRAMES)

    def _pack_reviews(self, rows: NDArray[np.int64]) -> list[bytes]:
        parts, reviews = [], self._state.reviews[rows]
        for dtype in _REVIEW_DTYPES:
            records = np.zeros(len(rows), dtype)
            records["key"] = self._keys[rows]
            for name in (dtype.names or ())[1:] if len(rows) else ():
                records[name] = reviews[name]
            parts.append(records.tobytes())
        return parts

    def _restore_reviews(self, *parts: bytes) -> None:
        for content, dtype in zip(parts, _REVIEW_DTYPES, strict=True):
            if content and (decoded := match_records(content, dtype, self._keys)):
                rows, records = decoded
                for name in (dtype.names or ())[1:]:
                    self._state.reviews[name][rows] = records[name]

    def _pack_offsets(self) -> bytes:
        rows = np.flatnonzero(self._poles["is_disputed"])
        records = np.zeros(len(rows), _OFFSET_DTYPE)
        records["key"] = self._offset_keys[rows]
        for name in OFFSET_FIELDS if len(rows) else ():
            records[name] = self._poles[name][rows]
        return records.tobytes()

    def _restore_offsets(self, content: bytes) -> None:
        if (decoded := match_records(content, _OFFSET_DTYPE, self._offset_keys)) is None:
            return
        (rows, records), old_rows = decoded, np.flatnonzero(self._poles["is_disputed"])
        counts = records["offset_voter_counts"]  # Kernels use them as unchecked indices.
        records["offset_voter_counts"] = counts.clip(0, OFFSET_VOTER_COUNT)
        for name in OFFSET_FIELDS if len(rows) + len(old_rows) else ():
            self._poles[name][old_rows] = 0
            self._poles[name][rows] = records[name]

    def _pack_turns(self) -> bytes:
        rows = np.flatnonzero(self._state.monitors["has_turned_sensor"])
        records = np.zeros(len(rows), _TURN_DTYPE)
        records["key"], records["turn_sums"] = self._keys[rows], self._state.turn_sums[rows]
        return records.tobytes()

    def _restore_turns(self, restored_rows: NDArray[np.int64], content: bytes) -> None:
        self._clear_turns(restored_rows)
        if (decoded := match_records(content, _TURN_DTYPE, self._keys)) is None:
            return
        (rows, records), state = decoded, self._state
        state.turn_sums[rows] = records["turn_sums"]
        state.monitors["turn_peaks"][rows] = records["turn_sums"].max(axis=2)
        state.monitors["has_turned_sensor"][rows] = True

    def _clear_turns(self, rows: NDArray[np.int64]) -> None:
        monitors = self._state.monitors
        rows = rows[monitors["turn_peaks"][rows].any(axis=1)]
        self._state.turn_sums[rows] = monitors["turn_peaks"][rows] = 0
        monitors["has_turned_sensor"][rows] = False
        monitors["voter_evidence"][rows] = monitors["voter_count"][rows] = 0

    def _build_records(self, rows: NDArray[np.int64], dtype: np.dtype[np.void]) -> RecordArray:
        groups, index = self._state.groups, (self._group_rows[rows], self._members[rows])
        records: RecordArray = np.zeros(len(rows), dtype)
        records["key"], records["group_key"] = self._keys[rows], self._group_keys[rows]
        records["errors"] = groups["estimate"]["errors"][index]
        records["movement_log_odds"] = groups["movement_log_odds"][index]
        records["verified_mask"] = np.packbits(self._pairs["is_verified"][index], axis=1)[:, 0]
        for name, *_ in _FAULT_FIELDS:
            records[name] = self._state.monitors[name][rows]
        return records

    def _restore_records(self, rows: NDArray[np.int64], records: RecordArray) -> None:
        groups, index = self._state.groups, (self._group_rows[rows], self._members[rows])
        groups["estimate"]["errors"][index] = records["errors"]
        groups["movement_log_odds"][index] = records["movement_log_odds"]
        for name, *_ in _FAULT_FIELDS:
            self._state.monitors[name][rows] = records[name]
        is_unchanged = records["group_key"] == self._group_keys[rows]
        is_verified = np.unpackbits((records["verified_mask"] * is_unchanged)[:, None], axis=1)
        self._pairs["is_verified"][index] = is_verified
        self._pairs["is_verified"].transpose(0, 2, 1)[index] = is_verified
        # The new survey of another pole has probably settled a doubt.
        self._clear_faults(rows[records["is_doubtful"] & ~is_unchanged], keeps_knock=True)

    def _clear_faults(self, rows: NDArray[np.int64], keeps_knock: bool = False) -> None:
        groups, monitors = self._state.groups, self._state.monitors
        for name in (*FAULT_FLAGS, "miss_evidence", "standstill_evidence"):
            monitors[name][rows] = 0
        monitors["knock"][rows] *= keeps_knock
        self._clear_turns(rows)
        for name in ("has_turned_paths", "wedge_evidence"):
            self._state.reviews[name][rows] = 0
        errors = groups["priors"][self._group_rows[rows], self._members[rows]]
        errors[:, :POSE_COUNT] += monitors["knock"][rows]
        groups["estimate"]["errors"][self._group_rows[rows], self._members[rows]] = errors

    def _restart_groups(self, rows: NDArray[np.int64]) -> list[int]:
        group_rows: list[int] = np.unique(self._group_rows[rows]).tolist()
        self._state.monitors["knock_frame"][rows] = 0
        restart_refinement(self._state.groups, group_rows)
        return group_rows
