"""Checks a trace against the promises. No checker looks inside a replica."""

from collections.abc import Callable, Iterator
from typing import Final

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, MILLISECOND_NS, PLAN_HORIZON_FRAMES
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.schedules.schedule import WARM_UP_NS, FaultKind
from polefuse.simulation.schedules.trace import (
    FIRST_FRAME,
    OUTAGE_OUTCOME,
    Delivery,
    Trace,
    get_capture_ns,
    get_frame,
)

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


def check_agreement(trace: Trace) -> Iterator[str]:
    """A frame has one outcome, plan, next owner and revision, in deliveries and in rereads."""
    first_deliveries = index_first_deliveries(trace)
    for delivery in trace.deliveries:
        first = first_deliveries[delivery.decision.frame]
        if (delivery.decision, delivery.revision) != (first.decision, first.revision):
            yield f"{delivery} differs from {first}"
    outcomes = {frame: item.decision.outcome for frame, item in first_deliveries.items()}
    for reread in trace.rereads:
        for frame, outcome in enumerate(reread.answer.outcomes, reread.answer.first_frame):
            if outcomes.setdefault(frame, outcome) != outcome:
                yield f"node {reread.node} read {outcome!r} for {frame}, not {outcomes[frame]!r}"


def check_validity(trace: Trace) -> Iterator[str]:
    """A delivered outcome is the outage outcome or was proposed for that frame."""
    for frame, delivery in index_first_deliveries(trace).items():
        outcome = delivery.decision.outcome
        if outcome != OUTAGE_OUTCOME and trace.proposed_frames.get(outcome) != frame:
            yield f"{outcome!r} was not proposed for frame {frame}"


def check_plans(trace: Trace) -> Iterator[str]:
    """A delivered plan was made with the budget of the frame that it plans."""
    first_deliveries = index_first_deliveries(trace)
    for frame, delivery in first_deliveries.items():
        planned = first_deliveries.get(frame + PLAN_HORIZON_FRAMES)
        if planned and delivery.decision.plan not in (b"", b"%d" % planned.revision):
            yield f"{delivery} plans a frame of revision {planned.revision}"


def check_durability(trace: Trace) -> Iterator[str]:
    """A proposed outcome is synced on two disks before it is delivered."""
    for frame, delivery in index_first_deliveries(trace).items():
        outcome = delivery.decision.outcome
        sync_times_ns = trace.sync_times_ns.get(outcome, {}).values()
        disk_count = sum(time_ns <= delivery.time_ns for time_ns in sync_times_ns)
        if outcome != OUTAGE_OUTCOME and disk_count < 2:
            yield f"frame {frame} was delivered when {disk_count} disks had synced it"


def check_stream_order(trace: Trace) -> Iterator[str]:
    """The frames of one incarnation's live stream only increase."""
    newest_frames: dict[int, int] = {}
    for delivery in trace.deliveries:
        if delivery.decision.frame <= newest_frames.get(delivery.incarnation, 0):
            yield f"{delivery} is out of order"
        newest_frames[delivery.incarnation] = delivery.decision.frame


def check_read_statuses(trace: Trace) -> Iterator[str]:
    """No read calls a saved frame missing or expires it early, and every final read succeeds."""
    first_deliveries = index_first_deliveries(trace)
    retention_frames = trace.schedule.retention_frames
    for reread in trace.rereads:
        frame, status = reread.answer.first_frame, reread.answer.status
        delivery = first_deliveries.get(frame)
        true_frame = min(frame, get_frame(delivery.time_ns)) if delivery else frame
        is_wrong = {
            ReadStatus.FOUND: frame < FIRST_FRAME,
            ReadStatus.BEFORE_START: frame >= FIRST_FRAME,
            ReadStatus.NOT_YET: delivery is not None and delivery.time_ns < reread.time_ns,
            ReadStatus.EXPIRED: true_frame >= get_frame(reread.time_ns) - retention_frames,
            ReadStatus.LOST: trace.restored_ns is None or reread.time_ns < trace.restored_ns,
            ReadStatus.UNKNOWN: reread.is_final,
        }
        if is_wrong[status]:
            yield f"wrong status in {reread}"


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
    check_durability,
    check_stream_order,
    check_read_statuses,
    check_convergence,
    check_deadlines,
)


def find_violations(trace: Trace) -> dict[str, str]:
    """Return the first violation of each checker that fails, by the checker's name."""
    first_violations = {checker.__name__: next(checker(trace), None) for checker in CHECKERS}
    return {name: text for name, text in first_violations.items() if text is not None}
