"""Scores FreezeDetector on a real video, which is encoded as cameras do, under an on-screen clock.

python -m benchmarks.frozen_pictures vtest.avi

Each view is a crop of the video, so that some are quiet for long. Live, it plays to its end, and
one image is held with only sensor noise. It is also frozen at random times.
"""

import argparse
import functools
import itertools
from concurrent.futures import ProcessPoolExecutor
from fractions import Fraction

import av
import cv2
import numpy as np

from polefuse.camera.freeze_detection import FreezeDetector

SIZE_PX, RATE_HZ, KEY_FRAME_COUNT = (384, 288), 10, 20
LEAD_S, FREEZE_S, FREEZE_COUNT = 6, 20, 4
_X264 = {"tune": "zerolatency", "preset": "veryfast"}
_X265 = {
    "tune": "zerolatency",
    "preset": "ultrafast",
    "x265-params": "log-level=0:pools=none:frame-threads=1:keyint=20:open-gop=0",
}


def _limit_rate(rate):
    return dict.fromkeys(("b", "maxrate", "bufsize"), rate)


# The encoder, its decoder and its options. 200 kbit/s is 3.7 Mbit/s at 1080p.
ENCODINGS = {
    "H.264, CRF 23": ("libx264", "h264", {**_X264, "crf": "23"}),
    "H.264, QP 34": ("libx264", "h264", {**_X264, "qp": "34"}),
    "H.264, 100 kbit/s": ("libx264", "h264", {**_X264, **_limit_rate("100k")}),
    "H.264, 400 kbit/s": ("libx264", "h264", {**_X264, **_limit_rate("400k")}),
    "H.265, 200 kbit/s": ("libx265", "hevc", {**_X265, **_limit_rate("200k")}),
    "MJPEG": ("mjpeg", "mjpeg", {"qmin": "4", "qmax": "4"}),
}


@functools.cache
def read_video(path):
    with av.open(path) as container:
        return [frame.to_ndarray(format="gray") for frame in container.decode(video=0)]


def list_verdicts(images, encoding):
    """Return whether each of the grey images counts as frozen."""
    encoder_name, decoder_name, options = ENCODINGS[encoding]
    encoder = av.CodecContext.create(encoder_name, "w")
    decoder = av.CodecContext.create(decoder_name, "r")
    encoder.width, encoder.height = SIZE_PX
    encoder.pix_fmt = "yuvj420p" if encoder_name == "mjpeg" else "yuv420p"
    encoder.time_base, encoder.framerate = Fraction(1, RATE_HZ), RATE_HZ
    encoder.gop_size, encoder.options = KEY_FRAME_COUNT, options
    encoder.thread_count = decoder.thread_count = 1
    detector, verdicts = FreezeDetector(still_timeout_s=9), []
    planes = np.full((SIZE_PX[1] * 3 // 2, SIZE_PX[0]), 128, np.uint8)
    for index, image in enumerate(images):
        planes[: SIZE_PX[1]] = image
        cv2.putText(planes, f"12:00:{index // RATE_HZ:02}", (10, 22), 0, 0.6, 255, 2)
        frame = av.VideoFrame.from_ndarray(planes, format=encoder.pix_fmt)
        frame.pts = index
        for packet in encoder.encode(frame):
            for decoded in decoder.decode(packet):
                verdicts.append(detector.detect_freeze(decoded, len(verdicts) / RATE_HZ))
    return verdicts


def score_view(path, encoding, seed):
    """Return the live and the held verdicts, and whether each freeze had motion with its own."""
    cv2.setNumThreads(1)
    video, random = read_video(path), np.random.default_rng(seed)
    height = random.integers(len(video[0]) // 4, len(video[0]) * 3 // 4)
    size = np.array([height, height * SIZE_PX[0] // SIZE_PX[1]])
    (top, left), noise_levels = random.integers(video[0].shape - size), random.uniform(0.2, 2)
    noise = random.normal(0, noise_levels, 4 * np.prod(SIZE_PX)).astype(np.float32)

    def capture_image(index):
        crop = video[index][top : top + size[0], left : left + size[1]]
        start = random.integers(3 * np.prod(SIZE_PX))
        image = cv2.resize(crop.astype(np.float32), SIZE_PX)
        image += noise[start : start + image.size].reshape(image.shape)
        return image.round().clip(0, 255).astype(np.uint8)

    live, freezes = list_verdicts(map(capture_image, range(len(video))), encoding), []
    for stop in random.integers((LEAD_S + 2) * RATE_HZ, len(video), FREEZE_COUNT):
        start = stop - LEAD_S * RATE_HZ - random.integers(KEY_FRAME_COUNT)
        images = [capture_image(index) for index in range(start, stop)]
        has_motion = np.count_nonzero(cv2.absdiff(images[-1], images[-2]) > 30) > 100
        verdicts = list_verdicts(images + FREEZE_S * RATE_HZ * images[-1:], encoding)
        freezes.append((has_motion, verdicts[len(images) :]))
    still = list_verdicts(map(capture_image, FREEZE_S * RATE_HZ * [seed % len(video)]), encoding)
    return live, still, freezes


def describe_freezes(verdict_lists):
    """Return how many freezes were found for good, and how soon."""
    delays_s = [
        (len(verdicts) - verdicts[::-1].index(False)) / RATE_HZ
        for verdicts in verdict_lists
        if verdicts[-1] and not all(verdicts)
    ]
    spread = f", in {np.median(delays_s):.1f} s (up to {max(delays_s):.1f})" if delays_s else ""
    return f"{len(delays_s)} of {len(verdict_lists)}{spread}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("video", help="a video of a fixed camera at 10 Hz")
    parser.add_argument("--view-count", type=int, default=12)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=2)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.view_count)
    print("| Encoding | Freezes found, amid motion | Without | Live images called frozen | Held |")
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for encoding in ENCODINGS:
            score = functools.partial(score_view, arguments.video, encoding)
            live, still, freezes = (
                list(itertools.chain(*items))
                for items in zip(*executor.map(score, seeds), strict=True)
            )
            columns = [
                describe_freezes([verdicts for moves, verdicts in freezes if moves == has_motion])
                for has_motion in (True, False)
            ] + [f"{sum(items)} of {len(items)}" for items in (live, still)]
            print(f"| {encoding} | {' | '.join(columns)} |", flush=True)


if __name__ == "__main__":
    main()
