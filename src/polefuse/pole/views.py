"""Classifies each sensor's output as a new image, a repeat, or a failure to see."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.constants import MILLISECOND_NS
from polefuse.jit import internal_kernel, kernel
from polefuse.pole.encoder import (
    DEFAULT_SENSOR,
    MAX_SENSORS_PER_POLE,
    EncodedFrame,
    EncoderOutput,
    NoView,
    SensorOutput,
)
from polefuse.pole.images import Image, PoleView, combine_images
from polefuse.pole.sensor_clock import SensorClock
from polefuse.pole.tracker import TokenTracker, TrackedView
from polefuse.pole.tracks import is_finite
from polefuse.wire.field_of_view import FieldOfView
from polefuse.wire.view_code import MAX_VIEW_AGE_NS, ViewState

_FLOAT16_EXPONENT_MASK: Final = 0x7C00  # all set in infinity and NaN
_HASH_MULTIPLIER: Final = 0x2C1B3C6D
_NOT_FINITE: Final = -1
_UNNAMED: Final = "\0"  # stands for the pole while it has no sensor
_LIMIT_MS: Final = MAX_VIEW_AGE_NS // MILLISECOND_NS
_FAULT_CAUSES: Final = {
    ViewState.FROZEN: f"the encoder has had no new image for more than {_LIMIT_MS} ms",
    ViewState.OUTDATED: f"no view is newer than {_LIMIT_MS} ms: encode_frame is too slow, "
    "or its capture_ns is too old",
    ViewState.BLIND: "it has no valid image yet, or reports that it is blind (NoView.BLIND)",
    ViewState.MEANINGLESS: "the bundle cannot read the tokens; was it fitted to them?",
}


class EncoderFailure(NamedTuple):
    """Replaces the output of an encoder that raised an exception or returned an invalid value."""

    cause: str


@dataclass(slots=True)
class _Sensor:
    source: Image | ViewState = ViewState.OUTDATED  # its newest image, or why it has none
    image: Image | None = None  # outlives a failure, after which it may be repeated
    has_reported: bool = False  # any token
    field_of_view_m: FieldOfView | None = None  # of its newest view
    failure_cause: str = ""  # of ViewState.ENCODER_ERROR
    clock: SensorClock = field(default_factory=SensorClock)

    def record_failure(self, cause: str) -> None:
        self.source, self.failure_cause = ViewState.ENCODER_ERROR, cause


@internal_kernel
def _hash_token(bits: NDArray[np.uint16]) -> tuple[int, bool]:
    """Return a hash of the float16 values in bits, and whether all of them are finite."""
    total, exponents = 0, 0
    for column in range(len(bits)):
        value = int(np.int64(bits[column]))
        mixed = (value + (column << 16)) * _HASH_MULTIPLIER & 0xFFFFFFFF
        total += (mixed ^ mixed >> 15) * _HASH_MULTIPLIER & 0xFFFFFFFF
        exponents = max(exponents, value & _FLOAT16_EXPONENT_MASK)
    return total, exponents != _FLOAT16_EXPONENT_MASK


@kernel
def _list_used_rows(
    token_bits: NDArray[np.uint16],
    salience: NDArray[np.float32],
    location_xy_m: NDArray[np.float32],
) -> tuple[NDArray[np.int64], int]:
    """Return the used rows and their checksum, which is _NOT_FINITE for an invalid view.

    The rows are sorted by a hash of their content, so that nothing depends on the encoder's order.
    Unused tokens may hold anything, unless no token is finite: a threshold on NaN scores yields
    zero salience, which would look like an empty road.
    """
    keys, used_count, finite_count, checksum = np.empty(len(token_bits), np.int64), 0, 0, 0
    for row in range(len(token_bits)):
        if not is_finite(salience[row]):
            return keys[:0], _NOT_FINITE
        if salience[row] <= 0 and finite_count:
            continue
        token_hash, is_valid = _hash_token(token_bits[row])
        is_valid &= is_finite(location_xy_m[row, 0] + location_xy_m[row, 1])
        finite_count += is_valid
        if salience[row] > 0:
            if not is_valid:
                return keys[:0], _NOT_FINITE
            keys[used_count] = token_hash * len(token_bits) + row
            used_count, checksum = used_count + 1, checksum + 1 + token_hash
    return np.sort(keys[:used_count]) % len(token_bits), checksum if finite_count else _NOT_FINITE


class ViewMonitor:
    """Follows the outputs of one encoder. Times are on the group clock.

    Attributes:
        newest: Each sensor's newest image, or the reason why it has none.
        removal_count: Of the sensors that had reported a token, and were then taken out of service.
    """

    def __init__(self, bundle: ModelBundle) -> None:
        self.newest = PoleView((ViewState.OUTDATED,), None)
        self.tracker = TokenTracker(bundle)
        self.removal_count = 0
        self._sensors = {_UNNAMED: _Sensor()}

    def add_output(
        self,
        output: EncoderOutput | EncoderFailure,
        frame_ns: int,
        wall_error_ns: int | None = 0,
        time_ns: int = 0,
    ) -> None:
        """Apply the output for the frame captured at frame_ns, which was ready at time_ns.

        wall_error_ns is the pole's wall time minus the group's time, or None while it is unknown.
        """
        previous_sensors, view = self._sensors, self.newest.view
        outputs = self._split_output(output)
        has_changed = self._sensors is not previous_sensors
        for name, sensor in self._sensors.items():
            if isinstance(item := outputs.get(name, NoView.NO_NEW_IMAGE), EncodedFrame):
                arrival_ns, sensor.field_of_view_m = max(frame_ns, time_ns), item.field_of_view_m
                has_changed |= self._add_view(sensor, item, frame_ns, wall_error_ns, arrival_ns)
            elif isinstance(item, EncoderFailure):
                sensor.record_failure(item.cause)
            elif item is not NoView.NO_NEW_IMAGE:
                sensor.source = ViewState.BLIND
            elif isinstance(sensor.source, Image):
                sensor.source.is_repeated = True
        if has_changed:
            view = self._track_unsent_images(frame_ns)
        self.newest = PoleView(tuple([sensor.source for sensor in self._sensors.values()]), view)

    def discard_image(self) -> None:
        """Forget the newest images, whose ages are unknown after a step of the clock."""
        self._sensors = {
            name: _Sensor(has_reported=item.has_reported, field_of_view_m=item.field_of_view_m)
            for name, item in self._sensors.items()
        }
        self.newest = PoleView((ViewState.OUTDATED,) * len(self._sensors), None)

    def list_fields_of_view(self) -> list[FieldOfView | None]:
        """Return what each sensor has declared."""
        return [sensor.field_of_view_m for sensor in self._sensors.values()]

    def describe_fault(self, time_ns: int) -> str | None:
        """Return why sensors cannot see at time_ns, or None if all can."""
        states, causes = self.newest.list_states(time_ns), []
        for (name, sensor), state in zip(self._sensors.items(), states, strict=True):
            if state > ViewState.NO_NEW_IMAGE:
                cause = _FAULT_CAUSES.get(state, sensor.failure_cause)
                causes.append(f"sensor {name!r}: {cause}" if len(states) > 1 else cause)
        return "; ".join(causes) or None

    def _split_output(
        self, output: EncoderOutput | EncoderFailure
    ) -> Mapping[str, SensorOutput | EncoderFailure]:
        """Return output by sensor. Replace _sensors if output adds or removes one."""
        if isinstance(output, NoView | EncoderFailure):
            return dict.fromkeys(self._sensors, output)
        outputs = {DEFAULT_SENSOR: output} if isinstance(output, EncodedFrame) else output
        names = [
            name
            for name in {**self._sensors, **outputs}
            if name != _UNNAMED and outputs.get(name) is not NoView.UNUSED
        ]
        if len(names) > MAX_SENSORS_PER_POLE:
            cause = f"the encoder has named more than {MAX_SENSORS_PER_POLE} sensors"
            return self._split_output(EncoderFailure(cause))
        if names != list(self._sensors):
            removed = (item for name, item in self._sensors.items() if name not in names)
            self.removal_count += sum(item.has_reported for item in removed)
            self._sensors = {name: self._sensors.get(name, _Sensor()) for name in names}
            self._sensors = self._sensors or {_UNNAMED: _Sensor(ViewState.BLIND)}
        return outputs

    def _add_view(
        self,
        sensor: _Sensor,
        encoded: EncodedFrame,
        frame_ns: int,
        wall_error_ns: int | None,
        arrival_ns: int,
    ) -> bool:
        """Return whether encoded is a new image."""
        token_bits = self.tracker.bundle.get_token_bits(encoded.tokens)
        rows, checksum = _list_used_rows(token_bits, encoded.salience, encoded.location_xy_m)
        capture_ns = frame_ns
        if (reported_ns := encoded.capture_ns) is not None:
            error_ns = wall_error_ns
            if encoded.is_clock_unknown and wall_error_ns is not None:
                error_ns = sensor.clock.estimate_error_ns(frame_ns - reported_ns, wall_error_ns)
                if error_ns is None:  # its moving objects may be far from their true positions
                    error_ns, encoded = wall_error_ns, encoded._replace(is_truncated=True)
            capture_ns = reported_ns - (error_ns or 0)
        if checksum == _NOT_FINITE:
            sensor.record_failure("encode_frame returns NaN, infinity or a value beyond float16")
        elif capture_ns > frame_ns + MAX_VIEW_AGE_NS:
            sensor.record_failure("encode_frame returns a capture_ns in the future")
        elif sensor.image and self._is_repeat(sensor.image, reported_ns, checksum):
            sensor.image.is_repeated, sensor.source = True, sensor.image
        else:
            sensor.source = sensor.image = Image(encoded, rows, checksum, capture_ns, arrival_ns)
            sensor.has_reported |= len(rows) > 0
            return True
        return False

    def _is_repeat(self, image: Image, reported_ns: int | None, checksum: int) -> bool:
        """Return whether a view with the capture_ns reported_ns and with checksum is image."""
        if reported_ns is not None and reported_ns == image.encoded.capture_ns:
            return True
        # Every view of an empty road is the same, so only its time can show a repeat.
        if not 0 < checksum == image.checksum:
            return False
        # Feature tokens hold sensor noise. A list of detections may not change while traffic waits.
        is_list = reported_ns is not None and bool(self.tracker.bundle.sensor_parameters)
        return image.must_change or not is_list

    def _track_unsent_images(self, frame_ns: int) -> TrackedView | None:
        """Return one view, so that no sensor's new image displaces another's unsent one."""
        images = {
            index: image
            for index, sensor in enumerate(self._sensors.values())
            if (image := sensor.image)
            and not image.is_sent
            and frame_ns - image.capture_ns <= MAX_VIEW_AGE_NS
        }
        if not images:
            return None
        encoded, rows, row_sensors, dropped_mask = combine_images(images)
        capture_times_ns = {index: image.capture_ns for index, image in images.items()}
        view = self.tracker.track_view(capture_times_ns, encoded, rows, row_sensors)
        for index, image in images.items():
            image.is_readable = not view.unreadable_mask >> index & 1
            image.must_change |= bool(view.changing_mask >> index & 1)
            image.lacks_objects = bool((view.truncated_mask | dropped_mask) >> index & 1)
        return view
