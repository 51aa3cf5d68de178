"""Plays a layout's detections through the production code, and records what each sensor saw."""

import cmath
import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from benchmarks.sensor_layouts.layouts import Layout, Sensor
from polefuse.config.layout import SectorLayout
from polefuse.constants import CAR, CLASS_NAMES, FRAME_PERIOD_NS, PEDESTRIAN, SECOND_NS
from polefuse.pole.detections import DetectionEncoder
from polefuse.wire.field_of_view import find_inner_points
from tests.support.sector_cluster import START_NS, Cluster

_WARM_UP_S = 3.0
_BUDGET_MBIT_S = 2.0
_LOSS_PROBABILITY = 0.02
_RADIO_DELAY_NS = 20_000_000
_SCORE_SIGMA = 0.4  # of log-odds, between road users and between images
_FALSE_LOG_ODDS = -0.5
_GHOST_LIFETIME_S = 4.0
_GHOST_PROBABILITY = 0.7  # that an image has it
_CLUTTER_RADIUS_M = 45.0


class Source(NamedTuple):
    """The cause of a detection."""

    position_m: complex
    velocity_m_s: complex
    class_index: int
    mean_log_odds: float


def list_corners(field_m: np.ndarray) -> list[tuple[float, float]]:
    return [(corner.real, corner.imag) for corner in field_m.tolist()]


