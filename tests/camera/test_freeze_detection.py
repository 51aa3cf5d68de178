"""A picture that freezes behind a running encoder, and live streets that resemble one."""

import itertools

import av
import numpy as np
import pytest

from polefuse.camera.freeze_detection import FreezeDetector
from polefuse.camera.image_checks import FROZEN_FAULT
from polefuse.camera.settings import load_camera_file
from tests.support.camera import (
    CONSTANT_BIT_RATE,
    add_noise,
    draw_background,
    draw_scene,
    list_encoded_faults,
    write_camera_file,
)

BACKGROUND = draw_background()
ENCODINGS = pytest.mark.parametrize(
    "rate_options", [{"crf": "23"}, {"qp": "34"}, CONSTANT_BIT_RATE], ids=["crf", "qp", "cbr"]
)
PEDESTRIAN_SIZE_PX, CAR_SIZE_PX = (16, 56), (150, 60)


def draw_street(lefts_px, size_px, wall_px=640):
    """Yield a road user at each of lefts_px, with very little noise. A wall starts at wall_px."""
    body = draw_background(seed=2)[: size_px[1], : size_px[0]] // 4
    for index, left_px in enumerate(lefts_px):
        image, random = BACKGROUND.copy(), np.random.default_rng(index)
        visible = image[170 : 170 + size_px[1], round(left_px) : wall_px][:, : size_px[0]]
        visible[:] = body[:, : visible.shape[1]]
        yield image + (random.random(image.shape[:2]) < 0.1)[..., None]


@pytest.mark.parametrize("has_clock", [False, True])
def test_encoded_frozen_picture_is_found_within_10_s(has_clock):
    """The limit is still_timeout_s and 1 s."""
    live = [draw_scene(index, 15 + 0.3j * index) for index in range(15)]
    faults = list_encoded_faults(live + 50 * live[-1:], {"crf": "23"}, has_clock)
    assert not any(faults[: len(live)])
    assert faults[-1] == "its image is frozen"


@ENCODINGS
@pytest.mark.parametrize(("size_px", "step_px"), [(PEDESTRIAN_SIZE_PX, 4), (CAR_SIZE_PX, 15)])
def test_freeze_amid_motion_is_found_within_2_s_until_it_ends(rate_options, size_px, step_px):
    live = list(draw_street(range(20, 20 + 30 * step_px, step_px), size_px))
    faults = list_encoded_faults(live[:26] + 70 * live[25:26] + live[27:], rate_options, True, 10)
    assert not any(faults[:26]) and set(faults[45:96]) == {FROZEN_FAULT} and faults[-1] is None


@ENCODINGS
@pytest.mark.parametrize(
    ("size_px", "step_px", "stop_s", "wall_px"),
    [
        pytest.param(PEDESTRIAN_SIZE_PX, 4, 0.6, 640, id="a pedestrian stops"),
        pytest.param(CAR_SIZE_PX, 15, 1.0, 640, id="a car brakes hard"),
        pytest.param(CAR_SIZE_PX, 35, 0.1, 640, id="a car leaves the image"),
        pytest.param(CAR_SIZE_PX, 20, 0.1, 400, id="a car passes behind a wall"),
    ],
)
def test_street_that_becomes_still_is_no_halt(rate_options, size_px, step_px, stop_s, wall_px):
    steps_px = step_px * np.interp(np.arange(110) / 10, [2.3, 2.3 + stop_s], [1, 0])
    images = draw_street(20 + steps_px.cumsum(), size_px, wall_px)
    assert not any(list_encoded_faults(images, rate_options, True, 10, still_timeout_s=11))


@pytest.mark.parametrize(
    "rate_options",
    # The last repeats no block of a frozen picture under a clock.
    [{"crf": "23"}, {"qp": "30"}, CONSTANT_BIT_RATE, {"qp": "34", "preset": "medium"}],
    ids=str,
)
def test_frozen_still_street_is_found_within_10_s(rate_options):
    live = [add_noise(BACKGROUND, index) for index in range(15)]
    faults = list_encoded_faults(live + 100 * live[-1:], rate_options, has_clock=True)
    assert not any(faults[:15]) and set(faults[64:]) == {FROZEN_FAULT}


@ENCODINGS
def test_clock_within_the_scene_is_no_sign_of_life(rate_options):
    live = list(draw_street(range(20, 380, 8), PEDESTRIAN_SIZE_PX))
    faults = list_encoded_faults(live + 120 * live[-1:], rate_options, True, clock_row=130)
    assert not any(faults[:45]) and set(faults[100:]) == {FROZEN_FAULT}


def list_verdicts(gaps_s, still_timeout_s):
    """Show a road user after each of gaps_s, at 1 Hz, without key frames or noise."""
    empty, occupied = (
        av.VideoFrame.from_ndarray(np.ascontiguousarray(image[::4, ::4]))
        for image in draw_street([640, 300], CAR_SIZE_PX)
    )
    frames = itertools.chain.from_iterable([*gap_s * [empty], occupied] for gap_s in gaps_s)
    detector = FreezeDetector(still_timeout_s)
    return [detector.detect_freeze(frame, time_s) for time_s, frame in enumerate(frames)]


@pytest.mark.parametrize("timeout_s", [9, 300])
def test_stillness_beyond_the_timeout_is_a_freeze_until_something_moves(timeout_s):
    verdicts = list_verdicts([timeout_s - 1, timeout_s + 10], timeout_s)
    assert not any(verdicts[:-12]) and all(verdicts[-9:-1]) and not verdicts[-1]


def test_camera_file_can_turn_the_timeout_off(tmp_path):
    path = write_camera_file(tmp_path, "rtsp://127.0.0.1")
    path.write_text(path.read_text() + "still_timeout_s = inf\n")
    assert not any(list_verdicts([700], load_camera_file(path).cameras[0].still_timeout_s))
