"""Scores VisibilityMonitor by missed covers and needless withdrawals, on random scenes.

python -m benchmarks.hidden_ground vtest.avi

Each scene shows its snapshot's view for 3 s, and then a changed one for 3 s, as H.264 with random
noise and quality. A cover counts as found if 80% of it is withdrawn. Any other change should
withdraw nothing. The counts in parentheses are for an agent that starts after the change.
"""

import argparse
import functools
from concurrent.futures import ProcessPoolExecutor
from fractions import Fraction
from types import SimpleNamespace

import av
import cv2
import numpy as np

from polefuse.camera.visibility import VisibilityMonitor

WIDTH, HEIGHT, HORIZON = 640, 360, 90
RATE_HZ, PHASE_IMAGE_COUNT = 2, 6
BACKGROUNDS = ("video", "marked asphalt", "plain asphalt", "marked smooth", "plain smooth")
COVERS = ("plain cover", "textured cover", "grey mask in the snapshot", "new grey mask")
COVERS += ("textured cover and shift",)
OTHERS = (
    *("no change", "dusk", "new shadow", "new dapples", "moved dapples", "vanished shadow"),
    *("new shadow and other cars", "headlights", "sway"),
    *("new shadow and sway", "new shadow and shift"),
)
# Its field of view is the hidden cells.
GROUND = SimpleNamespace(sample_image=lambda cells: cells.repeat(4), compute_field_of_view=np.copy)


@functools.cache
def load_video(path):
    with av.open(path) as container:
        frames = container.decode(video=0)
        return [item.to_ndarray(format="rgb24") for n, item in enumerate(frames) if n % 5 == 0]


def draw_texture(random, scale_px):
    """Return [row, column, 1] with a standard deviation of 1."""
    size = round(HEIGHT / scale_px), round(WIDTH / scale_px)
    texture = cv2.resize(random.normal(size=size), (WIDTH, HEIGHT), interpolation=cv2.INTER_CUBIC)
    return texture[..., None] / texture.std()


def draw_backgrounds(random, kind, video_path):
    """Return the snapshot, and then each image."""
    count = 2 * PHASE_IMAGE_COUNT
    if kind == "video":
        video, width = load_video(video_path), random.integers(500, 769)
        height = width * HEIGHT // WIDTH
        top, left = random.integers(0, 577 - height), random.integers(0, 769 - width)
        first = random.integers(len(video) - count)
        images = [video[random.integers(len(video))], *video[first : first + count]]
        crops = (item[top : top + height, left : left + width] for item in images)
        return [cv2.resize(item, (WIDTH, HEIGHT)).astype(float) for item in crops]
    image = np.full((HEIGHT, WIDTH, 3), random.uniform(80, 140))
    image *= 1 + 0.04 * draw_texture(random, 250)
    if "asphalt" in kind:
        image += random.uniform(1, 4) * draw_texture(random, random.uniform(2, 5))
    if "marked" in kind:
        for row in range(120, 330, 70):
            image[row : row + 20, 200:206] = image[row : row + 20, 440:446] = 220
    for left, top, width, height in random.integers(5, (WIDTH, HORIZON, 60, 60), (120, 4)):
        image[top : min(top + height, HORIZON), left : left + width] = random.integers(40, 200)
    return (1 + count) * [image]


def draw_ellipse(random, blur_px):
    """Return [row, column, 1]: 1 within an ellipse on the road, of about 8 to 30% of the image."""
    area, centre = np.zeros((HEIGHT, WIDTH)), random.integers((80, 180), (560, 300)).tolist()
    axes = random.integers((110, 65), (220, 110)).tolist()
    cv2.ellipse(area, centre, axes, random.uniform(-30, 30), 0, 360, 1, -1)
    return cv2.GaussianBlur(area, (0, 0), blur_px)[..., None]


def draw_shadow(random, is_dappled):
    area = draw_ellipse(random, random.uniform(0.5, 4))
    if is_dappled:
        area *= (2 * draw_texture(random, random.uniform(6, 25)) + 1).clip(0, 1)
    return 1 - area * (1 - random.uniform(0.35, 0.75) * np.array([0.92, 1, 1.12]))


