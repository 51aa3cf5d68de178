import numpy as np

from polefuse.evaluation.tracks import TrackMeter


def build_table(rows, **constants):
    """Each row is a frame, an ID and x_m."""
    defaults = {"intersection": 0, "y_m": 0.0, "vx_m_s": 0.0, "vy_m_s": 0.0, "score": 0.9}
    defaults |= {"covariance_xx_m2": 0.04, "covariance_xy_m2": 0.0, "covariance_yy_m2": 0.04}
    table = {name: np.full(len(rows), value) for name, value in (defaults | constants).items()}
    frames, ids, x_m = np.reshape(rows, (-1, 3)).T
    return table | {"frame": frames.astype(int), "id": ids.astype(int), "x_m": x_m}


def measure_tracks(*windows, **constants):
    meter = TrackMeter()
    for objects, truth in windows:
        is_scored = np.ones(len(truth), bool)
        meter.add_frames(build_table(objects, **constants), build_table(truth), is_scored)
    return meter.get_statistics()


def test_new_id_after_a_gap_is_a_switch():
    windows = ([(0, 7, 0)], [(0, 1, 0)]), ([], [(1, 1, 0)]), ([(2, 8, 0)], [(2, 1, 0)]), ([], [])
    assert measure_tracks(*windows)[:2] == (1, 1)


def test_match_is_kept_while_another_prediction_is_nearer():
    objects = [(0, 7, 0), (0, 8, 1), (1, 7, 1), (1, 8, 0)]
    truth = [(0, 1, 0), (0, 2, 1), (1, 1, 0), (1, 2, 1)]
    assert measure_tracks((objects, truth))[:2] == (2, 0)


def test_exchanged_ids_are_two_switches():
    objects = [(0, 7, 0), (0, 8, 3), (1, 7, 3), (1, 8, 0)]
    truth = [(0, 1, 0), (0, 2, 3), (1, 1, 0), (1, 2, 3)]
    assert measure_tracks((objects, truth))[:2] == (2, 2)


def test_errors_count_confident_matches_only():
    window = [(0, 7, 0.48), (1, 7, 0.5), (2, 7, 2.1)], [(frame, 1, 0) for frame in range(3)]
    statistics = measure_tracks(window, vx_m_s=0.3, vy_m_s=0.4)
    assert (statistics.inside_ellipse_count, statistics.velocity_errors) == (1, {50: 2})
    assert measure_tracks(window, score=0.4).velocity_errors == {}
