"""The driver of a bus, and half-hidden pedestrians whose boxes lie within that of a bus."""

import numpy as np
import pytest

from polefuse.camera.detector import Boxes
from tests.support.camera import SIZE_PX, build_camera, project_body, project_points

DRIVER_OFFSET_M, STOP_M = 5 + 0.6j, 26 + 0j


def project_head(position_m, top_m):
    pixels = project_points(
        [
            (position_m.real, position_m.imag + y_m, z_m)
            for y_m in (-0.2, 0.2)
            for z_m in (top_m - 0.6, top_m)
        ]
    )
    return [*pixels.min(axis=0), *pixels.max(axis=0)]


def count_people(camera, heading_rad, list_heads, speed_m_s=None):
    """Return the time and the number of kept people of each image.

    The bus passes STOP_M at 3 s with speed_m_s, or by default stops there. list_heads takes the
    time and the bus's position, and returns the position and the height of each head.
    """
    times_s, counts, random = np.arange(0, 6, 0.1), [], np.random.default_rng(0)
    for time_s in times_s:
        travel_m = speed_m_s * (time_s - 3) if speed_m_s else -(max(3 - time_s, 0) ** 2)
        bus_m = STOP_M + travel_m * np.exp(1j * heading_rad)
        heads_px = [project_head(*item) for item in list_heads(time_s, bus_m)]
        boxes_px = np.array([project_body(bus_m, (12, 2.5, 3.1), heading_rad), *heads_px])
        edges = (boxes_px + random.normal(0, 0.5, boxes_px.shape)) / (SIZE_PX * 2)
        boxes = Boxes(edges, np.full(len(edges), 0.8), ["bus"] + len(heads_px) * ["person"])
        counts.append(
            [item["class"] for item in camera.locate_boxes(boxes, time_s)].count("person")
        )
    return times_s, np.array(counts)


@pytest.mark.parametrize("heading_rad", [1.2, 2.5, np.pi, 3.8, 4.7])
def test_driver_of_a_bus_that_has_arrived_is_no_pedestrian(tmp_path, heading_rad):
    def list_heads(_, bus_m):
        return [(bus_m + DRIVER_OFFSET_M * np.exp(1j * heading_rad), 2.3)]

    times_s, counts = count_people(build_camera(tmp_path), heading_rad, list_heads)
    assert not counts[times_s > 1.5].any()


@pytest.mark.parametrize("bus_speed_m_s", [None, 1.4, 4])
@pytest.mark.parametrize("speed_m_s", [0, 1.4, -1.4])
def test_half_hidden_pedestrians_beside_a_bus_are_kept(tmp_path, speed_m_s, bus_speed_m_s):
    def list_heads(time_s, _):
        return [(STOP_M - 2 + 1j * (y_m + speed_m_s * (time_s - 3)), 1.75) for y_m in (-3, 0, 3)]

    _, counts = count_people(build_camera(tmp_path), np.pi / 2, list_heads, bus_speed_m_s)
    assert set(counts) == {3}


def test_pedestrian_who_appears_as_the_driver_vanishes_is_kept(tmp_path):
    def list_heads(time_s, bus_m):
        return [(bus_m + 1j * DRIVER_OFFSET_M, 2.3) if time_s < 4 else (STOP_M - 1.6 + 5.4j, 1.75)]

    times_s, counts = count_people(build_camera(tmp_path), np.pi / 2, list_heads)
    assert not counts[(times_s > 1.5) & (times_s < 4)].any() and counts[times_s >= 4].all()
