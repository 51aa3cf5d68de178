"""Receives the decisions that peers announce."""

from collections.abc import Callable

from polefuse.replication.learner import Learner
from polefuse.replication.limits import LIVE_FRAMES
from polefuse.replication.membership import Membership
from polefuse.replication.messages import Accept, Commit, Decided
from polefuse.replication.values import Span


class CommitReceiver:
    """Passes each announced span to learn_span, if this replica knows the epochs before it."""

    def __init__(
        self, membership: Membership, learner: Learner, learn_span: Callable[[Span], None]
    ) -> None:
        self._membership = membership
        self._learner = learner
        self._learn_span = learn_span
        self._uncommitted: dict[int, Accept] = {}  # the latest Accept of each live frame

    def observe_accept(self, message: Accept) -> None:
        """Keep a peer's Accept until its Commit."""
        self._uncommitted[message.span.start] = message
        if len(self._uncommitted) > LIVE_FRAMES:
            del self._uncommitted[min(self._uncommitted)]

    def receive_commit(self, _node: int, message: Commit) -> None:
        """Learn the value of an earlier Accept."""
        accept = self._uncommitted.pop(message.frame, None)
        # Another ballot's Accept may hold another value.
        if accept is not None and accept.ballot == message.ballot:
            self._receive_span(accept.span, message)

    def receive_decided(self, _node: int, message: Decided) -> None:
        """Learn the values in message."""
        for span in message.spans:
            self._receive_span(span, message)

    def _receive_span(self, span: Span, message: Commit | Decided) -> None:
        epochs, next_epoch = self._membership.epochs.items, span.value.next_epoch
        if message.epoch_checksum != self._membership.epochs.checksum:
            # The sender may hold another founding epoch.
            if not (epochs and self._learner.known.bounds):
                return
            # A known frame never hides an unknown epoch.
            is_new = next_epoch is not None and next_epoch.first_frame > epochs[-1].first_frame
            if message.epoch_count > len(epochs) + is_new:
                return
        self._learn_span(span)
