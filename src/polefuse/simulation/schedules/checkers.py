"""Checks a trace against the promises. No checker looks inside a replica."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import chain, pairwise
from typing import Final

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, MILLISECOND_NS, PLAN_LEAD_FRAMES
from polefuse.replication.clock.group_clock import MAX_STEP_NS
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.schedule import INITIAL_MEMBERS, WARM_UP_NS, FaultKind
from polefuse.simulation.schedules.trace import (
    FIRST_FRAME,
    OUTAGE_OUTCOME,
    DataLoss,
    Delivery,
    ServedOutcome,
    Trace,
    get_capture_ns,
    get_frame,
)
from polefuse.storage.frame_set import FrameSet

_MANIFEST_DELAY_NS: Final = 1500 * MILLISECOND_NS
_MAX_BLANK_FRAMES: Final = 4
_MAX_BLANK_FRAMES_BY_KIND: Final = {
    FaultKind.LOSE_POLES: 6,
    FaultKind.SKEW_CLOCK: 0,
    FaultKind.STALL_DISK: 0,
    FaultKind.FILL_DISK: 0,
}


def index_first_deliveries(trace: Trace) -> dict[int, Delivery]:
    """Return the earliest delivery of each frame."""
    return {delivery.decision.frame: delivery for delivery in reversed(trace.deliveries)}


def index_served_outcomes(trace: Trace) -> dict[int, ServedOutcome]:
    """Return the earliest delivery or successful read of each frame."""
    outcomes = [
        ServedOutcome(item.time_ns, item.node, item.decision.frame, item.decision.outcome)
        for item in trace.deliveries
    ]
    outcomes += chain.from_iterable(trace.publications.values())
    served = {item.frame: item for item in sorted(outcomes, reverse=True)}
    for time_ns, node, answer, _ in trace.rereads:
        for frame, outcome in enumerate(answer.outcomes, answer.first_frame):
            if frame not in served or time_ns < served[frame].time_ns:
                served[frame] = ServedOutcome(time_ns, node, frame, outcome)
    return served


def check_agreement(trace: Trace) -> Iterator[str]:
    """A frame has one outcome, plan, next owner and revision, in deliveries and in rereads."""
    first_deliveries = index_first_deliveries(trace)
    for delivery in trace.deliveries:
        first = first_deliveries[delivery.decision.frame]
        # A value for a range of past frames names neither an owner nor a revision.
        has_other_revision = delivery.decision.next_owner and delivery.revision != first.revision
        if delivery.decision != first.decision or has_other_revision:
            yield f"{delivery} differs from {first}"
    outcomes = {frame: item.decision.outcome for frame, item in first_deliveries.items()}
    for item in chain.from_iterable(trace.publications.values()):
        if outcomes.setdefault(item.frame, item.outcome) != item.outcome:
            yield f"{item} differs from {outcomes[item.frame]!r}"
    for reread in trace.rereads:
        for frame, outcome in enumerate(reread.answer.outcomes, reread.answer.first_frame):
            if outcomes.setdefault(frame, outcome) != outcome:
                yield f"node {reread.node} read {outcome!r} for {frame}, not {outcomes[frame]!r}"


def check_validity(trace: Trace) -> Iterator[str]:
    """A served outcome is the outage outcome or was proposed for that frame."""
    for _, _, frame, outcome in index_served_outcomes(trace).values():
        if outcome != OUTAGE_OUTCOME and trace.proposed_frames.get(outcome) != frame:
            yield f"{outcome!r} was not proposed for frame {frame}"


def check_plans(trace: Trace) -> Iterator[str]:
    """All delivered plans for a frame use one budget: that of the frame's own value."""
    first_deliveries = index_first_deliveries(trace)
    revisions = {
        key: item.revision for key, item in first_deliveries.items() if item.decision.author
    }
    for delivery in first_deliveries.values():
        for planned_frame, revision in _list_planned_revisions(delivery):
            if revisions.setdefault(planned_frame, revision) != revision:
                yield f"{delivery} plans a frame of revision {revisions[planned_frame]}"


def check_revisions(trace: Trace) -> Iterator[str]:
    """Only after a restart can a quorum lack an epoch, and only with lost data does it go back."""
    first_deliveries, newest_revision = index_first_deliveries(trace), 0
    for delivery in trace.deliveries:
        if not any(restart.time_ns < delivery.time_ns for restart in trace.restarts):
            used = [
                (delivery.decision.frame, delivery.revision),
                *_list_planned_revisions(delivery),
            ]
            for frame, revision in used:
                other = (
                    delivery if frame == delivery.decision.frame else first_deliveries.get(frame)
                )
                if other and revision != other.decided_revision:
                    yield f"{delivery} ignores the epoch of {other}"
    for _, delivery in sorted(first_deliveries.items()):
        if delivery.decision.author and not trace.data_losses:
            if delivery.revision < newest_revision:
                yield f"{delivery} follows a frame of revision {newest_revision}"
            newest_revision = delivery.revision


