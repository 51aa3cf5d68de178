"""Collects what a replica's roles want the caller to do."""

from collections import deque
from collections.abc import Iterable
from typing import Final

from polefuse.replication.interface import Effects, PeerMessage
from polefuse.replication.membership.epochs import EpochList
from polefuse.replication.messages import (
    Accept,
    Accepted,
    Bundle,
    Decided,
    Message,
    Receipt,
    encode_message,
)

_BUNDLED_TYPES: Final = (Accept, Accepted, Receipt, Decided)


class Outbox:
    """Roles only append. The Replica takes the effects and delivers the local messages."""

    def __init__(self, node: int, epochs: EpochList) -> None:
        self.effects = Effects()
        self.local_messages: deque[Message] = deque()
        self._node = node
        # By node: the type, the index in effects.messages and the payloads of its latest message.
        self._latest: dict[int, tuple[type, int, list[bytes]]] = {}
        self._epochs = epochs

    def send_message(self, nodes: Iterable[int], message: Message, is_bulk: bool = False) -> None:
        """Send message to nodes, which may include this replica."""
        payload = b""
        for node in nodes:
            if node == self._node:
                self.local_messages.append(message)
            else:
                payload = payload or encode_message(message, self._epochs.history_id)
                self._add_payload(node, type(message), payload, is_bulk)

    def _add_payload(self, node: int, kind: type, payload: bytes, is_bulk: bool) -> None:
        """Shed frames are proposed together, and share each message of their rounds."""
        messages, latest = self.effects.messages, self._latest.get(node)
        if latest and latest[0] is kind and kind in _BUNDLED_TYPES and not is_bulk:
            _, index, payloads = latest
            payloads.append(payload)
            bundle = encode_message(Bundle(payloads), self._epochs.history_id)
            messages[index] = PeerMessage(node, bundle, is_bulk)
        else:
            if not is_bulk:
                self._latest[node] = kind, len(messages), [payload]
            messages.append(PeerMessage(node, payload, is_bulk))

    def take_effects(self) -> Effects:
        """Return the effects since the previous call."""
        effects, self.effects = self.effects, Effects()
        self._latest.clear()
        return effects
