"""Figures that the herd and cut studies read from one sector's radio records."""

import numpy as np
import pyarrow.compute as pc

from benchmarks.accuracy.points import CUT_DURATION_S, CUT_START_S
from polefuse.constants import BUS, EVIDENCE_WINDOW_FRAMES, FRAMES_PER_SECOND, TOKENS_PER_POLE
from polefuse.evaluation.reading import open_buffer
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.simulation.world.labelled_tokens import get_token_object_ids, label_frame
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.sensors.state import NO_OBJECT


def _read_pole_table(simulation: SectorSimulation, name: str):
    """Return the table's rows of recorded frames, with their frame indices and pole rows."""
    datasets = open_buffer(simulation.records)
    frames = datasets["frames"].to_table()["frame"].to_numpy()
    is_recorded = (pc.field("frame") >= frames.min()) & (pc.field("frame") <= frames.max())
    table = datasets[name].to_table(filter=is_recorded)
    pole_rows = simulation.context.layout.pole_ids.searchsorted(table["pole"].to_numpy())
    return table, table["frame"].to_numpy() - frames.min(), pole_rows


def _tabulate_grants(simulation: SectorSimulation) -> tuple[np.ndarray, np.ndarray]:
    """Return [frame, pole] byte limits, and counts of named tokens plus wildcards."""
    context = simulation.context
    table, frame_indices, pole_rows = _read_pole_table(simulation, "grants")
    shape = 2, context.scenario.recorded_frame_count, context.layout.pole_count
    byte_limits, token_counts = np.zeros(shape, np.int64)
    byte_limits[frame_indices, pole_rows] = table["byte_limit"].to_numpy()
    named_counts = pc.list_value_length(table["token_indices"]).to_numpy()
    token_counts[frame_indices, pole_rows] = named_counts + table["wildcard_count"].to_numpy()
    return byte_limits, token_counts


def _count_token_bytes(simulation: SectorSimulation) -> dict[str, int]:
    """Split the token bytes sent by the true object of each token."""
    scenario, layout = simulation.context.scenario, simulation.context.layout
    table, frame_indices, pole_rows = _read_pole_table(simulation, "uploads")
    rows = np.arange(len(table)).repeat(pc.list_value_length(table["token_indices"]).to_numpy())
    rates = np.zeros((scenario.recorded_frame_count, layout.pole_count, TOKENS_PER_POLE), np.int64)
    token_indices = pc.list_flatten(table["token_indices"]).to_numpy()
    token_rates = pc.list_flatten(table["token_rates"]).to_numpy()
    rates[frame_indices[rows], pole_rows[rows], token_indices] = token_rates
    world = SectorWorld(scenario, layout.sector)
    for _ in range(WARM_UP_FRAMES):
        world.advance_frame()
    duplicate_bytes = bus_bytes = 0
    for frame_rates in rates.reshape(len(rates), -1):
        frame = world.advance_frame()
        object_ids = get_token_object_ids(frame).ravel()
        is_real = (frame_rates > 0) & (object_ids != NO_OBJECT)
        first_rows = np.unique(object_ids[is_real], return_index=True)[1]
        duplicate_bytes += int(np.delete(frame_rates[is_real], first_rows).sum())
        bus_bytes += int(frame_rates[label_frame(frame).class_index == BUS].sum())
    return {
        "token_bytes": int(rates.sum()),
        "duplicate_bytes": duplicate_bytes,
        "bus_bytes": bus_bytes,
    }


def measure_herd(simulation: SectorSimulation) -> dict[str, int]:
    """Return token bytes by object, and the fewest grants of an intersection in any window."""
    layout = simulation.context.layout
    is_member = layout.pole_intersection_rows[:, None] == np.arange(layout.intersection_count)
    grant_counts = np.sign(_tabulate_grants(simulation)[1]) @ is_member
    windows = np.lib.stride_tricks.sliding_window_view(grant_counts, EVIDENCE_WINDOW_FRAMES, 0)
    return _count_token_bytes(simulation) | {"min_window_grants": int(windows.sum(axis=2).min())}


def measure_cut(simulation: SectorSimulation) -> dict[str, list[int]]:
    """Return the cut poles' granted bytes per frame, and each one's frames until it is served."""
    scenario, layout = simulation.context.scenario, simulation.context.layout
    is_cut = select_poles(scenario, scenario.events[0])[layout.pole_ids]
    byte_limits, token_counts = _tabulate_grants(simulation)
    # A grant of one token may be a probe.
    is_served = token_counts[(CUT_START_S + CUT_DURATION_S) * FRAMES_PER_SECOND :, is_cut] > 1
    return {
        "granted_bytes": byte_limits[:, is_cut].sum(axis=1).tolist(),
        "unserved_frames": (is_served.cumsum(axis=0) == 0).sum(axis=0).tolist(),
    }