def _list_planned_revisions(delivery: Delivery) -> list[tuple[int, int]]:
    revisions = map(int, delivery.decision.plan.split())
    return list(enumerate(revisions, delivery.decision.frame + PLAN_LEAD_FRAMES))


def check_durability(trace: Trace) -> Iterator[str]:
    """An outcome is synced on two disks, each with a proof, before a stream or a read serves it."""
    proofs, proof_index = trace.proofs, 0
    proven_frames = defaultdict[int, FrameSet](FrameSet)  # by node
    for time_ns, node, frame, outcome in sorted(index_served_outcomes(trace).values()):
        while proof_index < len(proofs) and (proof := proofs[proof_index]).time_ns <= time_ns:
            proven_frames[proof.node].add_range(proof.start, proof.stop)
            proof_index += 1
        disk_count = sum(item <= time_ns for item in trace.sync_times_ns.get(outcome, {}).values())
        if outcome != OUTAGE_OUTCOME and disk_count < 2:
            yield f"node {node} served frame {frame} when {disk_count} disks had synced it"
        if (proof_count := sum(frame in frames for frames in proven_frames.values())) < 2:
            yield f"node {node} served frame {frame} when {proof_count} disks had a proof"


def check_stream_order(trace: Trace) -> Iterator[str]:
    """The frames of one incarnation's live stream only increase."""
    newest_frames: dict[int, int] = {}
    for delivery in trace.deliveries:
        if delivery.decision.frame <= newest_frames.get(delivery.incarnation, 0):
            yield f"{delivery} is out of order"
        newest_frames[delivery.incarnation] = delivery.decision.frame
    for publications in trace.publications.values():
        for previous, item in pairwise(publications):
            if item.frame <= previous.frame:
                yield f"{item} is published out of order"


def check_stream_gaps(trace: Trace) -> Iterator[str]:
    """With a single fault, the live streams of the other nodes skip and hold no frame."""
    published = {item[:3] for item in chain.from_iterable(trace.publications.values())}
    schedule, newest_frames = trace.schedule, dict[int, int]()
    healthy_nodes = {*INITIAL_MEMBERS}.difference(fault.node for fault in schedule.faults)
    healthy_nodes.intersection_update(*(change.members for change in schedule.changes))
    for delivery in trace.deliveries if schedule.is_single_fault else ():
        frame, node = delivery.decision.frame, delivery.node
        if node in healthy_nodes and newest_frames.get(node, frame) < frame - 1:
            yield f"{delivery} follows frame {newest_frames[node]}"
        if node in healthy_nodes and (delivery.time_ns, node, frame) not in published:
            yield f"{delivery} was not published at once"
        newest_frames[node] = frame


def check_read_statuses(trace: Trace) -> Iterator[str]:
    """No read calls a saved frame missing or expires it early, and every final read succeeds."""
    served_outcomes = index_served_outcomes(trace)
    retention_frames = trace.schedule.retention_frames
    for reread in trace.rereads:
        frame, status = reread.answer.first_frame, reread.answer.status
        delivery = served_outcomes.get(frame)
        true_frame = min(frame, get_frame(delivery.time_ns)) if delivery else frame
        # Saturated workers decide frames early, which the application holds until their capture.
        is_early = trace.schedule.is_saturated and frame == get_frame(reread.time_ns) + 1
        is_served = delivery is not None and delivery.time_ns < reread.time_ns and not is_early
        is_wrong = {
            ReadStatus.FOUND: frame < FIRST_FRAME,
            ReadStatus.BEFORE_START: frame >= FIRST_FRAME,
            ReadStatus.NOT_YET: is_served,
            ReadStatus.EXPIRED: true_frame >= get_frame(reread.time_ns) - retention_frames,
            ReadStatus.LOST: False,  # see check_lost_frames
            ReadStatus.UNKNOWN: reread.is_final,
        }
        if is_wrong[status]:
            yield f"wrong status in {reread}"


def check_lost_frames(trace: Trace) -> Iterator[str]:
    """A frame reads as lost only after a restore or with under two witnesses.

    One that was served does so only if every disk that had a proof of it then has lost data.
    """
    served_outcomes = index_served_outcomes(trace)
    for reread in trace.rereads:
        if reread.answer.status is not ReadStatus.LOST:
            continue
        frame, time_ns = reread.answer.first_frame, reread.time_ns
        if not trace.is_restored(time_ns) and _count_restarted_nodes(trace, frame, time_ns) < 2:
            yield f"two processes have witnessed the frame of {reread}"
        elif (served := served_outcomes.get(frame)) and served.time_ns < time_ns:
            losses = [loss for loss in trace.data_losses if loss.time_ns <= time_ns]
            nodes = list_intact_voters(trace, served, losses)
            if proof_nodes := _list_intact_provers(trace, served, losses):
                yield f"nodes {proof_nodes} have a proof of the outcome of {reread}"
            elif {*nodes} - trace.proposers[served.outcome]:
                yield f"the votes of nodes {nodes} prove the result of {reread}"
            elif any(_has_saved_decision(trace, losses, node, frame) for node in nodes):
                yield f"one of nodes {nodes} has saved the decision of {reread}"
            elif _is_stored(trace, losses, served, time_ns):
                yield f"a history file holds the result of {reread}"


