"""An acceptor's votes, of which a live frame needs only the last few."""

from bisect import bisect_right
from collections.abc import Iterable

from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.requests import AcceptRecord, PromiseRecord
from polefuse.storage.values import Ballot

# The start, the stop and the ballot of a record, and the record.
Vote = tuple[int, int, Ballot, PromiseRecord | AcceptRecord]


class VoteList:
    """items is in the order of insertion. No vote covers a frame before first_frame."""

    def __init__(self, votes: Iterable[Vote] = ()) -> None:
        self.items: list[Vote] = []
        self.first_frame = MAX_FRAME
        self._max_stops: list[int] = []  # by index, the highest stop up to that item
        self.replace_tail(0, votes)

    def list_tail(self, frame: int) -> list[Vote]:
        """Return the items from the first one that covers frame or a later frame."""
        return self.items[bisect_right(self._max_stops, frame) :]

    def replace_tail(self, frame: int, votes: Iterable[Vote]) -> None:
        """Replace the items of list_tail(frame) with votes."""
        items, max_stops = self.items, self._max_stops
        index = bisect_right(max_stops, frame)
        del items[index:], max_stops[index:]
        for vote in votes:
            items.append(vote)
            max_stops.append(max_stops[-1] if max_stops and max_stops[-1] > vote[1] else vote[1])
            if vote[0] < self.first_frame:
                self.first_frame = vote[0]
