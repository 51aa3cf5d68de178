"""Gives a pole's candidates stable token indices, whatever the order of the encoder's rows.

Grants and summaries name a candidate by its index. Each index holds one track of tracks.py. The
sensors share the indices, and each has its own time.
"""

import math
from collections.abc import Mapping
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import measure_tokens
from polefuse.codec.measurements import XX, YY, Measurements
from polefuse.codec.tables import TablesReference
from polefuse.constants import CAMERA, CLASS_COUNT, RADAR, SECOND_NS, TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.planner.value import Record, Records
from polefuse.pole.encoder import MAX_SENSORS_PER_POLE, EncodedFrame
from polefuse.pole.tracks import (
    DETECTION,
    MATCH_GATE,
    MIN_VARIANCE_M2,
    NO_ROW,
    TRACK,
    TRACK_TIMEOUT_S,
    get_scatter,
    match_detections,
    measure_scatter,
    predict_axis,
    read_detection,
    start_track,
    update_track,
)

_OBJECTNESS_SMOOTHING: Final = 0.1
_SATURATION_RANGE_M: Final = 50.0
_SATURATION_CONFIDENCE: Final = 0.6
LIKELY_SALIENCE: Final = 0.5
_TOLERATED_UNREADABLE_SALIENCE: Final = 1.0  # in total, of candidates below LIKELY_SALIENCE
# One slower object may exceed that step, since some detectors hold an object once it is slow.
_FAST_SPEED_M_S: Final = 3.0
_MIN_CHANGING_VIEW_COUNT: Final = 3
_NO_IMAGE: Final = -1.0  # replaces the elapsed time of a sensor that a view lacks

# What the ranking needs to know about the token at one index.
TOKEN: Final = np.dtype(
    [
        ("source_row", "i4"),  # in the encoder's output; NO_ROW leaves the other fields at 0
        ("track_id", "i4"),  # it changes with the index's candidate
        ("salience", "f4"),
        ("confidence", "f4"),  # that the candidate is real, from its whole track
        ("view_count", "f4"),  # of its track
        ("variance_m2", "f4"),  # summed over both axes; infinite without a position
        ("scatter_m2", "f4"),  # of its sensor, summed over both axes; 0 for feature tokens
        ("range_m", "f4"),
        ("radial_speed_m_s", "f4"),
        ("surprise", "f4"),  # its squared distance from its track, in variances
        ("position_m", "c8"),  # of its track, like the next two
        ("velocity_m_s", "c8"),
        ("class_probabilities", "f4", CLASS_COUNT),
        ("has_camera", "?"),
        ("has_radar", "?"),
    ],
    align=True,
)


# The image that one index belongs to.
TOKEN_SOURCE: Final = np.dtype(
    [
        ("sensor", "u1"),
        ("is_held", "?"),  # its candidate is in its sensor's newest image, which the view lacks
        ("is_duplicate", "?"),  # it is held because another sensor has a better token
        ("lag_steps", "u1"),  # its age minus that of the view's newest image, in AGE_STEP_NS
    ]
)


class TrackedView(NamedTuple):
    """Images of some sensors, whose rows are token indices. A mask has one bit per sensor."""

    token_bits: NDArray[np.uint16]  # [TOKENS_PER_POLE, token_width]; undefined in unused rows
    tokens: Records  # [TOKENS_PER_POLE], TOKEN
    sources: Records  # [TOKENS_PER_POLE], TOKEN_SOURCE
    unreadable_mask: int = 0  # the token head cannot read the tokens with most of the salience
    truncated_mask: int = 0  # a likely object has no readable token
    changing_mask: int = 0  # the next image of a working sensor cannot be identical
    # Like tokens, but an index with is_held has the token of its sensor's newest image.
    newest_tokens: Records | None = None


@internal_kernel
def _find_free_index(tracks: Records, tokens: Records) -> int:
    """Return the index without a token that has had none for the longest time."""
    oldest, oldest_s = NO_ROW, -1.0
    for index, track in enumerate(tracks):
        if tokens[index].source_row == NO_ROW and track.unseen_s > oldest_s:
            oldest, oldest_s = index, track.unseen_s
    return oldest


