"""Forwards what a replica received from poles to the replicas that may fuse it."""

from collections.abc import Sequence
from typing import Final

import msgspec

from polefuse.constants import FIRST_TAKEOVER_NS, MILLISECOND_NS, SECOND_NS
from polefuse.replication.limits import NEVER_NS
from polefuse.server.sector.collection import FrameCollection
from polefuse.wire.hello import Hello

# Standbys exchange their uploads if the frame is still undecided at this offset from capture.
EXCHANGE_OFFSET_NS: Final = FIRST_TAKEOVER_NS - 12 * MILLISECOND_NS
# A replica without uploads shows the owner at this interval that it still hears poles.
_KEEPALIVE_RELAY_INTERVAL_NS: Final = SECOND_NS


class RelayMessage(msgspec.Struct, array_like=True, gc=False):
    """Authenticated uplink content. Peer links are encrypted, so it is in plaintext."""

    batch_ns: int = 0  # the sender has relayed everything that arrived before this time
    logs: dict[int, bytes] = msgspec.field(default_factory=dict)  # upload logs by frame
    hellos: list[Hello] = msgspec.field(default_factory=list)
    # From an owner that keeps a frame open: the frame's next batch.
    requested_batches_ns: dict[int, int] = msgspec.field(default_factory=dict)


encode_relay: Final = msgspec.msgpack.Encoder().encode
decode_relay: Final = msgspec.msgpack.Decoder(RelayMessage).decode


class Relay:
    """Builds each batch's messages to owners, and the exchange between standbys."""

    def __init__(
        self,
        node: int,
        open_collections: Sequence[FrameCollection],
        unrelayed_collections: dict[int, FrameCollection],
    ) -> None:
        self.exchange_ns = NEVER_NS
        self._node, self._open, self._unrelayed = node, open_collections, unrelayed_collections
        self._exchange_frame = 0
        self._hello_batch_ns = 0  # of the newest message with hellos

    def build_batch(
        self, batch_ns: int, owner_node: int | None, members: tuple[int, ...], hellos: list[Hello]
    ) -> dict[int, RelayMessage]:
        """Return the messages of the batch at batch_ns, by node.

        hellos go to owner_node, or to all members if a pole has booted, since the owner may change.
        The owner of an open frame waits for every receiver, so it gets a message even if empty.
        """
        for collection in self._open:
            plan, is_due = collection.plan, collection.batch_ns <= batch_ns
            if (
                is_due
                and self._node in plan.receivers
                and not (collection.is_closed or plan.is_shed)
            ):
                self._unrelayed[collection.frame] = collection
        messages: dict[int, RelayMessage] = {}
        for frame, collection in self._unrelayed.items():
            if collection.owner_node != self._node:
                message = messages.setdefault(collection.owner_node, RelayMessage(batch_ns))
                message.logs[frame] = b"".join(collection.direct_logs[collection.relayed_count :])
                collection.relayed_count = len(collection.direct_logs)
        self._unrelayed.clear()
        if not all(hello.is_clock_verified for hello in hellos):
            for node in set(members) - {self._node}:
                self._add_hellos(messages, batch_ns, node, hellos)
        elif hellos and owner_node is not None and owner_node != self._node:
            self._add_hellos(messages, batch_ns, owner_node, hellos)
        return messages

    def schedule_exchange(self, finished_frame: int) -> None:
        """Set exchange_ns for the first frame that is neither decided nor exchanged."""
        first_frame = max(self._exchange_frame, finished_frame + 1)
        self._exchange_frame, self.exchange_ns = first_frame, NEVER_NS
        for collection in self._open:
            if collection.frame >= first_frame:
                self._exchange_frame = collection.frame
                self.exchange_ns = collection.capture_ns + EXCHANGE_OFFSET_NS
                break

    def build_exchange(self, members: tuple[int, ...]) -> dict[int, RelayMessage]:
        """Return, for the other standby, this replica's uploads of the frame at exchange_ns."""
        collection = next(item for item in self._open if item.frame == self._exchange_frame)
        self.schedule_exchange(collection.frame)
        # A takeover completes the proposal of a closed frame, and needs no uploads.
        if collection.is_closed or not collection.direct_logs:
            return {}
        message = RelayMessage(logs={collection.frame: b"".join(collection.direct_logs)})
        standbys = [node for node in members if node not in (self._node, collection.owner_node)]
        return dict.fromkeys(standbys, message)

    def _add_hellos(
        self, messages: dict[int, RelayMessage], batch_ns: int, owner_node: int, hellos: list[Hello]
    ) -> None:
        """Relay hellos, unless they only keep paths open and would need a message of their own."""
        is_due = abs(batch_ns - self._hello_batch_ns) >= _KEEPALIVE_RELAY_INTERVAL_NS
        is_urgent = not all(hello.is_uploading for hello in hellos)
        if is_due or is_urgent or owner_node in messages:
            messages.setdefault(owner_node, RelayMessage(batch_ns)).hellos = hellos
            self._hello_batch_ns = batch_ns
