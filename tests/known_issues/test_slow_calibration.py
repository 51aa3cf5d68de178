"""A latency that is found late. Until then, no result names the pole."""

from tests.support.fusion.delayed_views import create_pedestrians, fuse_views
from tests.support.fusion.proposals import find_faulty_poles
from tests.support.fusion.scenes import Scene
from tests.support.known_issues import mark_known_issue


@mark_known_issue("300 ms moves such a pedestrian by 0.2 m, which is less than the sensors' noise")
def test_latency_is_found_from_pedestrians_alone_within_30_s():
    scene = Scene([])
    for step in range(1, 301):
        fuse_views(scene, [create_pedestrians(step, item, 0.7) for item in (0, 0.3, 0, 0)])
    assert find_faulty_poles(scene.fusion.pole_health)[1]
