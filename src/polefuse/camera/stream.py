"""Reads a camera's stream or a video file, and keeps only its newest image."""

import itertools
import math
import struct
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final, NamedTuple

import av

from polefuse.camera.settings import CameraSettings

# Over UDP, a lost packet would smear the image until the next key frame.
# By default, FFmpeg probes each connection for up to 5 s, during which the camera is blind.
_RTSP_OPTIONS: Final = {
    "rtsp_transport": "tcp",
    "allowed_media_types": "video",
    "analyzeduration": "500000",  # microseconds
}
_TIMEOUTS_S: Final = (10.0, 2.0)  # to connect, and for each packet
_RETRY_INTERVAL_S: Final = 1.0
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


class VideoImage(NamedTuple):
    """A decoded image."""

    frame: av.VideoFrame
    capture_s: float  # Unix time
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

    def convert_time(self, media_s: float, monotonic_s: float, unix_s: float) -> tuple[float, bool]:
        """Return the capture time of an image that arrives now, and whether it is the camera's."""
        drift_s = _MAX_CLOCK_DRIFT * (monotonic_s - self._monotonic_s)
        self._offset_s = min(self._offset_s + drift_s, monotonic_s - media_s)
        self._monotonic_s, self.lag_s = monotonic_s, monotonic_s - media_s - self._offset_s
        earliest_s, sender_s = unix_s - self.lag_s, media_s + self.sender_offset_s
        if _PLAUSIBLE_DELAYS_S[0] <= earliest_s - sender_s <= _PLAUSIBLE_DELAYS_S[1]:
            return sender_s, True
        return earliest_s - self._latency_s, False


def _open_video(camera: CameraSettings) -> tuple[Any, Any]:
    """Return the container and its video stream."""
    if camera.is_stream:
        container = av.open(camera.source, options=_RTSP_OPTIONS, timeout=_TIMEOUTS_S)
    else:
        container = av.open(Path(camera.source))
    if not container.streams.video:
        container.close()
        raise StreamError("it has no video")
    return container, container.streams.video[0]


def _read_stream(camera: CameraSettings, container: Any, video: Any) -> Iterator[VideoImage]:
    clock, start_s, prompt_s = CaptureClock(camera.latency_s), math.inf, math.inf
    for packet in container.demux(video):
        if packet.pts is not None and packet.has_sidedata("prft"):
            (sender_us,) = _REFERENCE_TIME.unpack_from(packet.get_sidedata("prft"))
            clock.sender_offset_s = sender_us / 1e6 - float(packet.pts * packet.time_base)
        try:
            frames = packet.decode()
        except av.InvalidDataError:
            continue  # The decoder recovers at the next key frame.
        for frame in (frame for frame in frames if frame.time is not None):
            now_s = time.monotonic()
            image = VideoImage(frame, *clock.convert_time(frame.time, now_s, time.time()))
            start_s = min(start_s, now_s)
            if clock.lag_s < _MAX_LAG_S:
                prompt_s = now_s
            elif now_s - prompt_s > _LAG_TIMEOUT_S:
                raise StreamError(f"its images are {clock.lag_s:.1f} s behind")
            if now_s - start_s >= _SETTLING_S and not frame.is_corrupt:
                yield image


def _play_file(container: Any, video: Any) -> Iterator[VideoImage]:
    """Yield each image at its time, as a camera would."""
    offset_s = None
    for index, frame in enumerate(container.decode(video)):
        media_s = index / float(video.guessed_rate or 10) if frame.time is None else frame.time
        offset_s = time.monotonic() - media_s if offset_s is None else offset_s
        time.sleep(max(offset_s + media_s - time.monotonic(), 0))
        yield VideoImage(frame, time.time() + offset_s + media_s - time.monotonic())


def read_images(camera: CameraSettings) -> Iterator[VideoImage]:
    """Yield the images of one connection to camera, and then raise StreamError."""
    try:
        container, video = _open_video(camera)
        with container:
            if camera.is_stream:
                yield from _read_stream(camera, container, video)
            else:
                yield from _play_file(container, video)
    except av.ExitError:
        raise StreamError("timed out") from None
    except av.FFmpegError as error:
        raise StreamError(error.strerror) from None  # str(error) would include the password
    raise StreamError("it has ended")


def follow_camera(
    camera: CameraSettings,
    publish: Callable[[VideoImage | StreamError], None],
    stop_event: threading.Event,
) -> None:
    """Pass each image and each failure to publish, and reconnect, until stop_event is set."""
    while not stop_event.is_set():
        try:
            for image in itertools.takewhile(
                lambda _: not stop_event.is_set(), read_images(camera)
            ):
                publish(image)
        except StreamError as error:
            publish(error)
            stop_event.wait(_RETRY_INTERVAL_S)
