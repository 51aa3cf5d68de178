"""A pole tells a restore from a replica that lags, and from a reply that was delayed."""

from polefuse.config.pole_file import ReplicaAddress
from polefuse.pole.hello_schedule import SentHello
from polefuse.pole.site_revision import RevisionFilter
from polefuse.wire.downlink import HelloReply

REPLICAS = tuple(ReplicaAddress(node, "127.0.0.1", 7400) for node in range(3))


def submit_reply(revisions, node, revision, sent_ns, arrival_ns):
    reply = HelloReply(0, sent_ns, sent_ns, (), revision, REPLICAS)
    return revisions.accept_reply(arrival_ns, reply, SentHello(node, sent_ns))


def test_two_lagging_replicas_do_not_lower_the_revision():
    revisions = RevisionFilter()
    for index in range(9):
        node = index % 3
        assert submit_reply(revisions, node, 4 if node else 5, 2 * index, 2 * index + 1) == (
            node == 0
        )


def test_only_a_reply_to_a_later_hello_lowers_the_revision():
    revisions = RevisionFilter()
    assert submit_reply(revisions, 0, 5, sent_ns=20, arrival_ns=21)
    assert not submit_reply(revisions, 0, 4, sent_ns=10, arrival_ns=22)
    assert submit_reply(revisions, 0, 4, sent_ns=30, arrival_ns=31)


def test_all_replicas_together_lower_an_announced_revision():
    revisions = RevisionFilter()
    assert revisions.accept_reply(1, HelloReply(None, 0, 0, (), 5, REPLICAS), None)
    accepted = [submit_reply(revisions, node, 2, 10 + node, 11 + node) for node in range(3)]
    assert accepted == [False, False, True]
