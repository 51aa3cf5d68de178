"""Joins the RTP payloads of a video stream to access units, each of which is one coded image.

FFmpeg hides the RTP marker bit, and its parser ends an image only when the next one begins. Here,
an image ends with its last slice: a packetizer fills every fragment of a NAL unit but the last, and
an encoder keeps its number of slices. A stream that breaks this rule is joined by its timestamps.
"""

import math
import re
from typing import Final, NamedTuple

_START_CODE: Final = b"\0\0\0\1"  # FFmpeg puts one before each NAL unit
# By codec: a start code and the first byte of a slice, and the length of a NAL unit's header.
_SYNTAXES: Final = {
    "h264": (re.compile(rb"\x00\x00\x01[\x01\x05\x21\x25\x41\x45\x61\x65]"), 1),
    "hevc": (re.compile(rb"\x00\x00\x01[\x00-\x3f]"), 2),
}
_SIZE_TOLERANCE_BYTES: Final = 2  # between the full fragments of one stream
_TRIAL_IMAGE_COUNT: Final = 3  # they are joined by timestamps, and show the stream's pattern
_MAX_UNIT_BYTES: Final = 32 << 20


class AccessUnit(NamedTuple):
    """One coded image."""

    content: bytes
    pts: int
    arrival_s: float  # monotonic, of its last payload
    follows_loss: bool = False  # the previous one lacked its end, which damages the images after it


class AccessUnitAssembler:
    """Needs every payload of one connection. codec is FFmpeg's name."""

    def __init__(self, codec: str) -> None:
        self._codec = codec
        self._slice_pattern: re.Pattern[bytes] | None
        self._slice_pattern, self._header_bytes = _SYNTAXES.get(codec, (None, 0))
        self._content, self._pts, self._arrival_s = bytearray(), 0, 0.0
        self._slice_count = self._max_slice_count = self._image_count = 0
        self._previous_bytes = self._max_payload_bytes = 0
        self._min_full_fragment_bytes = math.inf
        self._is_end_expected = self._is_emitted = self._has_loss = False
        self._is_predictable = self._slice_pattern is not None

    @property
    def _has_all_slices(self) -> bool:
        return self._slice_count >= self._max_slice_count > 0

    def add_payload(self, payload: bytes, pts: int, arrival_s: float) -> list[AccessUnit]:
        """Return the access units that payload completes."""
        if self._codec == "mjpeg":  # FFmpeg joins these by the marker bit.
            return [AccessUnit(payload, pts, arrival_s)]
        units = self._end_image() if pts != self._pts else []
        is_fragment = not payload.startswith(_START_CODE)
        slice_count = len(self._slice_pattern.findall(payload)) if self._slice_pattern else 1
        if (self._is_end_expected and is_fragment) or (self._is_emitted and slice_count):
            self._is_predictable, self._has_loss = False, self._is_emitted
        # What follows an emitted image, such as a parameter set, belongs to the next one.
        is_lost = self._is_emitted and self._has_loss
        if len(self._content) < _MAX_UNIT_BYTES and not is_lost:
            self._content += payload
        self._pts, self._arrival_s = pts, arrival_s
        self._slice_count += slice_count
        is_last_fragment = self._measure_payload(len(payload), is_fragment)
        self._is_end_expected = is_last_fragment and self._has_all_slices
        is_trusted = self._is_predictable and self._image_count >= _TRIAL_IMAGE_COUNT
        if self._is_end_expected and is_trusted and not self._is_emitted:
            units.append(self._take_unit())
            self._is_emitted = True
        return units

    def _measure_payload(self, size_bytes: int, is_fragment: bool) -> bool:
        """Return whether a payload of size_bytes is too short for another fragment to follow."""
        if is_fragment and self._previous_bytes > 0:
            self._min_full_fragment_bytes = min(self._min_full_fragment_bytes, self._previous_bytes)
        if not is_fragment:
            size_bytes -= len(_START_CODE) + self._header_bytes
        self._previous_bytes = size_bytes
        self._max_payload_bytes = max(self._max_payload_bytes, size_bytes)
        full_bytes = min(self._min_full_fragment_bytes, self._max_payload_bytes)
        return size_bytes < full_bytes - _SIZE_TOLERANCE_BYTES

    def _end_image(self) -> list[AccessUnit]:
        units = [self._take_unit()] if self._slice_count and not self._is_emitted else []
        if self._image_count:  # FFmpeg gives two images the first pts, if RTP's starts at 0.
            self._max_slice_count = max(self._max_slice_count, self._slice_count)
        self._image_count += self._slice_count > 0
        self._slice_count, self._is_end_expected, self._is_emitted = 0, False, False
        return units

    def _take_unit(self) -> AccessUnit:
        unit = AccessUnit(bytes(self._content), self._pts, self._arrival_s, self._has_loss)
        self._content, self._has_loss = bytearray(), False
        return unit
