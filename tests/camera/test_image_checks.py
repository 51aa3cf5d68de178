"""Dark, frozen and moved images."""

import cv2
import numpy as np
import pytest

from polefuse.camera.image_checks import ImageMonitor
from tests.support.camera import (
    SIZE_PX,
    add_noise,
    build_model,
    draw_background,
    list_encoded_faults,
)

BACKGROUND = draw_background()


def list_faults(*images, is_noisy=True):
    """Show each image for 0.5 s, after the calibrated view."""
    monitor = ImageMonitor(BACKGROUND, build_model(), freeze_timeout_s=5)
    faults = [
        monitor.find_fault(add_noise(image, index) if is_noisy else image, index / 2)
        for index, image in enumerate([BACKGROUND, *images])
    ]
    assert faults[0] is None
    return faults[1:]


def move_image(shift_px, roll_deg=0):
    """Return the background after a knock. Text at the top and the bottom stays."""
    matrix = cv2.getRotationMatrix2D((320, 180), roll_deg, 1)
    matrix[1, 2] += shift_px
    image = cv2.warpAffine(BACKGROUND, matrix, SIZE_PX, borderMode=cv2.BORDER_REFLECT)
    image[:25], image[-25:] = BACKGROUND[:25], BACKGROUND[-25:]
    return image


@pytest.mark.parametrize(("shift_px", "roll_deg"), [(6, 0), (25, 0), (150, 0), (0, 2), (0, 20)])
def test_moved_camera_is_blind_until_it_is_turned_back(shift_px, roll_deg):
    faults = list_faults(*80 * [move_image(shift_px, roll_deg)], BACKGROUND)
    assert all("moved" in fault for fault in faults[2:-1]) and faults[-1] is None


def test_camera_that_has_moved_before_the_start_is_blind_at_once():
    monitor = ImageMonitor(BACKGROUND, build_model(), freeze_timeout_s=5)
    assert "moved" in monitor.find_fault(move_image(10), 0)


def test_privacy_masks_do_not_vouch_for_another_view():
    snapshot, other = BACKGROUND.copy(), draw_background(seed=1)
    for image in (snapshot, other):
        image[60:100, 50:215] = image[60:100, 420:600] = image[200:250, 290:350] = 0
    assert ImageMonitor(snapshot, build_model(), 5).find_fault(snapshot, 0) is None
    assert "does not match" in ImageMonitor(snapshot, build_model(), 5).find_fault(other, 0)


def test_slow_creep_is_found():
    assert "moved" in list_faults(*(move_image(index / 20) for index in range(130)))[-1]


def test_sway_dusk_and_a_large_vehicle_are_no_knock():
    hidden = BACKGROUND.copy()
    hidden[:, :380] = draw_background(seed=1)[:, :380]
    dusk = (255 * (BACKGROUND / 255) ** 3 * np.linspace(0.2, 1, 640)[:, None]).astype(np.uint8)
    sway = [move_image(shift_px) for shift_px in 3 * [8, 1, -8, -1]]
    assert not any(list_faults(*sway, *4 * [hidden], *4 * [dusk], *4 * [255 - BACKGROUND]))


def test_scene_that_changes_gradually_stays_valid():
    image, other, images = BACKGROUND.copy(), draw_background(seed=1), []
    for column in range(0, 640, 4):
        image[:, :column] = other[:, :column]
        images.append(image.copy())
    assert not any(list_faults(*images, *4 * [other]))


@pytest.mark.parametrize("level", [0, 128, 255])
def test_uniform_image_is_blind_at_once(level):
    faults = list_faults(np.full_like(BACKGROUND, level), BACKGROUND)
    assert faults == ["its image is dark or covered", None]


def test_repeated_images_are_frozen_after_the_timeout_but_a_still_scene_is_not():
    cycle = [add_noise(BACKGROUND, seed) for seed in range(3)]
    skipped, *live = (add_noise(BACKGROUND, seed) for seed in range(7, 10))
    faults = list_faults(*6 * cycle, skipped, *cycle, *live, is_noisy=False)
    assert faults == 13 * [None] + 10 * ["its image is frozen"] + [None]
    assert not any(list_faults(*20 * [BACKGROUND]))


@pytest.mark.parametrize(
    ("rate_options", "has_clock", "settings"),
    # The second encoder hides the noise, so only the key frames differ.
    [({"crf": "23"}, True, {}), ({"qp": "38"}, False, {"still_timeout_s": 60})],
)
def test_encoded_still_scene_with_sensor_noise_is_not_frozen(rate_options, has_clock, settings):
    images = (add_noise(BACKGROUND, index) for index in range(75))
    assert not any(list_encoded_faults(images, rate_options, has_clock, **settings))


def test_camera_that_sends_each_image_twice_recovers_from_a_freeze():
    background = draw_background()
    monitor = ImageMonitor(background, build_model(), freeze_timeout_s=5)
    faults = [monitor.find_fault(background, index / 10) for index in range(60)]
    assert faults[-1] == "its image is frozen"
    for index in range(60, 160):
        fault = monitor.find_fault(add_noise(background, index // 2), index / 10)
    assert fault is None
