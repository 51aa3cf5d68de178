"""Approaches and stop lines from the tracks of a skewed intersection with three legs."""

import cmath
import json
import math
import random

import msgspec
import numpy as np
import pytest

from polefuse.maps.proposals import SIGHTING, propose_features
from tests.support.adapters.virtual_signal import build_context
from tests.support.maps import build_map, format_collection, read_change

# By the heading of its traffic in degrees, the distance of a leg's stop line from the centre.
STOP_LINES_M = {10: 12.0, 190: 18.0, 130: None}


def generate_sightings(direction, lateral_m, stop_m, noise):
    """A car of 4 m drives from 150 m before the centre to 40 m after it, and stops at stop_m."""
    along_m, waited_s = -150.0, 0.0
    for step in range(1000):
        is_waiting = stop_m is not None and along_m + 2 >= -stop_m and waited_s < 10
        position_m = complex(-stop_m - 2 if is_waiting else along_m, lateral_m)
        position_m += complex(noise.gauss(0, 0.2), noise.gauss(0, 0.2))
        yield (step / 5, position_m * direction, 10 * direction * (not is_waiting), 4)
        along_m, waited_s = along_m + 2 * (not is_waiting), waited_s + is_waiting / 5
        if along_m > 40:
            return


def test_proposal_fits_the_lanes_and_the_first_vehicles_of_the_queues():
    rows, noise = [], random.Random(1)
    for leg, (heading_deg, line_m) in enumerate(STOP_LINES_M.items(), 1):
        for index in range(24):
            # Some are second in the queue, and a few wait beyond the line to turn.
            offset_m = (0.5, 0.5, 7, 0.5, 7, -6)[index % 6] + noise.gauss(0, 0.3)
            direction = cmath.rect(1, math.radians(heading_deg))
            stop_m, lateral_m = line_m and line_m + offset_m, (-1.6, -4.8)[index % 2]
            for sighting in generate_sightings(direction, lateral_m, stop_m, noise):
                rows.append((*sighting, 100 * leg + index))
    for sighting in generate_sightings(-1j, 0, None, noise):  # One track makes no approach.
        rows.append((*sighting, 0))
    sightings = np.array(sorted(rows, key=lambda row: row[0]), SIGHTING)
    assert not list(propose_features(build_context(), sightings[:0]))
    features = json.loads(msgspec.json.encode(list(propose_features(build_context(), sightings))))
    assert read_change(format_collection(features)).arrays
    approaches = build_map(features).approaches
    assert [item.name for item in approaches] == ["west", "east", "south"]
    for approach, (heading_deg, line_m) in zip(approaches, STOP_LINES_M.items(), strict=True):
        assert math.degrees(approach.heading_rad) % 360 == pytest.approx(heading_deg, abs=3)
        assert approach.polygon.area == pytest.approx(6.4 * (150 - (line_m or 15)), rel=0.05)
        actual_m = approach.stop_line and -approach.measure_distance_m(0, 0)
        assert actual_m == (line_m and pytest.approx(line_m, abs=0.5))
