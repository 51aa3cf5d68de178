"""The choice of replicas for a live subscription, in virtual time."""

from random import Random

import pytest

from polefuse.client.replica_selection import ReplicaSelector


def list_spare_frames(get_delivered_frame, get_route=lambda frame: "abc", seed=0):
    """Return the frames at which all replicas are selected. Only followed replicas deliver."""
    selector, newest_frames, selected, spare_frames = ReplicaSelector(Random(seed)), {}, "", []
    for frame in range(400):
        for replica in selected:
            if (delivered := get_delivered_frame(replica, frame)) is not None:
                newest_frames[replica] = delivered
        if frame % 5 == 0:
            selected = selector.select_replicas(get_route(frame), newest_frames, frame / 10)
            assert selected[:2] == get_route(frame)[:2]
        if len(selected) == 3:
            spare_frames.append(frame)
    return spare_frames


def test_healthy_pair_needs_no_spare():
    assert list_spare_frames(lambda replica, frame: frame - (replica == "b")) == []


@pytest.mark.parametrize("faulty", "ab")
@pytest.mark.parametrize("lag_frames", [None, 2])
def test_spare_covers_a_silent_or_lagging_replica_after_a_jittered_delay(faulty, lag_frames):
    def get_delivered_frame(replica, frame):
        if replica == faulty and 100 < frame <= 200:
            return lag_frames and frame - lag_frames
        return frame

    runs = [list_spare_frames(get_delivered_frame, seed=seed) for seed in range(40)]
    assert {frames[0] for frames in runs} == {110, 115, 120, 125}
    assert all(frames == list(range(frames[0], 250)) for frames in runs)


def test_spare_opens_without_delay_when_both_replicas_are_silent():
    frames = list_spare_frames(lambda replica, frame: frame if replica == "c" else min(frame, 100))
    assert frames == list(range(105, 400))


def test_replica_that_a_new_route_demotes_is_followed_until_its_successor_is_healthy():
    frames = list_spare_frames(
        lambda replica, frame: None if replica == "d" and frame <= 200 else frame,
        lambda frame: "abc" if frame < 100 else "dab",
    )
    assert frames == list(range(100, 250))


def test_spare_covers_two_equally_slow_paths():
    def get_delivered_frame(replica, frame):
        return frame if replica == "c" or frame < 100 else max(frame - 5, 99)

    assert 300 in list_spare_frames(get_delivered_frame)


def test_brief_delay_of_all_replicas_opens_no_spare():
    for seed in range(40):
        assert list_spare_frames(lambda _, frame: frame - 3 * (frame % 50 == 0), seed=seed) == []
