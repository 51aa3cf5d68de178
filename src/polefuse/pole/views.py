"""Classifies an encoder's output as a new image, a repeat, or a failure to see."""

from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.constants import MILLISECOND_NS
from polefuse.jit import internal_kernel, kernel
from polefuse.pole.encoder import EncodedFrame, EncoderOutput, NoView
from polefuse.pole.tracker import TokenTracker, TrackedView, is_finite
from polefuse.wire.view_code import MAX_VIEW_AGE_NS, TRUNCATED_FLAG, ViewState, encode_new_image

_FLOAT16_EXPONENT_MASK: Final = 0x7C00  # all set in infinity and NaN
_HASH_MULTIPLIER: Final = 0x2C1B3C6D
_NOT_FINITE: Final = -1


class EncoderFailure(NamedTuple):
    """Replaces the output of an encoder that raised an exception or returned an invalid value."""

    cause: str


@dataclass(slots=True)
class Image:
    """A distinct view, which is sent in at most one frame."""

    view: TrackedView
    capture_ns: int  # on the group clock
    checksum: int  # 0 without a used token
    is_repeated: bool = False
    is_sent: bool = False

    def get_state(self, frame_ns: int) -> ViewState:
        """Return what the image offers to the frame whose capture time is frame_ns."""
        if not self.view.is_readable:
            return ViewState.MEANINGLESS
        if frame_ns - self.capture_ns > MAX_VIEW_AGE_NS:
            return ViewState.FROZEN if self.is_repeated else ViewState.OUTDATED
        return ViewState.NO_NEW_IMAGE if self.is_sent else ViewState.NEW_IMAGE


def take_view(source: Image | ViewState, frame_ns: int) -> tuple[int, TrackedView | None]:
    """Return the view code of an upload for frame_ns, and the view if it has not been sent."""
    if isinstance(source, ViewState):
        return source, None
    is_truncated = source.view.is_truncated
    if (state := source.get_state(frame_ns)) != ViewState.NEW_IMAGE:
        return state | is_truncated * TRUNCATED_FLAG, None
    source.is_sent = True
    return encode_new_image(frame_ns - source.capture_ns, is_truncated), source.view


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
        newest: The newest image, or the reason why the pole has none.
    """

    def __init__(self, bundle: ModelBundle) -> None:
        self.newest: Image | ViewState = ViewState.OUTDATED
        self.tracker = TokenTracker(bundle)
        self._image: Image | None = None  # outlives a failure, after which it may be repeated
        self._reported_capture_ns: int | None = None
        self._failure_cause = ""

    def add_output(
        self, output: EncoderOutput | EncoderFailure, frame_ns: int, wall_error_ns: int = 0
    ) -> None:
        """Apply the output for the frame captured at frame_ns.

        wall_error_ns is the pole's wall time minus the group's time.
        """
        if isinstance(output, EncodedFrame):
            self._add_view(output, frame_ns, wall_error_ns)
        elif isinstance(output, EncoderFailure):
            self._record_failure(output.cause)
        elif output is NoView.BLIND:
            self.newest = ViewState.BLIND
        elif isinstance(self.newest, Image):
            self.newest.is_repeated = True

    def discard_image(self) -> None:
        """Forget the newest image, whose age is unknown after a step of the clock."""
        self.newest, self._image = ViewState.OUTDATED, None

    def describe_fault(self, time_ns: int) -> str | None:
        """Return why the pole cannot see at time_ns, or None if it can."""
        newest, limit_ms = self.newest, MAX_VIEW_AGE_NS // MILLISECOND_NS
        return {
            ViewState.FROZEN: f"the encoder has had no new image for more than {limit_ms} ms",
            ViewState.OUTDATED: f"no view is newer than {limit_ms} ms: encode_frame is too slow, "
            "or its capture_ns is too old",
            ViewState.BLIND: "the encoder returns NoView.BLIND",
            ViewState.ENCODER_ERROR: self._failure_cause,
            ViewState.MEANINGLESS: "the bundle cannot read the tokens; was it fitted to them?",
        }.get(newest.get_state(time_ns) if isinstance(newest, Image) else newest)

    def _record_failure(self, cause: str) -> None:
        self.newest, self._failure_cause = ViewState.ENCODER_ERROR, cause

    def _add_view(self, encoded: EncodedFrame, frame_ns: int, wall_error_ns: int) -> None:
        token_bits, reported_ns = (
            self.tracker.bundle.get_token_bits(encoded.tokens),
            encoded.capture_ns,
        )
        rows, checksum = _list_used_rows(token_bits, encoded.salience, encoded.location_xy_m)
        capture_ns = frame_ns if reported_ns is None else reported_ns - wall_error_ns
        has_same_time = reported_ns is not None and reported_ns == self._reported_capture_ns
        if checksum == _NOT_FINITE:
            self._record_failure("encode_frame returns NaN, infinity or a value beyond float16")
        elif capture_ns > frame_ns + MAX_VIEW_AGE_NS:
            self._record_failure("encode_frame returns a capture_ns in the future")
        # Every view of an empty road is the same, so only its time can show a repeat.
        elif self._image and (has_same_time or 0 < checksum == self._image.checksum):
            self._image.is_repeated, self.newest = True, self._image
        else:
            view = self.tracker.track_view(capture_ns, encoded, rows)
            self.newest = self._image = Image(view, capture_ns, checksum)
            self._reported_capture_ns = reported_ns
