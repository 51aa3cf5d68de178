"""One replica (node 0) whose peers are scripted, for the safeguards that faults rarely exercise."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from polefuse.constants import (
    FRAME_PERIOD_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.replication import messages
from polefuse.replication.consensus.voters import FENCED_WEIGHT, UNFENCED_WEIGHT
from polefuse.replication.interface import Instant, Permit
from polefuse.replication.limits import (
    EPOCH_HORIZON_FRAMES,
    EPOCH_LEAD_FRAMES,
    PLAN_SCOPE_FRAMES,
    ROUND_TIMEOUT_NS,
)
from polefuse.replication.replica import Replica
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage.executor import Storage
from polefuse.storage.requests import (
    EpochsRecord,
    LoadVotes,
    ReadHistory,
    StorageCompletion,
)
from polefuse.storage.values import Ballot, Epoch, Owner, Span, Value
from tests.support.replication.acceptor import CONFIGURATION, FRAME, IDENTITY, ScriptedGroup

# The first frame whose plan belongs to an epoch that FRAME decides.
FIRST_PLANNING_FRAME = FRAME + EPOCH_LEAD_FRAMES - PLAN_SCOPE_FRAMES


@pytest.fixture
def group():
    group = ScriptedGroup()
    group.send_heartbeat(1)
    group.send_heartbeat(2)
    return group


def test_fence_is_the_highest_frame_of_both_peers():
    group = ScriptedGroup()
    group.send_heartbeat(1)
    group.send_heartbeat(2, highest_frame=FRAME)
    assert [group.request_vote(FRAME), group.request_vote(FRAME + 1)] == [
        FENCED_WEIGHT,
        UNFENCED_WEIGHT,
    ]


@pytest.mark.parametrize(
    "fields", [{"sealed_frame": FRAME}, {"echoed_incarnation": 3}, {"epoch_checksum": 9}]
)
def test_inconclusive_second_report_leaves_the_clock_bound(fields):
    group = ScriptedGroup()
    group.send_heartbeat(1)
    group.send_heartbeat(2, **fields)
    assert [group.request_vote(FRAME + 13), group.request_vote(FRAME + 14)] == [
        FENCED_WEIGHT,
        UNFENCED_WEIGHT,
    ]


@pytest.mark.parametrize(
    ("fields", "is_searched"),
    [({}, True), ({"sealed_frame": FRAME}, False), ({"echoed_incarnation": 3}, False)],
)
def test_local_files_are_searched_only_after_two_conclusive_reports(fields, is_searched):
    group = ScriptedGroup()
    group.send_heartbeat(1, known_bounds=[])
    group.send_heartbeat(2, known_bounds=[], **fields)
    group.replica.handle_timer(group.now)
    group.collect_messages()
    assert any(isinstance(item, ReadHistory) for item in group.storage_requests) == is_searched


def test_no_fence_is_learned_before_the_first_decision():
    group = ScriptedGroup()
    echo = messages.Echo(IDENTITY.incarnation, group.now_ns, 0)
    for node in (1, 2):
        group.send_message(node, messages.Heartbeat(replace(group.summary, incarnation=5), echo))
    assert group.request_vote(FRAME + 50) == FENCED_WEIGHT


def test_no_promise_is_made_for_a_future_frame(group):
    prepare = messages.Prepare(1, Ballot(99, 1, 5), FRAME + 2, FRAME + 3)
    group.now_ns += FRAME_PERIOD_NS - 1
    assert group.send_message(1, prepare, messages.Promise) == []
    group.now_ns += 1
    assert len(group.send_message(1, prepare, messages.Promise)) == 1


@pytest.mark.parametrize(
    ("incarnations", "weight", "delay_ns", "is_decided"),
    [
        ([5], UNFENCED_WEIGHT, 0, True),
        ([5], FENCED_WEIGHT, 0, False),
        ([5], UNFENCED_WEIGHT, ROUND_TIMEOUT_NS, False),
        ([5, 6], UNFENCED_WEIGHT, 0, False),
        ([6, 5], UNFENCED_WEIGHT, 0, False),
    ],
)
def test_peer_vote_counts_only_if_unfenced_recent_and_not_superseded(
    group, incarnations, weight, delay_ns, is_decided
):
    group.now_ns += MILLISECOND_NS
    for incarnation in incarnations:
        group.send_heartbeat(1, incarnation=incarnation)
    group.now_ns += delay_ns
    frame, ballot = group.now_ns // FRAME_PERIOD_NS, Ballot(0, 1, 5)
    span, checksum = Span(frame, frame + 1, Value(b"x")), group.summary.epoch_checksum
    group.send_message(1, messages.Accepted(ballot, frame, weight, 5, is_proven=True))
    group.send_message(1, messages.Accept(1, ballot, span, (0, 1), 1, checksum, is_witnessed=True))
    assert bool(group.decisions) == is_decided


def test_seal_blocks_the_possible_epoch_until_its_frame_is_decided(group):
    seal = messages.Seal(1, FRAME)
    assert group.send_message(1, seal, messages.Sealed) == [messages.Sealed(FRAME)]
    assert group.send_message(1, replace(seal, frame=FRAME + 1), messages.Sealed) == []
    assert group.send_message(1, replace(seal, members=(0, 1, 3)), messages.Sealed) == []
    assert group.send_message(1, seal, messages.Sealed) == [messages.Sealed(FRAME)]
    assert group.request_vote(FIRST_PLANNING_FRAME - 1) == UNFENCED_WEIGHT
    assert group.request_vote(FIRST_PLANNING_FRAME) == 0
    group.announce_value(FRAME, Value(b"no change"))
    assert group.request_vote(FIRST_PLANNING_FRAME) == UNFENCED_WEIGHT


def test_plan_without_a_known_epoch_keeps_its_settings_and_pauses_the_votes(group):
    epoch = Epoch(FRAME + 1, replace(CONFIGURATION, revision=2))
    group.send_message(1, messages.Epochs([Epoch(0, CONFIGURATION), epoch]))
    value = Value(b"x", b"plan", author=Owner(1, 5), plan_revision=1, revision=1)
    group.announce_value(FRAME, value, [epoch])
    [decision] = group.decisions
    assert decision.plan == b"plan"
    assert group.replica.get_planned_epoch(decision, FRAME + 3).configuration.revision == 1
    assert group.request_vote(FRAME + EPOCH_HORIZON_FRAMES, revision=2) == 0
    assert group.request_vote(FRAME + EPOCH_HORIZON_FRAMES + 1, revision=2) == UNFENCED_WEIGHT


def test_first_value_is_not_learned_from_another_first_epoch(group):
    spans = [Span(FRAME, FRAME + 1, Value(b"x"))]
    group.send_message(1, messages.Decided(1, group.summary.epoch_checksum + 1, spans))
    assert group.decisions == []


def test_votes_and_values_follow_the_known_epochs(group):
    epoch = Epoch(FRAME + EPOCH_LEAD_FRAMES, replace(CONFIGURATION, revision=2))
    group.announce_value(0, Value(b"first"))
    group.announce_value(FRAME + 1, Value(b"after an unknown epoch"), [epoch])
    assert group.decisions == []
    group.announce_value(FRAME, Value(b"change", next_epoch=epoch), [epoch])
    assert group.request_vote(FIRST_PLANNING_FRAME, revision=1) == 0
    assert group.request_vote(FIRST_PLANNING_FRAME, revision=2) == UNFENCED_WEIGHT


@pytest.mark.parametrize(
    ("owner", "expected_outcomes"), [(IDENTITY, {b"first"}), (Owner(0, 76), set())]
)
def test_only_the_named_incarnation_skips_phase_one_and_only_once(group, owner, expected_outcomes):
    group.announce_value(FRAME - PLAN_LEAD_FRAMES, Value(b"x", next_owner=owner))
    group.replica.propose_outcome(group.now, FRAME, b"first", b"", IDENTITY)
    group.now_ns += ROUND_TIMEOUT_NS
    group.replica.handle_timer(group.now)
    group.replica.propose_outcome(group.now, FRAME, b"second", b"", IDENTITY)
    assert {
        item.span.value.outcome for item in group.collect_messages(messages.Accept)
    } == expected_outcomes


@pytest.mark.parametrize(
    ("delay_ns", "is_decided"), [(ROUND_TIMEOUT_NS - 1, True), (ROUND_TIMEOUT_NS, False)]
)
def test_vote_counts_only_until_the_round_times_out(group, delay_ns, is_decided):
    group.announce_value(FRAME - PLAN_LEAD_FRAMES, Value(b"x", next_owner=IDENTITY))
    group.replica.propose_outcome(group.now, FRAME, b"y", b"", IDENTITY)
    accepted = messages.Accepted(
        group.collect_messages(messages.Accept)[0].ballot, FRAME, UNFENCED_WEIGHT, is_proven=True
    )
    group.now_ns += delay_ns
    group.send_message(1, accepted)
    assert (group.decisions[-1].frame == FRAME) == is_decided


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.binary(max_size=60), st.integers(0, 20))
def test_malformed_message_is_dropped(suffix, prefix_size):
    group = ScriptedGroup()
    prefix = messages.encode_message(
        messages.Decided(1, 1, [Span(FRAME, FRAME + 1, Value(bytes(99)))])
    )
    group.replica.receive_message(group.now, 1, prefix[:prefix_size] + suffix)
    assert (group.collect_messages(), group.decisions) == ([], [])


def test_target_needs_three_distinct_members():
    with pytest.raises(ValueError, match=r"3 distinct nodes, got \(0, 1, 1\)"):
        ScriptedGroup(replace(CONFIGURATION, members=(0, 1, 1)))


def test_restart_does_not_restore_a_dropped_first_epoch():
    now, kept_epoch = Instant(0, 0), Epoch(0, CONFIGURATION)
    records = [
        EpochsRecord([Epoch(0, replace(CONFIGURATION, revision=3))]),
        EpochsRecord([kept_epoch]),
    ]
    replica = Replica(IDENTITY, 0, 0, CONFIGURATION, now)
    replica.complete_storage(now, StorageCompletion(LoadVotes(), records=records))
    assert replica.get_epoch(0) == kept_epoch


@pytest.mark.parametrize(
    ("empty_nodes", "nodes_with_data", "is_started"),
    [((1, 2), (), True), ((1,), (), False), ((1, 3), (), False), ((1, 2), (3,), False)],
)
def test_bootstrap_takes_three_empty_members_and_no_node_with_data(
    empty_nodes, nodes_with_data, is_started
):
    group = ScriptedGroup()
    group.replica = Replica(IDENTITY, 0, 0, CONFIGURATION, group.now)
    group.replica.apply_permit(group.now, Permit(history_id=0))
    group.storage = Storage(MemoryDisk())
    group.collect_messages()
    for node in nodes_with_data:
        group.send_heartbeat(node)
    for node in empty_nodes:
        group.send_heartbeat(node, epoch_checksum=0)
    assert (group.replica.get_epoch(0) is not None) == is_started


@pytest.mark.parametrize(("frame", "is_witness"), [(FRAME + 1, False), (FRAME + 2, True)])
def test_frame_before_the_start_gets_a_vote_only_in_a_round_with_its_promise(frame, is_witness):
    group = ScriptedGroup(history_id=9)
    for node in (1, 2):
        group.send_heartbeat(node)
    group.now_ns += 3 * FRAME_PERIOD_NS
    accept = messages.Accept(1, Ballot(1, 1, 5), Span(frame, frame + 1, Value(b"x")))
    assert bool(group.send_message(1, accept, messages.Accepted)) == is_witness
    accept = replace(accept, promised_incarnations=(5, IDENTITY.incarnation))
    [vote] = group.send_message(1, accept, messages.Accepted)
    assert vote.weight == (UNFENCED_WEIGHT if is_witness else FENCED_WEIGHT)
