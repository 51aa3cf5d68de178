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


def list_selections(get_delivered_frame, get_slow_replica):
    """Return the followed replicas by frame, as a sorted string."""
    selector, newest_frames, selections = ReplicaSelector(Random(0)), {}, [""]
    for frame in range(300):
        for replica in (selected := selections[-1]):
            if (delivered := get_delivered_frame(replica, frame)) is not None:
                newest_frames[replica] = delivered
        if frame % 5 == 0:
            slow_replica = get_slow_replica(frame)
            selected = selector.select_replicas(
                "abc", newest_frames, frame / 10, slow_replica=slow_replica
            )
        selections.append("".join(sorted(selected)))
    return selections[1:]


def test_slow_replica_is_left_only_after_its_successor_is_opened():
    selections = list_selections(lambda _, frame: frame, lambda frame: "a" * (100 <= frame < 200))
    assert selections[:200] == ["ab"] * 100 + ["abc"] * 5 + ["bc"] * 95
    assert selections[200] == "abc" and selections[-1] == "ab"


def test_slow_replica_does_not_stand_in_for_a_dead_one():
    selections = list_selections(
        lambda replica, frame: None if replica == "a" and frame > 50 else frame,
        lambda frame: "b" * (frame >= 100),
    )
    assert selections[90] == "abc" and set(selections[100:]) == {"ac"}


def test_slow_replica_is_followed_while_no_other_one_delivers():
    selections = list_selections(
        lambda replica, frame: frame if replica == "b" or frame <= 100 else None, lambda _: "b"
    )
    assert selections == ["ac"] * 105 + ["abc"] * 195
