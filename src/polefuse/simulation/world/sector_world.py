"""One sector's traffic, as its poles encode it and as it really is."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.pole.encoder import EncodedFrame, EncoderOutput, NoView
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.world.degradations import DegradationSchedule
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.objects import RecordArray, TrafficSource
from polefuse.simulation.world.sensors.encoder import StandInEncoder, standardize_fields
from polefuse.simulation.world.sensors.model import SensorModel, build_sensor_model
from polefuse.simulation.world.sensors.sector_sensors import (
    SectorSensors,
    SensorFrame,
    find_truncated_poles,
    repeat_views,
)
from polefuse.simulation.world.sensors.token_indices import NO_CANDIDATE
from polefuse.simulation.world.traffic.generated_traffic import GeneratedTraffic
from polefuse.simulation.world.traffic.model import TRAFFIC_BEHAVIOURS, TrafficModel
from polefuse.simulation.world.trajectories import RecordedTraffic, load_trajectories
from polefuse.simulation.world.truth import Columns, build_truth

# (standardized fields [candidate, field], each token's row in them or NO_CANDIDATE, a random key)
# -> tokens [token, width]
TokenEncoder = Callable[[NDArray[np.float32], NDArray[np.int64], int], NDArray[np.float16]]

_RANDOM_STREAM = 0x3071
_LOCATION_RESOLUTION_M = np.float32(2)


def apply_view_flags(
    views: Iterable[EncodedFrame], is_blind: NDArray[np.bool_], is_truncated: NDArray[np.bool_]
) -> list[EncoderOutput]:
    """Return views with the poles in the masks is_blind and is_truncated marked as such."""
    outputs: list[EncoderOutput] = [
        view._replace(is_truncated=True) if is_view_truncated else view
        for view, is_view_truncated in zip(views, is_truncated.tolist(), strict=True)
    ]
    for row in np.flatnonzero(is_blind):
        outputs[row] = NoView.BLIND
    return outputs


class WorldFrame(NamedTuple):
    """One frame of a sector. Its arrays are never modified or reused afterwards."""

    step: int  # frames since the start of warm-up
    tokens: NDArray[np.float16]  # [pole, TOKENS_PER_POLE, token width]
    salience: NDArray[np.float32]  # [pole, TOKENS_PER_POLE]; 0 marks an unused token
    location_xy_m: NDArray[np.float32]  # [pole, TOKENS_PER_POLE, 2], coarse, pole-local
    truth_objects: Columns
    truth_hazards: Columns
    sensors: SensorFrame  # for labels and diagnostics; true values are as old as the pole's view
    is_blind: NDArray[np.bool_]  # [pole]; all tokens of a blind pole are unused
    is_truncated: NDArray[np.bool_]  # [pole]; nearby candidates alone outnumber the tokens

    def list_views(self) -> list[EncoderOutput]:
        """Return what each pole's encoder hands to its agent."""
        views = map(EncodedFrame, self.tokens, self.salience, self.location_xy_m)
        return apply_view_flags(views, self.is_blind, self.is_truncated)


def _gather_by_token(sensors: SensorFrame, field: str) -> NDArray[np.float32]:
    """Return a candidate field as [pole, token]. NO_CANDIDATE selects the appended 0."""
    values: NDArray[np.float32] = np.append(sensors.candidates[field], np.float32(0))
    return values[sensors.candidate_indices]


def _clear_tokens(sensors: SensorFrame, is_cleared: NDArray[np.bool_]) -> SensorFrame:
    """Return sensors with every token of the poles in the mask is_cleared unused."""
    indices = np.where(is_cleared[:, None], NO_CANDIDATE, sensors.candidate_indices)
    return sensors._replace(candidate_indices=indices)


class SectorWorld:
    """Produces a sector's frames in order. They depend only on the scenario and the step."""

    def __init__(
        self,
        scenario: Scenario,
        sector: int,
        encode_tokens: TokenEncoder | None = None,
        sensor_model: SensorModel | None = None,
        traffic_model: TrafficModel | None = None,
        create_traffic: Callable[[NDArray[np.float64]], TrafficSource] | None = None,
    ) -> None:
        """The models replace the scenario's sensors, traffic.condition and traffic.behaviour.

        create_traffic gets the intersections' centres, and replaces the scenario's traffic.
        """
        self.layout = build_sector_layout(scenario, sector)
        root = np.random.default_rng([_RANDOM_STREAM, sector, scenario.seed])
        traffic_generator, sensor_generator, self._appearance_generator = root.spawn(3)
        traffic_model = traffic_model or TRAFFIC_BEHAVIOURS[scenario.traffic.behaviour]
        sensor_model = sensor_model or build_sensor_model(scenario)
        self._traffic: TrafficSource
        if create_traffic:
            self._traffic = create_traffic(self.layout.intersection_xy_m)
        elif scenario.traffic.trajectories is None:
            self._traffic = GeneratedTraffic(
                scenario, self.layout, traffic_generator, traffic_model
            )
        else:
            samples, block_length_m = load_trajectories(scenario), scenario.site.block_length_m
            self._traffic = RecordedTraffic(samples, self.layout, block_length_m, {})
        self._degradations = DegradationSchedule(scenario, self.layout)
        self._sensors = SectorSensors(
            self.layout,
            sensor_model._replace(length_variation=traffic_model.length_variation),
            sensor_generator,
            self._degradations.max_delay_s,
        )
        self._encode_tokens = encode_tokens or StandInEncoder(sensor_model.measures_size)
        self._previous_views: tuple[SensorFrame, NDArray[np.float16]] | None = None
        self._next_step, self._range_m = 0, scenario.site.range_m

    def advance_frame(self) -> WorldFrame:
        """Return the next frame, beginning with step 0."""
        step = self._next_step
        self._next_step += 1
        objects = self._traffic.advance_step()
        degradations = self._degradations.compute_degradations(step)
        sensors, tokens = self._capture_views(objects, degradations, step)
        is_blind = degradations["is_blind"]
        if is_blind.any():
            sensors = _clear_tokens(sensors, is_blind)
            tokens = np.where(is_blind[:, None, None], np.float16(0), tokens)
        salience = _gather_by_token(sensors, "salience")
        position_xy_m = np.stack([_gather_by_token(sensors, name) for name in ("x_m", "y_m")], -1)
        location_xy_m = np.round(position_xy_m / _LOCATION_RESOLUTION_M) * _LOCATION_RESOLUTION_M
        truth = build_truth(self.layout, objects, self._range_m)
        flags = is_blind, find_truncated_poles(sensors)
        return WorldFrame(step, tokens, salience, location_xy_m, *truth, sensors, *flags)

    def _capture_views(
        self, objects: RecordArray, degradations: RecordArray, step: int
    ) -> tuple[SensorFrame, NDArray[np.float16]]:
        """Return each pole's latest view and its tokens."""
        sensors = self._sensors.observe_objects(objects, degradations, step)
        tokens = self._encode_tokens(
            standardize_fields(sensors.candidates),
            _clear_tokens(sensors, degradations["is_noise"]).candidate_indices.ravel(),
            int(self._appearance_generator.integers(2**63)),
        ).reshape(*sensors.candidate_indices.shape, -1)
        is_repeated = degradations["is_frozen"] | ~self._sensors.find_capturing_poles(step)
        if self._previous_views is not None and is_repeated.any():
            previous_sensors, previous_tokens = self._previous_views
            sensors = repeat_views(sensors, previous_sensors, is_repeated)
            tokens[is_repeated] = previous_tokens[is_repeated]
        self._previous_views = sensors, tokens
        return self._previous_views