def _list_intact_provers(trace: Trace, served: ServedOutcome, losses: list[DataLoss]) -> set[int]:
    """Return the nodes that saved a proof before served, and keep it through losses."""
    return {
        node
        for time_ns, node, start, stop in trace.proofs
        if start <= served.frame < stop and time_ns <= served.time_ns
        if _is_kept(losses, node, time_ns)
    }


def _is_stored(trace: Trace, losses: list[DataLoss], served: ServedOutcome, time_ns: int) -> bool:
    """Return whether a node has stored the outcome, and served on until its manifest said so."""
    return any(
        item.node == node
        and _MANIFEST_DELAY_NS <= item.time_ns - sync_ns < 2 * _MANIFEST_DELAY_NS
        and item.time_ns < time_ns
        and not any(
            other.node == node and sync_ns <= other.time_ns <= item.time_ns
            for other in trace.restarts
        )
        and _is_kept(losses, node, sync_ns)
        and _is_kept(losses, node, item.time_ns)
        for node, sync_ns in trace.history_syncs[served.outcome]
        for item in trace.deliveries
    )


def list_intact_voters(trace: Trace, served: ServedOutcome, losses: list[DataLoss]) -> list[int]:
    """Return the nodes that synced the outcome before it was served, and keep it through losses."""
    return [
        node
        for node, sync_ns in trace.sync_times_ns[served.outcome].items()
        if sync_ns <= served.time_ns and _is_kept(losses, node, sync_ns)
    ]


def _count_restarted_nodes(trace: Trace, frame: int, time_ns: int) -> int:
    """Return how many nodes are no witnesses of frame by time_ns."""
    skews_ns = [item.amount for item in trace.schedule.faults if item.kind is FaultKind.SKEW_CLOCK]
    oldest_ns = get_capture_ns(frame) - min(max([0, *skews_ns]), MAX_STEP_NS) - 2 * FRAME_PERIOD_NS
    restarts = (item for item in trace.restarts if item.time_ns <= time_ns)
    return len({item.node for item in restarts if item.is_final or item.time_ns >= oldest_ns})


def _is_kept(losses: list[DataLoss], node: int, write_ns: int) -> bool:
    return not any(
        item.node == node and item.kept_ns <= write_ns <= item.time_ns for item in losses
    )


def _has_saved_decision(trace: Trace, losses: list[DataLoss], node: int, frame: int) -> bool:
    """Return whether one process of node has delivered frame, and synced a later vote since."""
    deliveries = [item for item in trace.deliveries if item.node == node]
    return any(
        _is_kept(losses, node, sync_ns)
        for first in deliveries
        if first.decision.frame == frame
        for later in deliveries
        if later.incarnation == first.incarnation
        and get_capture_ns(later.decision.frame) > first.time_ns
        and later.decision.author == (node, first.incarnation)
        and (sync_ns := trace.sync_times_ns[later.decision.outcome].get(node)) is not None
        and sync_ns <= later.time_ns
    )


def check_convergence(trace: Trace) -> Iterator[str]:
    """After the faults, all members get the whole history and the newest revision by themselves."""
    if trace.converged_ns is None:
        yield f"no convergence: {trace.final_statuses}"


def check_deadlines(trace: Trace) -> Iterator[str]:
    """With a single fault, every frame is delivered on time and few frames are blank."""
    if not trace.schedule.is_single_fault or trace.converged_ns is None:
        return
    first_deliveries = index_first_deliveries(trace)
    blank_count = 0
    for frame in range(get_frame(WARM_UP_NS - 2 * FRAME_PERIOD_NS), get_frame(trace.converged_ns)):
        if (delivery := first_deliveries.get(frame)) is None:
            yield f"frame {frame} was not delivered"
            continue
        blank_count += not delivery.decision.outcome.startswith(b"<result")
    for frame, delivery in first_deliveries.items():
        if (latency_ns := delivery.time_ns - get_capture_ns(frame)) > DEADLINE_NS:
            yield f"frame {frame} took {latency_ns / MILLISECOND_NS:.0f} ms"
    kinds = [fault.kind for fault in trace.schedule.faults]
    if blank_count > sum(_MAX_BLANK_FRAMES_BY_KIND.get(kind, _MAX_BLANK_FRAMES) for kind in kinds):
        yield f"{blank_count} frames were blank"


CHECKERS: Final[tuple[Callable[[Trace], Iterator[str]], ...]] = (
    check_agreement,
    check_validity,
    check_plans,
    check_revisions,
    check_durability,
    check_stream_order,
    check_stream_gaps,
    check_read_statuses,
    check_lost_frames,
    check_convergence,
    check_deadlines,
)


def find_violations(trace: Trace) -> dict[str, str]:
    """Return the first violation of each checker that fails, by the checker's name."""
    first_violations = {checker.__name__: next(checker(trace), None) for checker in CHECKERS}
    return {name: text for name, text in first_violations.items() if text is not None}
