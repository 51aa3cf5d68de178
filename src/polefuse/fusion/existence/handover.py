"""What the model has learned, as bytes for a new owner or a changed layout.

A result holds only each object's score. Without these records, a new owner would take a known
false source for a road user, and a rarely detected road user for one that has left.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import FRAME_PERIOD_S
from polefuse.fusion.calibration.snapshot import match_records
from polefuse.fusion.existence.state import (
    BELIEF_HISTORY_FIELDS,
    HISTORY_DTYPE,
    SENSOR_DTYPE,
    VIEW_HISTORY_FIELDS,
    ModelState,
)
from polefuse.fusion.slots import SENSORS_PER_POLE, RecordArray

_STATISTIC_FIELDS: Final = (
    *("period_s", "period_count", "running_s", "observed_s", "image_count"),
    *("clutter_count", "transient_count", "real_moments", "false_moments", "bias_moments"),
    *("repeat_counts", "second_box_counts", "total_counts"),
)
# These counts are at most 30, and are stored in one byte each.
_MAP_FIELDS: Final = ("bearing_counts", "cell_counts")
_MAP_STEPS_PER_COUNT: Final = 8
_SENSOR_RECORD: Final = np.dtype(
    [
        *((name, "u8") for name in ("key", "survey_key")),
        *((name, SENSOR_DTYPE[name]) for name in _STATISTIC_FIELDS),
        *((name, "u1", SENSOR_DTYPE[name].shape) for name in _MAP_FIELDS),
    ]
).newbyteorder("<")
# Its sensor_row is an index into the sensor records.
_HISTORY_RECORD: Final = HISTORY_DTYPE.newbyteorder("<")
# A snapshot is seconds old when it is used, so it describes only slots that are slow and settled.
_MAX_HISTORY_SPEED_M_S: Final = 2.0
_MIN_HISTORY_AGE_S: Final = 2.0


class ModelHandover:
    """Packs and restores the sensors' statistics, and the histories of slow slots.

    A sensor's record applies to the same entry of pole_keys, and its map of visibility only with
    the same entry of survey_keys too. Malformed content changes nothing.
    """

    def __init__(
        self, state: ModelState, pole_keys: NDArray[np.uint64], survey_keys: NDArray[np.uint64]
    ) -> None:
        self._state, self._survey_keys = state, survey_keys.repeat(SENSORS_PER_POLE)
        sensor_keys = np.arange(SENSORS_PER_POLE, dtype=np.uint64) << np.uint64(56)
        self._keys = (pole_keys[:, None] ^ sensor_keys).ravel()

    def pack_state(self, slots: RecordArray) -> tuple[bytes, bytes]:
        """Return the records of the sensors that have sent a token, and the histories of slots."""
        sensors = self._state.sensors
        rows = np.flatnonzero(sensors["has_tokens"])
        records = np.zeros(len(rows), _SENSOR_RECORD)
        records["key"], records["survey_key"] = self._keys[rows], self._survey_keys[rows]
        for name in _STATISTIC_FIELDS:
            records[name] = sensors[name][rows]
        for name in _MAP_FIELDS:
            records[name] = _MAP_STEPS_PER_COUNT * sensors[name][rows] + np.float32(0.5)
        histories = self._list_histories(slots)
        histories["sensor_row"] = rows.searchsorted(histories["sensor_row"])
        return records.tobytes(), histories.tobytes()

    def restore_state(self, sensor_content: bytes, history_content: bytes) -> None:
        """Adopt the records of pack_state that apply."""
        match = match_records(sensor_content, _SENSOR_RECORD, self._keys)
        if not match or (match[1]["period_s"] <= 0).any():
            return
        (rows, records), sensors = match, self._state.sensors
        sensors["has_tokens"][rows] = True
        for name in _STATISTIC_FIELDS:
            sensors[name][rows] = records[name]
        has_map = records["survey_key"] == self._survey_keys[rows]
        for name in _MAP_FIELDS:
            sensors[name][rows[has_map]] = records[name][has_map] / np.float32(_MAP_STEPS_PER_COUNT)
        if len(history_content) % _HISTORY_RECORD.itemsize == 0:
            histories = np.frombuffer(history_content, _HISTORY_RECORD)
            self._restore_histories(histories, np.frombuffer(sensor_content, _SENSOR_RECORD)["key"])

    def record_takeover(self, frame: int) -> None:
        """Record that the previous owner has had the sensors' images up to frame."""
        self._state.sensors["image_frame"] = np.int64(frame).astype(np.int32)

    def _list_histories(self, slots: RecordArray) -> RecordArray:
        beliefs = self._state.beliefs[: len(slots)]
        frame_counts = beliefs["hit_frame"] - beliefs["birth_frame"]
        ages_s = beliefs["inherited_age_s"] + FRAME_PERIOD_S * frame_counts
        speeds_m_s = np.hypot(slots["estimate"]["vx_m_s"], slots["estimate"]["vy_m_s"])
        owners = self._state.views[np.arange(len(slots)), beliefs["owner_index"]]
        is_listed = slots["is_active"] & (slots["has_belief"] > 0) & (owners["score_weight"] > 0)
        is_listed &= (ages_s >= _MIN_HISTORY_AGE_S) & (speeds_m_s < _MAX_HISTORY_SPEED_M_S)
        histories: RecordArray = np.zeros(len(slots), _HISTORY_RECORD)
        histories["object_id"], histories["age_s"] = slots["object_id"], ages_s
        for name in BELIEF_HISTORY_FIELDS:
            histories[name] = beliefs[name]
        for name in ("sensor_row", *VIEW_HISTORY_FIELDS):
            histories[name] = owners[name]
        return histories.compress(is_listed)

    def _restore_histories(self, histories: RecordArray, record_keys: NDArray[np.uint64]) -> None:
        if not all(np.isfinite(histories[name]).all() for name in _HISTORY_RECORD.names or ()):
            return
        _, rows, indices = np.intersect1d(self._keys, record_keys, return_indices=True)
        is_known = np.isin(histories["sensor_row"], indices) & (histories["age_s"] > 0)
        histories, target = histories[is_known][: len(self._state.histories)], self._state.histories
        rows_by_index = np.zeros(len(record_keys), np.int32)
        rows_by_index[indices] = rows
        histories["sensor_row"] = rows_by_index[histories["sensor_row"]]
        target[: len(histories)], target["age_s"][len(histories) :] = histories, 0
