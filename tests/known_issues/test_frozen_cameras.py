"""A working camera that stays blind."""

from polefuse.camera.image_checks import ImageMonitor
from tests.support.camera import add_noise, build_model, draw_background
from tests.support.known_issues import check_precondition, mark_known_issue


@mark_known_issue("a freeze ends only with two new images in a row")
def test_camera_that_sends_each_image_twice_recovers_from_a_freeze():
    background = draw_background()
    monitor = ImageMonitor(background, build_model(), freeze_timeout_s=5)
    faults = [monitor.find_fault(background, index / 10) for index in range(60)]
    check_precondition(faults[-1] == "its image is frozen", "the camera has frozen")
    for index in range(60, 160):
        fault = monitor.find_fault(add_noise(background, index // 2), index / 10)
    assert fault is None
