"""Forwards what a replica received from poles to the replicas that may fuse it."""

from collections.abc import Iterable
from typing import Final

import msgspec

from polefuse.constants import SECOND_NS
from polefuse.sector.collection import FrameCollection
from polefuse.wire.hello import Hello

# A replica without uploads shows the owner at this interval that it still hears poles.
_KEEPALIVE_RELAY_INTERVAL_NS: Final = SECOND_NS


class RelayMessage(msgspec.Struct, array_like=True, gc=False):
    """Authenticated uplink content. Peer links are encrypted, so it is in plaintext."""

    batch_ns: int = 0  # the sender has relayed everything that arrived before this time
    logs: dict[int, bytes] = msgspec.field(default_factory=dict)  # upload logs by frame
    hellos: list[Hello] = msgspec.field(default_factory=list)
    # From the replica that will close a frame: the frame's next batch.
    requested_batches_ns: dict[int, int] = msgspec.field(default_factory=dict)


encode_relay: Final = msgspec.msgpack.Encoder().encode
decode_relay: Final = msgspec.msgpack.Decoder(RelayMessage).decode


class _Route(msgspec.Struct, gc=False):
    """Where a frame's uploads go, and what has been sent there."""

    node: int
    log_count: int = 0  # of the collection's direct_logs
    batch_ns: int = 0


class Relay:
    """Builds each batch's messages to the replicas that close the frames."""

    def __init__(self, node: int) -> None:
        self._node = node
        self._routes: dict[int, _Route] = {}  # by frame
        self._hello_batch_ns = 0  # of the newest message with hellos

    def redirect_frame(self, frame: int, node: int) -> None:
        """Relay all uploads of frame to node, which may have taken it over."""
        if frame not in self._routes or self._routes[frame].node != node:
            self._routes[frame] = _Route(node)

    def build_batch(
        self,
        batch_ns: int,
        collections: Iterable[FrameCollection],
        owner_node: int | None,
        members: tuple[int, ...],
        hellos: list[Hello],
        is_shedding: bool = False,
    ) -> dict[int, RelayMessage]:
        """Return the messages of the batch at batch_ns, by node. collections is in frame order.

        hellos go to owner_node, or to all members if a pole has booted, since the owner may change.
        An open frame waits for every receiver, so it gets a message even if that is empty.
        """
        messages: dict[int, RelayMessage] = {}
        routes, self._routes = self._routes, {}
        for collection in collections:
            if collection.capture_ns > batch_ns and collection.frame not in routes:
                continue
            if collection.owner_node == self._node or not (
                collection.direct_logs or self._node in collection.plan.receivers
            ):
                continue
            frame, logs = collection.frame, collection.direct_logs
            route = self._routes[frame] = routes.get(frame) or _Route(collection.owner_node)
            is_due = route.batch_ns < collection.batch_ns <= batch_ns
            is_awaited = is_due and not (collection.is_closed or collection.plan.is_shed)
            if is_awaited or route.log_count < len(logs):
                message = messages.setdefault(route.node, RelayMessage(batch_ns))
                message.logs[frame] = b"".join(logs[route.log_count :])
                route.log_count, route.batch_ns = len(logs), batch_ns
        if not all(hello.is_clock_verified for hello in hellos):
            for node in set(members) - {self._node}:
                self._add_hellos(messages, batch_ns, node, hellos, is_urgent=True)
        elif hellos and owner_node is not None and owner_node != self._node:
            # With is_shedding, poles upload nothing for lack of grants, which the owner knows.
            is_urgent = not (is_shedding or all(hello.is_uploading for hello in hellos))
            self._add_hellos(messages, batch_ns, owner_node, hellos, is_urgent)
        return messages

    def _add_hellos(
        self,
        messages: dict[int, RelayMessage],
        batch_ns: int,
        owner_node: int,
        hellos: list[Hello],
        is_urgent: bool,
    ) -> None:
        """Relay hellos, unless they can wait and would need a message of their own."""
        is_due = abs(batch_ns - self._hello_batch_ns) >= _KEEPALIVE_RELAY_INTERVAL_NS
        if is_due or is_urgent or owner_node in messages:
            messages.setdefault(owner_node, RelayMessage(batch_ns)).hellos = hellos
            self._hello_batch_ns = batch_ns
