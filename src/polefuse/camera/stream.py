"""Reads a camera's stream or a video file, and keeps only its newest image."""

import errno
import itertools
import math
import ssl
import struct
import threading
import time
from collections.abc import Callable, Iterator
from fractions import Fraction
from pathlib import Path
from typing import Any, Final, NamedTuple

import av
import numpy as np

from polefuse.camera.access_units import AccessUnit, AccessUnitAssembler
from polefuse.camera.settings import CameraSettings

# Over UDP, a lost packet would smear the image until the next key frame.
# By default, FFmpeg probes each connection for up to 5 s, during which the camera is blind.
_RTSP_OPTIONS: Final = {
    "rtsp_transport": "tcp",
    "allowed_media_types": "video",
    "analyzeduration": "500000",  # microseconds
    "probesize": "32",
    "fflags": "+noparse+nofillin",  # see polefuse.camera.access_units
    "tls_verify": "1",
}
_TIMEOUTS_S: Final = (10.0, 2.0)  # to connect, and for each packet
_RETRY_INTERVAL_S: Final = 1.0
# After each refused login in a row. Cameras lock a client out for 30 minutes after five of them.
_LOGIN_RETRY_INTERVALS_S: Final = (10.0, 60.0, 1200.0)
_CERTIFICATE_HINT: Final = (
    "; if its certificate is the cause, that must name the address in source, and ca_file must "
    "hold it or its authority"
)
_MAX_PIXEL_ASPECT_ERROR: Final = 0.005
_MAX_REORDERED_IMAGE_COUNT: Final = 32
# A connection starts with buffered images, whose delay shows only once current ones arrive.
_SETTLING_S: Final = 0.5
_MAX_CLOCK_DRIFT: Final = 2e-4
# The camera's clock is used if it implies a delay, to the earliest arrival, within these limits.
_PLAUSIBLE_DELAYS_S: Final = (-0.02, 0.5)
# After this lag for this long, a new connection drops the backlog or accepts a step of the times.
_MAX_LAG_S, _LAG_TIMEOUT_S = 0.4, 3.0
_REFERENCE_TIME: Final = struct.Struct("q")  # an AVProducerReferenceTime starts with microseconds


class StreamError(Exception):
    """A source has failed or ended. The message holds no part of its address."""


class LoginError(StreamError):
    """A camera has refused the user name or the password."""


class VideoImage(NamedTuple):
    """A decoded image, upright and with square pixels."""

    frame: av.VideoFrame
    capture_s: float  # Unix time, on the pole's clock
    has_camera_time: bool = False  # capture_s is from the stream's RTCP sender reports
    is_frozen: bool = False


class CaptureClock:
    """Converts the presentation times of one connection to Unix times of capture.

    Attributes:
        sender_offset_s: The camera's Unix time minus the presentation time, if the stream says it.
        lag_s: How much later the newest image arrived than the promptest would suggest.
    """

    def __init__(self, latency_s: float) -> None:
        self.sender_offset_s, self.lag_s = math.nan, 0.0
        self._latency_s, self._offset_s, self._monotonic_s = latency_s, math.inf, 0.0

    def convert_time(
        self, media_s: float, monotonic_s: float, unix_s: float, wall_error_s: float = 0.0
    ) -> tuple[float, bool]:
        """Return the capture time of an image, and whether it is from the camera's clock.

        It arrived at monotonic_s and unix_s. The pole's clock, to which unix_s and the result
        refer, is ahead by wall_error_s. The camera's may be right, or share that error.
        """
        drift_s = _MAX_CLOCK_DRIFT * (monotonic_s - self._monotonic_s)
        self._offset_s = min(self._offset_s + drift_s, monotonic_s - media_s)
        self._monotonic_s, self.lag_s = monotonic_s, monotonic_s - media_s - self._offset_s
        earliest_s, sender_s = unix_s - self.lag_s, media_s + self.sender_offset_s
        delays_s = [
            delay_s
            for delay_s in (earliest_s - sender_s - wall_error_s, earliest_s - sender_s)
            if _PLAUSIBLE_DELAYS_S[0] <= delay_s <= _PLAUSIBLE_DELAYS_S[1]
        ]
        delay_s = min(delays_s or [self._latency_s], key=lambda item: abs(item - self._latency_s))
        return earliest_s - delay_s, bool(delays_s)


def _open_video(camera: CameraSettings) -> tuple[Any, Any]:
    """Return the container and its video stream."""
    if camera.is_stream:
        ca_file = camera.ca_file or ssl.get_default_verify_paths().cafile
        options = _RTSP_OPTIONS | ({"ca_file": ca_file} if ca_file else {})
        container = av.open(camera.source, options=options, timeout=_TIMEOUTS_S)
    else:
        container = av.open(Path(camera.source))
    if not container.streams.video:
        container.close()
        raise StreamError("it has no video")
    return container, container.streams.video[0]


def _normalize_frame(frame: av.VideoFrame, pixel_aspect: Fraction | None) -> av.VideoFrame:
    """Return frame as a player shows it. pixel_aspect is a pixel's width over its height."""
    if frame.rotation % 90:
        raise StreamError(f"its rotation is {frame.rotation} degrees, expected a multiple of 90")
    normalized, turn_count = frame, frame.rotation // 90 % 4  # anticlockwise
    if pixel_aspect and abs(pixel_aspect - 1) > _MAX_PIXEL_ASPECT_ERROR:
        normalized = frame.reformat(round(frame.width * pixel_aspect), frame.height, threads=1)
    if turn_count:
        image = np.rot90(normalized.to_ndarray(format="rgb24"), turn_count)
        normalized = av.VideoFrame.from_ndarray(np.ascontiguousarray(image, np.uint8))
    normalized.pict_type = frame.pict_type
    return normalized


