"""Turns on a leg, outside the intersection, are not counted."""

import pytest

from tests.support.archive.scenes import MIDNIGHT, THROUGH, Archive, Scene


@pytest.mark.parametrize(
    "waypoints",
    [
        pytest.param(
            [(0, -50, -5), (4, -31, -5), (6, -28, 0), (8, -31, 5), (12, -50, 5)], id="U-turn"
        ),
        pytest.param([(0, -50, -2), (4, -24, -2), (5, -19.5, -7), (12, -19.5, -45)], id="driveway"),
    ],
)
def test_turn_before_the_intersection_is_not_counted(tmp_path, waypoints):
    scene, archive = Scene(), Archive(str(tmp_path))
    scene.add_user(MIDNIGHT + 100, waypoints)
    scene.add_user(MIDNIGHT + 300, THROUGH)
    archive.write_period(scene.list_outcomes, range(MIDNIGHT, MIDNIGHT + 600))
    assert [row["movement"] for row in archive.read_rows("minutes/passages")] == ["through"]