@internal_kernel
def _describe_token(
    token: Record, track: Record, measurements: Measurements, row: int, object_log_odds: float
) -> None:
    track.view_count += 1
    smoothing = max(1 / track.view_count, _OBJECTNESS_SMOOTHING)
    track.objectness_log_ratio *= 1 - smoothing
    track.objectness_log_ratio += smoothing * measurements.objectness_log_ratio[row]
    token.confidence = 1 / (1 + math.exp(-object_log_odds - track.objectness_log_ratio))
    token.track_id, token.view_count = track.track_id, track.view_count
    token.position_m, token.velocity_m_s = track.position_m, track.velocity_m_s
    for index, probability in enumerate(track.class_probabilities):
        token.class_probabilities[index] = probability
    covariance = measurements.position_covariance_m2[row]
    token.variance_m2 = covariance[XX] + covariance[YY]
    token.has_camera = measurements.modalities[row, CAMERA]
    token.has_radar = measurements.modalities[row, RADAR]
    token.radial_speed_m_s = measurements.radial_speed_m_s[row] if token.has_radar else 0.0


@kernel
def _find_unreadable_sensors(
    measurements: Measurements,
    detections: Records,
    salience: NDArray[np.float32],
    rows: NDArray[np.int64],
) -> tuple[int, int]:
    """Return the masks of the sensors whose image is unreadable, and whose likely object is."""
    margins, unreadable_mask, likely_mask = np.zeros(MAX_SENSORS_PER_POLE), 0, 0
    for position, row in enumerate(rows):
        sensor, is_readable = detections[position].sensor, measurements.modalities[position].any()
        margins[sensor] += salience[row] if is_readable else -salience[row]
        if not is_readable and salience[row] >= LIKELY_SALIENCE:
            likely_mask |= 1 << sensor
    for sensor in range(MAX_SENSORS_PER_POLE):
        tolerance = 0.0 if likely_mask >> sensor & 1 else _TOLERATED_UNREADABLE_SALIENCE
        if margins[sensor] < -tolerance:
            unreadable_mask |= 1 << sensor
    return unreadable_mask, likely_mask


@internal_kernel
def _describe_sources(
    sources: Records, tracks: Records, tokens: Records, elapsed_s: NDArray[np.float64]
) -> int:
    """Fill the zeroed sources, and return TrackedView.changing_mask."""
    changing_mask = single_mask = 0
    for index, track in enumerate(tracks):
        sources[index].sensor = track.sensor
        sources[index].is_held = elapsed_s[track.sensor] == _NO_IMAGE and track.unseen_s == 0
        if track.cannot_stop and tokens[index].view_count >= _MIN_CHANGING_VIEW_COUNT:
            bit = 1 << track.sensor
            changing_mask |= bit if abs(track.velocity_m_s) > _FAST_SPEED_M_S else bit & single_mask
            single_mask |= bit
    return changing_mask


@internal_kernel
def _is_saturated(tokens: Records) -> bool:
    """Return whether likely objects nearby fill every token, so that others were left out."""
    object_count = 0.0
    for token in tokens:
        if token.source_row == NO_ROW or token.range_m > _SATURATION_RANGE_M:
            return False
        object_count += token.confidence
    return object_count > _SATURATION_CONFIDENCE * len(tokens)


@kernel
def _update_tracks(
    tracks: Records,
    scatters: NDArray[np.float64],
    detections: Records,
    rows: NDArray[np.int64],
    tokens: Records,
) -> NDArray[np.int64]:
    """Return each detection's token index, and store its entry of rows as that token's source."""
    indices = match_detections(tracks, detections)
    for position, index in enumerate(indices):
        if index != NO_ROW:
            measure_scatter(scatters, tracks[index], detections[position])
            update_track(tracks[index], detections[position])
            tokens[index].source_row = rows[position]
    for position, row in enumerate(rows):
        if indices[position] == NO_ROW:
            indices[position] = index = _find_free_index(tracks, tokens)
            start_track(tracks[index], detections[position])
            tokens[index].source_row = row
    return indices