def _read_access_units(container: Any, video: Any, clock: CaptureClock) -> Iterator[AccessUnit]:
    assembler = AccessUnitAssembler(video.codec_context.name)
    for packet in container.demux(video):
        if packet.pts is None:
            continue
        if packet.has_sidedata("prft"):
            (sender_us,) = _REFERENCE_TIME.unpack_from(packet.get_sidedata("prft"))
            clock.sender_offset_s = sender_us / 1e6 - float(packet.pts * video.time_base)
        yield from assembler.add_payload(bytes(packet), packet.pts, time.monotonic())


def _decode_units(units: Iterator[AccessUnit], video: Any) -> Iterator[tuple[Any, float]]:
    """Yield each intact frame with its monotonic time of arrival."""
    arrivals_s: dict[int, float] = {}  # by presentation time
    is_damaged = False
    for unit in units:
        packet = av.Packet(len(unit.content))  # with the padding that a decoder needs
        packet.update(unit.content)
        packet.pts, arrivals_s[unit.pts] = unit.pts, unit.arrival_s
        if len(arrivals_s) > _MAX_REORDERED_IMAGE_COUNT:
            del arrivals_s[next(iter(arrivals_s))]
        is_damaged |= unit.follows_loss
        try:
            frames = video.codec_context.decode(packet)
        except av.InvalidDataError:
            continue  # The decoder recovers at the next key frame.
        for frame in frames:
            is_damaged &= not frame.key_frame
            if frame.pts in arrivals_s and not (is_damaged or frame.is_corrupt):
                yield frame, arrivals_s[frame.pts]


def _read_stream(
    camera: CameraSettings, container: Any, video: Any, get_wall_error_s: Callable[[], float]
) -> Iterator[VideoImage]:
    clock, start_s, prompt_s = CaptureClock(camera.latency_s), math.inf, math.inf
    for frame, arrival_s in _decode_units(_read_access_units(container, video, clock), video):
        media_s, now_s = float(frame.pts * video.time_base), time.monotonic()
        unix_s = time.time() + arrival_s - now_s
        times = clock.convert_time(media_s, arrival_s, unix_s, get_wall_error_s())
        start_s = min(start_s, now_s)
        if clock.lag_s < _MAX_LAG_S:
            prompt_s = now_s
        elif now_s - prompt_s > _LAG_TIMEOUT_S:
            raise StreamError(f"its images are {clock.lag_s:.1f} s behind")
        if now_s - start_s >= _SETTLING_S:
            frame = _normalize_frame(frame, video.codec_context.sample_aspect_ratio)
            yield VideoImage(frame, *times)


def _play_file(container: Any, video: Any) -> Iterator[VideoImage]:
    """Yield each image at its time, as a camera would."""
    offset_s = None
    for index, frame in enumerate(container.decode(video)):
        media_s = index / float(video.guessed_rate or 10) if frame.time is None else frame.time
        offset_s = time.monotonic() - media_s if offset_s is None else offset_s
        time.sleep(max(offset_s + media_s - time.monotonic(), 0))
        capture_s = time.time() + offset_s + media_s - time.monotonic()
        yield VideoImage(_normalize_frame(frame, video.sample_aspect_ratio), capture_s)


def read_images(
    camera: CameraSettings, get_wall_error_s: Callable[[], float] = lambda: 0.0
) -> Iterator[VideoImage]:
    """Yield the images of one connection to camera, and then raise StreamError.

    get_wall_error_s returns by how much the pole's clock is ahead.
    """
    container = None
    try:
        container, video = _open_video(camera)
        with container:
            if camera.is_stream:
                yield from _read_stream(camera, container, video, get_wall_error_s)
            else:
                yield from _play_file(container, video)
    except av.ExitError:
        raise StreamError("timed out") from None
    except (av.HTTPUnauthorizedError, av.HTTPForbiddenError) as error:
        raise LoginError(error.strerror) from None
    except av.FFmpegError as error:
        # FFmpeg has this one code for every failure of a TLS handshake.
        is_handshake = not container and error.errno == errno.EIO and camera.uses_tls
        # str(error) would include the password.
        raise StreamError(f"{error.strerror}{_CERTIFICATE_HINT * is_handshake}") from None
    raise StreamError("it has ended")


def follow_camera(
    camera: CameraSettings,
    publish: Callable[[VideoImage | StreamError], None],
    stop_event: threading.Event,
    get_wall_error_s: Callable[[], float] = lambda: 0.0,
) -> None:
    """Pass each image and each failure to publish, and reconnect, until stop_event is set."""
    refusal_count = 0
    while not stop_event.is_set():
        try:
            images = read_images(camera, get_wall_error_s)
            for image in itertools.takewhile(lambda _: not stop_event.is_set(), images):
                refusal_count = 0
                publish(image)
        except LoginError as error:
            interval_s = _LOGIN_RETRY_INTERVALS_S[refusal_count]
            refusal_count = min(refusal_count + 1, len(_LOGIN_RETRY_INTERVALS_S) - 1)
            publish(LoginError(f"{error}; the next login is in {interval_s:.0f} s"))
            stop_event.wait(interval_s)
        except StreamError as error:
            publish(error)
            stop_event.wait(_RETRY_INTERVAL_S)
