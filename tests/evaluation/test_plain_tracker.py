import numpy as np

from polefuse.evaluation.areas import mark_inside_area
from polefuse.evaluation.baselines import count_objects
from polefuse.evaluation.plain_tracker import POINT_DTYPE, TrackerParameters, track_points
from polefuse.evaluation.scoring import compute_accuracy


def test_two_poles_with_old_images_give_one_current_track_per_object():
    frames, sources, lanes = np.indices((30, 2, 2)).reshape(3, -1)
    points = np.zeros(len(frames), POINT_DTYPE)
    points["direction"], points["variances_m2"], points["probability"] = 1, 0.04, 0.9
    points["source"], points["age_s"] = sources, 0.05 + 0.04 * sources
    points["position_m"] = 3 * (frames / 10 - points["age_s"]) + 0.8j * lanes
    tracks = track_points(points, 4 * np.arange(31), np.ones(30, bool), TrackerParameters())
    assert len(tracks) == 60 and set(tracks["id"]) == {0, 1}
    states = sorted(tracks["state"][-2:].tolist(), key=lambda state: state[1])
    np.testing.assert_allclose(states, [[8.7, 0, 3, 0], [8.7, 0.8, 3, 0]], atol=0.01)


def test_polygon_replaces_the_circle():
    polygon_m = np.array([0, 42, 42 + 10j, 10 + 10j, 10 + 20j, 20j])
    points_m = np.array([5 + 5j, 41 + 5j, 5 + 10j, 15 + 15j, -1 + 10j])
    for vertices_m in polygon_m, polygon_m[::-1]:
        assert mark_inside_area(points_m, vertices_m).tolist() == [True, True, True, False, False]
    objects = dict.fromkeys(("intersection", "frame", "class"), np.zeros(5, int))
    objects |= {"x_m": points_m.real, "y_m": points_m.imag, "score": np.full(5, 0.9)}
    truth = {name: values[:3] for name, values in objects.items()}
    assert compute_accuracy(count_objects(objects, truth, 0, {0: polygon_m})).mean_ap == 100
    assert compute_accuracy(count_objects(objects, truth, 0, {})).mean_ap == 50
