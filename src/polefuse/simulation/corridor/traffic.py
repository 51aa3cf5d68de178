"""A running SUMO process."""

import cmath
import contextlib
import io
import math
import tempfile
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Final, NamedTuple
from xml.etree.ElementTree import parse

import numpy as np
import traci
from traci import constants

from polefuse.constants import CLASS_NAMES, FRAME_PERIOD_S
from polefuse.simulation.corridor.network import BLOCK_LENGTH_M, PHASES, Corridor, find_program
from polefuse.simulation.world.objects import (
    CLASS_HEIGHTS_M,
    CLASS_LENGTHS_M,
    CLASS_WIDTHS_M,
    OBJECT_DTYPE,
    RecordArray,
)

OBSERVED_RADIUS_M: Final = 230.0  # beyond the range of an advance radar
_VARIABLES: Final = (constants.VAR_POSITION, constants.VAR_ANGLE, constants.VAR_SPEED)
# The vehicles that depart earlier meet empty roads, and are not counted.
_WARM_UP_S: Final = 60.0


class SignalState(NamedTuple):
    greens: Collection[int]
    yellows: Collection[int]


class Delays(NamedTuple):
    """The mean time that a trip has lost against free flow, including any wait to enter."""

    bus_s: float
    other_s: float
    bus_count: int
    other_count: int
    unfinished_count: int


class SumoTraffic:
    """The caller closes it."""

    def __init__(self, corridor: Corridor, seed: int, step_s: float = FRAME_PERIOD_S) -> None:
        self._stack = contextlib.ExitStack()
        self._trips_path = Path(
            self._stack.enter_context(tempfile.TemporaryDirectory()), "trips.xml"
        )
        command = [
            *(find_program("sumo"), f"-n={corridor.network_path}", f"--seed={seed}"),
            *(f"-r={corridor.get_routes_path(seed)}", f"--tripinfo-output={self._trips_path}"),
            *("--tripinfo-output.write-unfinished", "--tripinfo-output.write-undeparted"),
            *(f"--step-length={step_s}", "--default.action-step-length=0.5"),
            *("--step-method.ballistic", "--time-to-teleport=-1", "--lanechange.duration=3"),
            *("--no-step-log", "--no-warnings", "--xml-validation=never"),
        ]
        with contextlib.redirect_stdout(io.StringIO()):  # It prints each attempt to connect.
            traci.start(command, label=(label := str(id(self))))
        self._sumo = traci.getConnection(label)
        self._process_stack = self._stack.enter_context(contextlib.ExitStack())
        self._process_stack.callback(self._sumo.close)
        self._link_phases = [self._list_link_phases(key) for key in range(corridor.signal_count)]
        self._states = [""] * corridor.signal_count
        self._classes: dict[str, int] = {}  # by vehicle ID
        self._is_subscribed = False

    def close(self) -> None:
        """End the process."""
        self._stack.close()

    def set_signals(self, states: Sequence[SignalState]) -> None:
        """Show states, by signal, from now on."""
        for index, (greens, yellows) in enumerate(states):
            phases = self._link_phases[index]
            text = "".join(
                "G" if key in greens else "y" if key in yellows else "r" for key in phases
            )
            if text != self._states[index]:
                self._sumo.trafficlight.setRedYellowGreenState(f"m{index}", text)
                self._states[index] = text

    def advance_to(self, time_s: float) -> None:
        """Simulate until time_s."""
        self._sumo.simulationStep(time_s)

    def list_objects(self) -> list[RecordArray]:
        """Return by signal the OBJECT_DTYPE rows around it, relative to its centre."""
        junctions, arrays = self._sumo.junction, []
        for index in range(len(self._states)):
            if not self._is_subscribed:
                domain = constants.CMD_GET_VEHICLE_VARIABLE
                junctions.subscribeContext(f"m{index}", domain, OBSERVED_RADIUS_M, _VARIABLES)
            vehicles = junctions.getContextSubscriptionResults(f"m{index}")
            rows = [
                self._convert_vehicle(key, index, *map(item.get, _VARIABLES))
                for key, item in vehicles.items()
            ]
            arrays.append(np.array(rows, OBJECT_DTYPE))
        self._is_subscribed = True
        return arrays

    def finish_run(self) -> Delays:
        """End the process, and return the delays. An unfinished trip counts as it stands."""
        self._process_stack.close()
        trips = [item.attrib for item in parse(self._trips_path).getroot()]
        delays_s: dict[bool, list[float]] = {True: [], False: []}
        for trip in trips:
            wait_s, depart_s = float(trip["departDelay"]), float(trip["depart"])
            if depart_s < 0 or depart_s - wait_s >= _WARM_UP_S:
                delays_s[trip["vType"] == "bus"].append(float(trip["timeLoss"]) + wait_s)
        buses, others = delays_s.values()
        means_s = (sum(items) / len(items) if items else math.nan for items in (buses, others))
        unfinished_count = sum(float(trip["arrival"]) < 0 for trip in trips)
        return Delays(next(means_s), next(means_s), len(buses), len(others), unfinished_count)

    def _list_link_phases(self, index: int) -> list[int]:
        starts = (f"m{index - 1}", f"s{index}", f"m{index + 1}", f"n{index}")
        lanes = self._sumo.trafficlight.getControlledLanes(f"m{index}")
        return [PHASES[starts.index(lane.partition("_")[0])] for lane in lanes]

    def _convert_vehicle(
        self, key: str, index: int, front_m: tuple[float, float], angle_deg: float, speed_m_s: float
    ) -> tuple[float, ...]:
        if (kind := self._classes.get(key)) is None:
            kind = self._classes[key] = CLASS_NAMES.index(self._sumo.vehicle.getTypeID(key))
        axis, length_m = cmath.rect(1, math.radians(90 - angle_deg)), CLASS_LENGTHS_M[kind]
        centre_m = complex(*front_m) - axis * length_m / 2 - index * BLOCK_LENGTH_M
        pose = centre_m.real, centre_m.imag, cmath.phase(axis)
        size_m = length_m, CLASS_WIDTHS_M[kind], CLASS_HEIGHTS_M[kind]
        # Each intersection sees another object, since the simulated poles stand on a grid.
        object_id = int(key) * len(self._states) + index
        return object_id, kind, *pose, speed_m_s * axis.real, speed_m_s * axis.imag, *size_m
