"""Figures that the herd and cut studies read from one sector's radio records."""

import numpy as np
import pyarrow.compute as pc

from benchmarks.accuracy.points import CUT_DURATION_S, CUT_START_S
from polefuse.constants import EVIDENCE_WINDOW_FRAMES, FRAMES_PER_SECOND
from polefuse.evaluation.reading import open_buffer
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.virtual.sector_simulation import SectorSimulation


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


def measure_herd(simulation: SectorSimulation) -> dict[str, int]:
    """Return the fewest grants of an intersection in any window."""
    layout = simulation.context.layout
    is_member = layout.pole_intersection_rows[:, None] == np.arange(layout.intersection_count)
    grant_counts = np.sign(_tabulate_grants(simulation)[1]) @ is_member
    windows = np.lib.stride_tricks.sliding_window_view(grant_counts, EVIDENCE_WINDOW_FRAMES, 0)
    return {"min_window_grants": int(windows.sum(axis=2).min())}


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