@kernel
def _track_tokens(
    tracks: Records,
    scatters: NDArray[np.float64],
    tables: TablesReference,
    encoded: tuple[NDArray[np.uint16], NDArray[np.float32], NDArray[np.float32]],
    rows: NDArray[np.int64],
    row_sensors: NDArray[np.int64],
    elapsed_s: NDArray[np.float64],
    object_log_odds: float,
) -> tuple[NDArray[np.uint16], Records, Records, int, int, int]:
    """Update tracks with rows of a view, and return the fields of its TrackedView.

    elapsed_s [sensor] is the time between the sensor's previous image and the one in the view.
    """
    token_bits, salience, location_xy_m = encoded
    measurements = measure_tokens(tables, token_bits, rows)
    detections, tokens = np.empty(len(rows), DETECTION), np.zeros(len(tracks), TOKEN)
    for position, row in enumerate(rows):
        location_m = complex(location_xy_m[row, 0], location_xy_m[row, 1])
        floor_m2 = max(get_scatter(scatters, row_sensors[row]), MIN_VARIANCE_M2)
        read_detection(detections[position], measurements, position, location_m, floor_m2)
        detections[position].sensor = row_sensors[row]
    for index, track in enumerate(tracks):
        tokens[index].source_row, track.is_missed = NO_ROW, track.unseen_s > 0
        period_s = max(elapsed_s[track.sensor], 0.0)
        track.unseen_s += period_s
        track.position_m += period_s * track.velocity_m_s
        predict_axis(track.radial, period_s)
        predict_axis(track.tangential, period_s)
    ordered_bits = np.empty_like(token_bits)
    for position, index in enumerate(_update_tracks(tracks, scatters, detections, rows, tokens)):
        token, row = tokens[index], rows[position]
        _describe_token(token, tracks[index], measurements, position, object_log_odds)
        detection = detections[position]
        token.salience, token.range_m = salience[row], detection.range_m
        token.scatter_m2 = 2 * get_scatter(scatters, detection.sensor)
        residual_m = (detection.position_m - token.position_m) * detection.direction.conjugate()
        surprise = residual_m.real**2 / detection.radial_m2
        token.surprise = min(surprise + residual_m.imag**2 / detection.tangential_m2, MATCH_GATE)
        for column in range(token_bits.shape[1]):
            ordered_bits[index, column] = token_bits[row, column]
    sources = np.zeros(len(tracks), TOKEN_SOURCE)
    changing_mask = _describe_sources(sources, tracks, tokens, elapsed_s)
    unreadable_mask, lost_mask = _find_unreadable_sensors(measurements, detections, salience, rows)
    truncated_mask = -1 if _is_saturated(tokens) else lost_mask
    return ordered_bits, tokens, sources, unreadable_mask, truncated_mask, changing_mask


class TokenTracker:
    """The tracks of one pole."""

    def __init__(self, bundle: ModelBundle) -> None:
        self.bundle = bundle
        self._tracks = np.zeros(TOKENS_PER_POLE, TRACK)
        self._tracks["unseen_s"] = 2 * TRACK_TIMEOUT_S
        self._scatters = np.zeros((MAX_SENSORS_PER_POLE * bool(bundle.sensor_parameters), 2))
        self._newest_tokens = np.zeros(TOKENS_PER_POLE, TOKEN)
        self._capture_times_ns = [0] * MAX_SENSORS_PER_POLE

    def track_view(
        self,
        capture_times_ns: Mapping[int, int],
        encoded: EncodedFrame,
        rows: NDArray[np.int64],
        row_sensors: NDArray[np.int64],
    ) -> TrackedView:
        """Return the used rows of encoded under their indices.

        capture_times_ns has the time of each sensor in the view, and row_sensors each row's sensor.
        """
        elapsed_s, bundle = np.full(MAX_SENSORS_PER_POLE, _NO_IMAGE), self.bundle
        for sensor, capture_ns in capture_times_ns.items():
            elapsed_ns = abs(capture_ns - self._capture_times_ns[sensor])
            elapsed_s[sensor] = min(elapsed_ns / SECOND_NS, 2 * TRACK_TIMEOUT_S)
            self._capture_times_ns[sensor] = capture_ns
        arrays = bundle.get_token_bits(encoded.tokens), encoded.salience, encoded.location_xy_m
        inputs = arrays, rows, row_sensors, elapsed_s, bundle.object_log_odds
        view = TrackedView(*_track_tokens(self._tracks, self._scatters, bundle.reference, *inputs))
        tokens, is_held = view.tokens, view.sources["is_held"]
        if is_held.any():
            tokens = tokens.copy()
            tokens[is_held] = self._newest_tokens[is_held]
        self._newest_tokens = tokens
        return view._replace(newest_tokens=tokens)