class LayoutSite(Cluster):
    """One intersection. Times count from the end of the warm-up.

    Attributes:
        scores: By sensor index and road user index, the time and the score of each image of a
            working sensor that could detect that road user. A miss has a score of 0.
    """

    def __init__(self, scene: Layout) -> None:
        self.scene, self.scores = scene, defaultdict(list)
        self._random = random = np.random.default_rng([scene.seed, 1])
        positions_m, headings_rad = map(np.array, zip(*scene.poles, strict=True))
        pole_ids = np.arange(len(scene.poles))
        self.layout = SectorLayout(
            sector=0,
            phase_ns=0,
            intersection_ids=np.arange(1),
            intersection_xy_m=np.zeros((1, 2)),
            pole_ids=pole_ids,
            pole_intersection_rows=0 * pole_ids,
            pole_xy_m=np.column_stack([positions_m.real, positions_m.imag]),
            pole_heading_rad=headings_rad,
        )
        super().__init__("detections", budget_mbit_s=_BUDGET_MBIT_S, world=self)
        self.filter_uplink = self.filter_downlink = lambda _: (
            None if random.random() < _LOSS_PROBABILITY else _RADIO_DELAY_NS
        )
        self._encoders = [DetectionEncoder(self.bundle, pole) for pole in pole_ids.tolist()]
        self._image_indices, self._ghosts, self._is_removed = {}, defaultdict(list), False
        self._phases_s = random.uniform(0, 0.2, len(scene.sensors))
        self._is_affected = random.random(len(scene.users)) < scene.affected_share
        self._is_affected &= [user.class_index in scene.affected_classes for user in scene.users]
        shape = len(scene.sensors), len(scene.users)
        self._log_odds_offsets = random.normal(0, _SCORE_SIGMA, shape)

    def convert_time(self, time_s: float) -> int:
        return START_NS + round((_WARM_UP_S + time_s) * SECOND_NS)

    def get_time_s(self, frame: int) -> float:
        return (self.settings.layout.get_capture_ns(frame) - self.convert_time(0)) / SECOND_NS

    def is_faulty(self, index: int, time_s: float) -> bool:
        """Return whether the layout's fault affects sensor index at time_s."""
        scene = self.scene
        is_affected = index == scene.faulty_sensor
        if scene.fault == "knocked":
            is_affected = scene.sensors[index].pole == scene.sensors[scene.faulty_sensor].pole
        return is_affected and scene.fault != "none" and time_s >= scene.fault_start_s

    def convert_to_local(self, index: int, time_s: float, points_m: np.ndarray) -> np.ndarray:
        """Return points_m in the true coordinates of sensor index."""
        origin_m, heading_rad = self.scene.poles[self.scene.sensors[index].pole]
        heading_rad += self.scene.turn_rad * self.is_faulty(index, time_s)
        return (points_m - origin_m) * cmath.rect(1, -heading_rad)

    def find_faced_points(self, index: int, time_s: float, points_m: np.ndarray) -> np.ndarray:
        """Return which of points_m lie in the true field of sensor index."""
        if self.scene.fault == "removed" and self.is_faulty(index, time_s):
            return np.zeros(len(points_m), np.bool_)
        corners_m = list_corners(self.scene.sensors[index].field_m)
        return find_inner_points(corners_m, self.convert_to_local(index, time_s, points_m))

    def list_users(self, time_s: float) -> tuple[np.ndarray, np.ndarray]:
        """Return the indices and the positions of the road users that are present."""
        positions_m = np.array([user.get_position(time_s) for user in self.scene.users], complex)
        indices = np.flatnonzero(np.isfinite(positions_m))
        return indices, positions_m[indices]

    def _list_real_sources(self, index: int, time_s: float) -> list[tuple[int, Source]]:
        scene, sensor, sources = self.scene, self.scene.sensors[index], []
        indices, positions_m = self.list_users(time_s)
        is_faced = self.find_faced_points(index, time_s, positions_m)
        for user_index, position_m in zip(indices[is_faced], positions_m[is_faced], strict=True):
            user = scene.users[user_index]
            is_affected = sensor.is_affected and self._is_affected[user_index]
            if not (is_affected and time_s >= scene.condition_start_s):
                velocity_m_s = 100 * ((user.get_position(time_s + 0.01) or position_m) - position_m)
                log_odds = sensor.mean_log_odds + self._log_odds_offsets[index, user_index]
                source = Source(position_m, velocity_m_s, user.class_index, log_odds)
                sources.append((int(user_index), source))
        return sources

    def _draw_false_sources(self, index: int, time_s: float, mean_count: float) -> list[Source]:
        random, sources = self._random, []
        for _ in range(random.poisson(mean_count)):
            points_m = _CLUTTER_RADIUS_M * random.uniform(-1, 1, (20, 2)) @ [1, 1j]
            is_moving = self.scene.sensors[index].name == "radar" and random.random() < 0.5
            velocity_m_s = is_moving * cmath.rect(random.uniform(2, 12), random.uniform(0, 7))
            class_index = CAR if is_moving else random.choice([CAR, PEDESTRIAN])
            for point_m in points_m[self.find_faced_points(index, time_s, points_m)][:1]:
                sources.append(Source(point_m, velocity_m_s, class_index, _FALSE_LOG_ODDS))
        return sources

    def _list_false_sources(self, index: int, time_s: float) -> list[Source]:
        sensor, random = self.scene.sensors[index], self._random
        turnover = 1 / (sensor.rate_hz * _GHOST_LIFETIME_S)
        self._ghosts[index] = [
            item._replace(position_m=item.position_m + item.velocity_m_s / sensor.rate_hz)
            for item in self._ghosts[index]
            if random.random() > turnover
        ] + self._draw_false_sources(index, time_s, sensor.ghost_count * turnover)
        ghosts = [item for item in self._ghosts[index] if random.random() < _GHOST_PROBABILITY]
        return ghosts + self._draw_false_sources(index, time_s, sensor.clutter_count)

    def _detect_source(self, index: int, time_s: float, source: Source) -> dict:
        sensor, noise = self.scene.sensors[index], self._random.normal(size=4).tolist()
        local_m = self.convert_to_local(index, time_s, source.position_m)
        detection = {
            "x_m": float(local_m.real + sensor.noise_m * noise[0]),
            "y_m": float(local_m.imag + sensor.noise_m * noise[1]),
            "score": float(expit(source.mean_log_odds + _SCORE_SIGMA * noise[2])),
            "class": CLASS_NAMES[source.class_index],
        }
        if sensor.name == "radar":
            sight_m = source.position_m - self.scene.poles[sensor.pole][0]
            speed_m_s = (source.velocity_m_s * sight_m.conjugate()).real / max(abs(sight_m), 0.1)
            detection["radial_speed_m_s"] = float(speed_m_s + 0.15 * noise[3])
        return detection

    def _capture_image(self, index: int, sensor: Sensor, time_s: float) -> None:
        detections, encoder = [], self._encoders[sensor.pole]
        for user_index, source in self._list_real_sources(index, time_s):
            if is_detected := self._random.random() < sensor.detection_probability:
                detections.append(self._detect_source(index, time_s, source))
            if not self.is_faulty(index, time_s):
                score = detections[-1]["score"] if is_detected else 0.0
                self.scores[index, user_index].append((time_s, score))
        for source in self._list_false_sources(index, time_s):
            detections.append(self._detect_source(index, time_s, source))
        if sensor.is_declared:
            encoder.set_field_of_view(list_corners(sensor.field_m), sensor.name)
        encoder.submit_image(detections, self.convert_time(time_s), sensor.name)

    def _remove_sensor(self) -> None:
        """Restart the pole of the faulty sensor without it, or stop a pole that has no other."""
        pole, self._is_removed = self.scene.sensors[self.scene.faulty_sensor].pole, True
        self._encoders[pole] = DetectionEncoder(self.bundle, pole)
        if sum(sensor.pole == pole for sensor in self.scene.sensors) > 1:
            self.boot_pole(pole)
        else:
            del self.agents[pole]

    def _capture_frame(self) -> None:
        scene, now_s = self.scene, self.get_time_s(self.frame)
        if scene.fault == "removed" and now_s >= scene.fault_start_s and not self._is_removed:
            self._remove_sensor()
        for index, sensor in enumerate(scene.sensors):
            phase_s = self._phases_s[index]
            image_index = math.floor((now_s - sensor.delay_s - phase_s) * sensor.rate_hz)
            is_removed = self._is_removed and index == scene.faulty_sensor
            if image_index != self._image_indices.get(index) and not is_removed:
                self._image_indices[index] = image_index
                self._capture_image(index, sensor, phase_s + image_index / sensor.rate_hz)
        for pole, agent in self.agents.items():
            frame = agent.get_nearest_frame(self.read_clocks(pole))
            self._submit_frame(pole, frame, self._encoders[pole].encode_frame(frame))
        self.call_later(FRAME_PERIOD_NS, self._capture_frame)
