from random import Random

import pytest

from polefuse.replication.consensus.vote_list import VoteList
from polefuse.storage.requests import PromiseRecord
from polefuse.storage.values import Ballot


def build_vote(start, stop):
    ballot = Ballot(1, 0, 0)
    return start, stop, ballot, PromiseRecord(ballot, start, stop)


def test_tail_of_a_live_frame_omits_the_earlier_frames():
    votes = VoteList(build_vote(frame, frame + 1) for frame in range(100))
    assert votes.list_tail(98) == [build_vote(98, 99), build_vote(99, 100)]
    assert votes.list_tail(100) == []


@pytest.mark.parametrize("seed", range(5))
def test_tail_has_every_later_vote_after_replacements_in_any_order(seed):
    random, votes, expected = Random(seed), VoteList(), []
    for newest_frame in range(20, 300):
        start = newest_frame - random.choice((0, 0, 1, 3, 20))
        vote = build_vote(start, start + random.choice((1, 1, 1, 30)))
        votes.replace_tail(
            start, [*(old for old in votes.list_tail(start) if old[0] != start), vote]
        )
        expected = [*(old for old in expected if old[0] != start), vote]
        assert votes.items == expected and votes.first_frame <= min(expected)[0]
        frame = random.randrange(newest_frame + 30)
        assert {old for old in expected if old[1] > frame} <= {*votes.list_tail(frame)}