def draw_cars(random):
    """Return their image, where they are, and their boxes."""
    image, boxes = np.zeros((HEIGHT, WIDTH, 3)), []
    for left, top, width in random.integers((0, 100, 50), (520, 290, 120), (3, 3)):
        image[top : top + width // 2, left : left + width] = random.choice([30, 120, 200, 235])
        image[top + 5 : top + width // 5, left + 10 : left + width - 10] = 25
        boxes.append([left, top, left + width, top + width // 2])
    return image, image > 0, np.divide(boxes, 2 * (WIDTH, HEIGHT))


def change_images(random, images, change):
    """Return the changed images, the boxes of each, and where the ground is hidden."""
    count, area = 1 + PHASE_IMAGE_COUNT, np.zeros((HEIGHT, WIDTH, 1))
    early, late, boxes = images[:count], images[count:], len(images) * [np.zeros((0, 4))]
    if "cover" in change:
        area, cover = draw_ellipse(random, random.uniform(0.5, 6)), random.uniform(25, 200)
        cover *= random.choice([(1, 1, 1), (0.7, 1, 0.5), (1, 0.8, 0.55)])
        if "textured" in change:
            cover = cover * (1 + 0.25 * draw_texture(random, random.uniform(4, 30)))
        late = [item + area * (cover - item) for item in late]
    elif "mask" in change:
        left, top, width, height = random.integers((0, 100, 30, 30), (440, 240, 200, 120))
        area[top : top + height, left : left + width] = 1
    elif change == "dusk":
        gain = random.uniform(0.3, 0.6)
        late = [gain * item for item in late]
    elif change == "headlights":
        gains = 1 + random.uniform(1, 4) * draw_ellipse(random, 25) * random.uniform(0.5, 1, 3)
        early[1:], late = [0.4 * item for item in early[1:]], [0.4 * gains * item for item in late]
    if change.endswith(("sway", "shift")):
        matrix = cv2.getRotationMatrix2D(random.uniform(0, 360, 2), random.uniform(-0.4, 0.4), 1)
        if "shift" in change:
            matrix = np.column_stack([np.eye(2), random.uniform(-2.5, 2.5, 2)])
        options = {"borderMode": cv2.BORDER_REFLECT}
        late = [cv2.warpAffine(item, matrix, (WIDTH, HEIGHT), **options) for item in late]
    if change.startswith(("moved", "vanished")):
        gains = draw_shadow(random, "dapples" in change)
        early = [gains * item for item in early]
    if change.startswith(("moved", "new shadow", "new dapples")):
        gains = draw_shadow(random, "dapples" in change)
        late = [gains * item for item in late]
    if "cars" in change:
        (cars, is_car, old_boxes), (others, is_other, new_boxes) = map(draw_cars, 2 * [random])
        early = [np.where(is_car, cars, item) for item in early]
        late = [np.where(is_other, others, item) for item in late]
        boxes = count * [old_boxes] + len(late) * [new_boxes]
    return early + late, boxes, area[..., 0] > 0.95


def encode_images(images, quality):
    encoder, decoder = av.CodecContext.create("libx264", "w"), av.CodecContext.create("h264", "r")
    encoder.width, encoder.height, encoder.pix_fmt = WIDTH, HEIGHT, "yuv420p"
    encoder.time_base, encoder.gop_size, encoder.thread_count = Fraction(1, 10), 4, 1
    encoder.options = {"tune": "zerolatency", "preset": "veryfast", "crf": str(quality)}
    for index, image in enumerate(images):
        frame = av.VideoFrame.from_ndarray(image.clip(0, 255).round().astype(np.uint8))
        frame.pts = index
        yield decoder.decode(*encoder.encode(frame))[0].to_ndarray(format="rgb24")


def build_scene(video_path, background, change, seed):
    """Return the snapshot and the images, their boxes, and where the ground is hidden."""
    random = np.random.default_rng([seed, BACKGROUNDS.index(background)])
    images = draw_backgrounds(random, background, video_path)
    images, boxes, is_hidden = change_images(random, images, change)
    sigma, level = random.uniform(1, 5), random.uniform(40, 200)
    images = [item + sigma * random.standard_normal((HEIGHT, WIDTH, 1)) for item in images]
    if "mask" in change:
        for image in images[0 if "snapshot" in change else -PHASE_IMAGE_COUNT :]:
            image[is_hidden] = level
    # In one stream, the first images would inherit the snapshot's noise.
    quality = random.integers(20, 29)
    images = [*encode_images(images[:1], quality), *encode_images(images[1:], quality)]
    return images, boxes, is_hidden


def is_withdrawn(images, boxes, is_hidden, first_index):
    monitor = VisibilityMonitor(images[0], boxes[0], GROUND)
    for index in range(first_index, len(images)):
        if not monitor.add_image(images[index], boxes[index], index / RATE_HZ):
            return True
    cells = monitor.field_of_view_m.astype(np.uint8)
    pixels = cv2.resize(cells, (WIDTH, HEIGHT), interpolation=cv2.INTER_NEAREST)
    return bool(pixels[is_hidden].mean() >= 0.8 if is_hidden.any() else pixels[HORIZON:].any())


def count_withdrawals(video_path, seeds, change, background):
    cv2.setNumThreads(1)
    scenes = (build_scene(video_path, background, change, item) for item in seeds)
    rows = [[is_withdrawn(*item, index) for index in (1, 1 + PHASE_IMAGE_COUNT)] for item in scenes]
    return "{} ({})".format(*np.sum(rows, axis=0))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("video")
    parser.add_argument("--seeds", type=int, nargs=2, default=(1000, 1040), help="first and stop")
    parser.add_argument("--jobs", type=int)
    arguments = parser.parse_args()
    print("| Change |", " | ".join(BACKGROUNDS), "|\n|" + "---|" * (1 + len(BACKGROUNDS)))
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for change in COVERS + OTHERS:
            task = functools.partial(
                count_withdrawals, arguments.video, range(*arguments.seeds), change
            )
            print("|", " | ".join([change, *executor.map(task, BACKGROUNDS)]), "|")


if __name__ == "__main__":
    main()
