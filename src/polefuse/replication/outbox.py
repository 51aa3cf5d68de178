"""Collects what a replica's roles want the caller to do."""

from collections import deque
from collections.abc import Iterable

from polefuse.replication.interface import Effects, PeerMessage
from polefuse.replication.membership.epochs import EpochList
from polefuse.replication.messages import Message, encode_message


class Outbox:
    """Roles only append. The Replica takes the effects and delivers the local messages."""

    def __init__(self, node: int, epochs: EpochList) -> None:
        self.effects = Effects()
        self.local_messages: deque[Message] = deque()
        self._node = node
        self._epochs = epochs

    def send_message(self, nodes: Iterable[int], message: Message, is_bulk: bool = False) -> None:
        """Send message to nodes, which may include this replica."""
        payload = b""
        for node in nodes:
            if node == self._node:
                self.local_messages.append(message)
            else:
                payload = payload or encode_message(message, self._epochs.history_id)
                self.effects.messages.append(PeerMessage(node, payload, is_bulk))

    def take_effects(self) -> Effects:
        """Return the effects since the previous call."""
        effects, self.effects = self.effects, Effects()
        return effects
