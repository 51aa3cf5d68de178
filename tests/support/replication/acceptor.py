"""Shared helpers for the tests of acceptor."""

from msgspec.structs import replace

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.replication import messages
from polefuse.replication.interface import Instant, Permit
from polefuse.replication.membership.epochs import EpochList
from polefuse.replication.replica import Replica
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.values import Ballot, Epoch, EpochSettings, Owner, Span, Value

FRAME = 1000

IDENTITY = Owner(0, 77)
CONFIGURATION = EpochSettings(1, (1, 2, 0), 250_000, 10**6, b"outage")


class ScriptedGroup:
    """Time starts at the capture of FRAME. With another history_id, node 0 has joined later."""

    def __init__(self, target=CONFIGURATION, history_id=0):
        self.now_ns = FRAME * FRAME_PERIOD_NS
        self.replica = Replica(IDENTITY, 0, 0, target, self.now)
        self.replica.apply_permit(self.now, Permit(history_id))
        self.storage = Storage(MemoryDisk())
        self.decisions = []
        self.storage_requests = []
        self.collect_messages()
        self.send_message(1, messages.Epochs([Epoch(0, CONFIGURATION)]))
        self.replica.choose_next_owner(self.now, FRAME, is_starved=True)
        self.summary = self.collect_messages(messages.Heartbeat)[0].summary

    @property
    def now(self):
        return Instant(self.now_ns, self.now_ns)

    def collect_messages(self, message_type=object):
        sent = []
        while (effects := self.replica.take_effects()) != type(effects)():
            sent += [
                message
                for item in effects.messages
                if item.node == 1
                for message in messages.decode_messages(item.payload)
            ]
            self.decisions += effects.decisions
            self.storage_requests += effects.storage_requests
            for completion in self.storage.execute_requests(effects.storage_requests):
                self.replica.complete_storage(self.now, completion)
        return [message for message in sent if isinstance(message, message_type)]

    def send_message(self, node, message, reply_type=object):
        self.replica.receive_message(self.now, node, messages.encode_message(message))
        return self.collect_messages(reply_type)

    def send_heartbeat(self, node, echoed_incarnation=IDENTITY.incarnation, **fields):
        summary = replace(
            self.summary,
            **{"incarnation": 5, "known_bounds": [0, 1], "highest_frame": FRAME - 5, **fields},
        )
        self.send_message(
            node, messages.Heartbeat(summary, messages.Echo(echoed_incarnation, self.now_ns, 0))
        )

    def request_vote(self, frame, revision=1):
        """Return the weight of node 0's vote, 100 ms after the capture of frame."""
        self.now_ns = (frame + 1) * FRAME_PERIOD_NS
        accept = messages.Accept(revision, Ballot(0, 1, 5), Span(frame, frame + 1, Value(b"x")))
        return sum(reply.weight for reply in self.send_message(1, accept, messages.Accepted))

    def announce_value(self, frame, value, later_epochs=()):
        epochs = EpochList()
        epochs.merge_epochs([Epoch(0, CONFIGURATION), *later_epochs])
        spans = [Span(frame, frame + 1, value)]
        self.send_message(1, messages.Decided(len(epochs.items), epochs.checksum, spans))
