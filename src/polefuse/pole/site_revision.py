"""Decides which hello replies state the site's current replicas and bundles."""

from polefuse.config.pole_file import ReplicaAddress
from polefuse.pole.hello_schedule import SentHello
from polefuse.wire.downlink import HelloReply


class RevisionFilter:
    """Follows the highest revision, until first replies to hellos show that a restore lowered it.

    One replica that states a lower revision may only lag. The revision has fallen if a replica
    states a lower one than it did before, or if all replicas state a lower one.
    """

    def __init__(self) -> None:
        self._revision = 0
        self._replicas: tuple[ReplicaAddress, ...] = ()
        self._confirmed_ns = 0  # monotonic arrival time of the newest reply with _revision
        self._node_revisions: dict[int, int] = {}  # by node, the highest since the last fall
        self._lower_nodes: set[int] = set()  # have stated a lower revision since _confirmed_ns
        self._fall_ns = 0  # on the group clock; earlier announcements predate the restore

    @property
    def is_in_doubt(self) -> bool:
        """Whether a replica has stated a lower revision, and none has contradicted it since."""
        return bool(self._lower_nodes)

    def accept_reply(self, monotonic_ns: int, reply: HelloReply, sent: SentHello | None) -> bool:
        """Record reply, and return whether it is current. sent is the hello it first answers."""
        if sent is None and reply.departure_ns < self._fall_ns:
            return False
        if reply.revision < self._revision:
            if sent is None or sent.monotonic_ns <= self._confirmed_ns:
                return False
            self._lower_nodes.add(sent.node)
            is_unanimous = self._lower_nodes.issuperset(item.node for item in self._replicas)
            if not (is_unanimous or reply.revision < self._node_revisions.get(sent.node, 0)):
                return False
            self._node_revisions, self._fall_ns = {}, reply.departure_ns
        self._revision, self._replicas = reply.revision, reply.replicas
        self._confirmed_ns, self._lower_nodes = monotonic_ns, set()
        if sent is not None:
            self._node_revisions[sent.node] = reply.revision
        return True
