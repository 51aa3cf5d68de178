"""The positions of a simulated sector's intersections and poles."""

import math

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.simulation.replay.files import POLE_DTYPE, load_recording
from polefuse.simulation.scenario import POLES_PER_INTERSECTION, Scenario
from polefuse.simulation.world.objects import RecordArray

# Corners run anticlockwise from the north-east.
_CORNER_SIGNS = np.array([(1.0, 1.0), (-1.0, 1.0), (-1.0, -1.0), (1.0, -1.0)])
# Close to the golden section of the frame period, which spreads any number of sectors evenly.
_PHASE_INCREMENT_NS = 61 * MILLISECOND_NS


def compute_grid_indices(intersection_count: int) -> NDArray[np.int64]:
    """Return [intersection, 2] east and north indices on a near-square grid."""
    column_count = math.ceil(math.sqrt(intersection_count))
    north, east = np.divmod(np.arange(intersection_count), column_count)
    return np.column_stack((east, north))


def list_poles(scenario: Scenario) -> RecordArray:
    """Return the site's POLE_DTYPE rows. A simulated pole faces the centre of its intersection."""
    if scenario.sensors.recording is not None:
        return load_recording(scenario.sensors.recording).poles
    poles: RecordArray = np.empty(POLES_PER_INTERSECTION * scenario.site.intersections, POLE_DTYPE)
    poles["pole"] = np.arange(len(poles))
    poles["intersection"], corners = np.divmod(poles["pole"], POLES_PER_INTERSECTION)
    signs = _CORNER_SIGNS[corners]
    poles["x_m"], poles["y_m"] = signs.T * scenario.site.pole_offset_m
    poles["heading_rad"] = np.arctan2(-signs[:, 1], -signs[:, 0])
    return poles


def list_pole_ids(scenario: Scenario) -> list[int]:
    return list(list_poles(scenario)["pole"].tolist())


def build_sector_layout(scenario: Scenario, sector: int) -> SectorLayout:
    """Return the sector's geometry."""
    intersection_ids = np.array(scenario.get_intersection_ids(sector), np.int64)
    count = len(intersection_ids)
    centres = compute_grid_indices(count).astype(np.float64) * scenario.site.block_length_m
    poles = list_poles(scenario)
    poles = poles[np.isin(poles["intersection"], intersection_ids)]
    rows = poles["intersection"] - intersection_ids[0]
    return SectorLayout(
        sector=sector,
        phase_ns=sector * _PHASE_INCREMENT_NS % FRAME_PERIOD_NS,
        intersection_ids=intersection_ids,
        intersection_xy_m=centres,
        pole_ids=poles["pole"].copy(),
        pole_intersection_rows=rows,
        pole_xy_m=centres[rows] + np.column_stack([poles["x_m"], poles["y_m"]]),
        pole_heading_rad=poles["heading_rad"].copy(),
    )
