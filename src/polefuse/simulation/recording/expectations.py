"""Records of what a run should deliver: its frames, poles, budgets and ground truth."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, SECOND_NS
from polefuse.evaluation.columns import Columns
from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.event_targets import select_subscribers
from polefuse.simulation.replay.files import load_recording
from polefuse.simulation.replay.world import ReplayFrame, World
from polefuse.simulation.scenario import BaseEvent, StallSubscribers
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.site_history import find_sector
from polefuse.simulation.world.sector_world import WorldFrame

_SUBSCRIBER_RECOVERY_NS = SECOND_NS
# A node counts as faulty for this long after its fault ends, while it restarts and catches up.
_NODE_RECOVERY_NS = 3 * SECOND_NS
# A new budget or intersection must be in effect this long after its event.
_SITE_CHANGE_NS = 5 * SECOND_NS


def tabulate_truth(world_frame: WorldFrame | ReplayFrame, frame: int) -> dict[str, Columns]:
    """Return the columns of the tables of ground truth, by table name."""
    objects = world_frame.truth_objects
    velocities = {"vx_m_s": objects["velocity_x_m_s"], "vy_m_s": objects["velocity_y_m_s"]}
    tables = {"truth_objects": objects | velocities, "truth_hazards": world_frame.truth_hazards}
    return {
        name: {**columns, "frame": np.full(len(columns["intersection"]), frame)}
        for name, columns in tables.items()
    }


def advance_recorded_world(
    world: World, context: SectorContext, records: RecordBuffer
) -> WorldFrame | ReplayFrame:
    """Return the next frame of world, and record its ground truth."""
    world_frame = world.advance_frame()
    frame = context.warm_up_frame + world_frame.step
    if frame in context.recorded_frames:
        for name, columns in tabulate_truth(world_frame, frame).items():
            if len(columns["frame"]):
                records.append_rows(name, columns)
    if isinstance(world_frame, ReplayFrame):
        return world_frame.shift_views(context.layout.get_capture_ns(context.warm_up_frame))
    return world_frame


def _record_areas(records: RecordBuffer, context: SectorContext) -> None:
    if (directory := context.scenario.sensors.recording) is None:
        return
    for intersection, polygon_m in load_recording(directory).areas.items():
        if intersection in context.layout.intersection_ids:
            vertices = {"x_m": polygon_m.real, "y_m": polygon_m.imag}
            records.append_rows(
                "areas", {"intersection": [intersection] * len(polygon_m), **vertices}
            )


def record_expectations(
    records: RecordBuffer, context: SectorContext, resolved_nodes: Mapping[int, int]
) -> None:
    """Fill `areas`, `frames`, `sector_frames` and `poles`. resolved_nodes is by event index."""
    _record_areas(records, context)
    layout = context.layout
    frames = np.array(context.recorded_frames)
    capture_ns = frames * FRAME_PERIOD_NS + layout.phase_ns
    offsets_ns = capture_ns - context.start_ns
    intersection_counts, budget_bytes = _tabulate_site_changes(context, offsets_ns)
    indices, rows = np.nonzero(np.arange(layout.intersection_count) < intersection_counts[:, None])
    records.append_rows(
        "frames",
        {
            "intersection": layout.intersection_ids[rows],
            "sector": np.full(len(rows), layout.sector),
            "frame": frames[indices],
            "capture_ns": capture_ns[indices],
            "subscriber_stalled": _mark_stalled_subscribers(context, offsets_ns)[indices, rows],
        },
    )
    records.append_rows(
        "sector_frames",
        {
            "sector": np.full(len(frames), layout.sector),
            "frame": frames,
            "budget_bytes": budget_bytes,
            "multiple_faults": _count_faulty_replicas(context, resolved_nodes, offsets_ns) > 1,
            "expires_ns": capture_ns + context.site.retention_frames * FRAME_PERIOD_NS,
        },
    )
    records.append_rows(
        "poles",
        {
            "sector": np.full(layout.pole_count, layout.sector),
            "pole": layout.pole_ids,
            "intersection": layout.intersection_ids[layout.pole_intersection_rows],
        },
    )


def _tabulate_site_changes(
    context: SectorContext, offsets_ns: NDArray[np.int64]
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the number of intersections that must be served, and the budget, of each frame."""
    initial = find_sector(context.history.initial, context.sector.id)
    intersection_counts = np.full(len(offsets_ns), len(initial.intersections) if initial else 0)
    budget_bytes = np.full(len(offsets_ns), context.sector.budget_bytes)
    for offset_ns, target, _ in context.history.changes:
        if sector := find_sector(target, context.sector.id):
            is_requested = offsets_ns >= offset_ns
            budget_bytes[is_requested] = np.maximum(budget_bytes[is_requested], sector.budget_bytes)
            is_due = offsets_ns >= offset_ns + _SITE_CHANGE_NS
            budget_bytes[is_due] = sector.budget_bytes
            intersection_counts[is_due] = len(sector.intersections)
    return intersection_counts, budget_bytes


def _mark_affected_frames(
    event: BaseEvent, recovery_ns: int, offsets_ns: NDArray[np.int64]
) -> NDArray[np.bool_]:
    is_affected = offsets_ns >= event.start_offset_ns - DEADLINE_NS
    if event.end_offset_ns is not None:
        is_affected &= offsets_ns <= event.end_offset_ns + recovery_ns
    return is_affected


def _mark_stalled_subscribers(
    context: SectorContext, offsets_ns: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Return a mask indexed [frame, intersection]."""
    is_stalled = np.zeros((len(offsets_ns), context.layout.intersection_count), np.bool_)
    for event in context.scenario.events:
        if isinstance(event, StallSubscribers):
            is_selected = select_subscribers(context.scenario, event)
            is_affected = _mark_affected_frames(event, _SUBSCRIBER_RECOVERY_NS, offsets_ns)
            is_stalled |= np.outer(is_affected, is_selected[context.layout.intersection_ids])
    return is_stalled


def _count_faulty_replicas(
    context: SectorContext, resolved_nodes: Mapping[int, int], offsets_ns: NDArray[np.int64]
) -> NDArray[np.int64]:
    is_faulty = {item.node: np.zeros(len(offsets_ns), np.bool_) for item in context.sector.replicas}
    for event_index, node in resolved_nodes.items():
        if node in is_faulty:
            event = context.scenario.events[event_index]
            is_faulty[node] |= _mark_affected_frames(event, _NODE_RECOVERY_NS, offsets_ns)
    counts: NDArray[np.int64] = np.sum(list(is_faulty.values()), axis=0)
    return counts
