"""Plain detection lists with known truth, through the real encoder, agent, planner and fusion."""

import cmath
import math
from collections import Counter
from typing import NamedTuple

import numpy as np

from polefuse.config.layout import SectorLayout
from polefuse.constants import BUS, CLASS_NAMES, FRAME_PERIOD_NS, SECOND_NS
from polefuse.fusion.sizes import CLASS_SIZES_M
from polefuse.pole.detections import DetectionEncoder
from tests.support.fusion.signal_traffic import DIRECTIONS, STOP_LINE_M, generate_traffic
from tests.support.sector_cluster import START_NS, Cluster

OPTIONAL_FIELDS = ("heading", "speed", "size")
_WARM_UP_S = 3.0
_INTERSECTION_SPACING_M = 500.0
_SENSOR_RANGE_M = 60.0
_CHECKED_RADIUS_M = 38.0
# A road user must be published after this time in a view, and two periods of the slowest sensor.
_CONFIRMATION_S = 0.5
_MAX_ERROR_M = 1.5
_MIN_TRAVEL_M = 5.0  # in view, after which a vehicle's heading must be known


class Case(NamedTuple):
    """Each pole draws its rate and its delay from the values here."""

    seed: int = 0
    duration_s: float = 30.0
    intersection_count: int = 1
    pole_count: int = 4
    outward_count: int = 0  # of poles that look up one approach, instead of at the centre
    field_deg: float = 360.0
    scores: tuple = (0.9, 1.0)  # the range of a uniform distribution
    noise_m: float = 0.1
    rates_hz: tuple = (10.0,)
    delays_s: tuple = (0.0,)
    fields: tuple = ()  # of OPTIONAL_FIELDS
    miss_probability: float = 0.0  # per detection
    clutter_probability: float = 0.0  # that an image has a false detection at a random position
    green_s: float = 12.0
    bundle: str = "detections"
    # The poles take these sets of sensors in turn. A radar always measures the radial speed.
    sensor_names: tuple = (("camera",),)
    radar_rate_factor: float = 1.3  # relative to the pole's rate
    camera_range_m: float = _SENSOR_RANGE_M  # if it is shorter, a radar must cover the rest
    speed_noise_m_s: float = 0.15
    match_distance_m: float = 3.0  # of a road user and the object that reports it


class Sensor(NamedTuple):
    position_m: complex  # from the intersection's centre
    heading_rad: float
    rate_hz: float
    delay_s: float
    phase_s: float


def draw_case(seed, **values):
    """Return a random case, with values in place of the drawn ones."""
    random = np.random.default_rng(seed)
    lowest_score = random.choice([0.5, 0.5, 0.65, 0.85])
    return Case(
        seed,
        pole_count=int(random.integers(1, 9)),
        outward_count=int(random.choice([0, 0, 2, 4, 8, 8])),
        field_deg=float(random.choice([60, 90, 120, 180, 360])),
        scores=(float(lowest_score), min(1.0, float(lowest_score + random.choice([0.05, 0.5])))),
        noise_m=float(random.choice([0.05, 0.1, 0.25, 0.5])),
        rates_hz=tuple(random.choice([2, 3, 5, 7, 10, 15, 20], random.integers(1, 3)).tolist()),
        delays_s=tuple(random.choice([0, 0.05, 0.1, 0.2], 2).tolist()),
        fields=tuple(name for name in OPTIONAL_FIELDS if random.integers(2)),
    )._replace(**values)


def _place_sensor(random, case, index):
    direction = DIRECTIONS[index % 4]
    if index < case.outward_count:
        position_m = direction * complex(1 - STOP_LINE_M, 7 if index >= 4 else -7)
        heading_rad = cmath.phase(-direction * (30 + (7j if index >= 4 else -3j)))
    else:
        position_m = direction * (18 + 7j if index >= 4 else 11 + 11j)
        heading_rad = cmath.phase(-position_m)
    rate_hz, delay_s = random.choice(case.rates_hz), random.choice(case.delays_s)
    return Sensor(position_m, heading_rad, rate_hz, delay_s, random.uniform(0, 1 / rate_hz))


class DetectionSite(Cluster):
    """users has each intersection's road users. Times count from the end of the warm-up.

    Attributes:
        sensors: By pole, its true pose, which starts as the surveyed one.
        is_stalled: Whether the detectors deliver no images.
    """

    def __init__(self, case, users=None):
        self.case, self.is_stalled = case, False
        self._random = random = np.random.default_rng(case.seed)
        rows = np.arange(case.intersection_count)
        self.users = users or [
            generate_traffic(random, case.duration_s, case.green_s) for _ in rows
        ]
        self.sensors = [
            _place_sensor(random, case, index) for _ in rows for index in range(case.pole_count)
        ]
        centres_xy_m = np.outer(rows, [_INTERSECTION_SPACING_M, 0])
        offsets_xy_m = [(item.position_m.real, item.position_m.imag) for item in self.sensors]
        self.layout = SectorLayout(
            sector=0,
            phase_ns=0,
            intersection_ids=rows,
            intersection_xy_m=centres_xy_m,
            pole_ids=np.arange(len(self.sensors)),
            pole_intersection_rows=rows.repeat(case.pole_count),
            pole_xy_m=centres_xy_m.repeat(case.pole_count, axis=0) + offsets_xy_m,
            pole_heading_rad=np.array([item.heading_rad for item in self.sensors]),
        )
        super().__init__(case.bundle, budget_mbit_s=0.4 * len(rows) + 0.4, world=self)
        self._encoders = [DetectionEncoder(self.bundle, pole) for pole in self.settings.pole_ids]
        self._image_indices = {}
        self.run_until(self.convert_time(0))

    def convert_time(self, time_s):
        return START_NS + round((_WARM_UP_S + time_s) * SECOND_NS)

    def get_time_s(self, frame):
        return (self.settings.layout.get_capture_ns(frame) - self.convert_time(0)) / SECOND_NS

    def get_fusion(self):
        return self.replicas[self.owner_node]._proposer.pipeline.fusion

    def is_in_view(self, sensor, position_m):
        local_m = (position_m - sensor.position_m) * cmath.rect(1, -sensor.heading_rad)
        is_in_field = abs(math.degrees(cmath.phase(local_m))) <= self.case.field_deg / 2
        return is_in_field and abs(local_m) < _SENSOR_RANGE_M

    def _detect_users(self, sensor, name, users, time_s):
        case, random, detections = self.case, self._random, []
        rotation = cmath.rect(1, -sensor.heading_rad)
        for user in users:
            position_m = user.get_position(time_s)
            if position_m is None or not self.is_in_view(sensor, position_m):
                continue
            if name == "camera" and abs(position_m - sensor.position_m) > case.camera_range_m:
                continue
            if case.miss_probability and random.random() < case.miss_probability:
                continue
            local_m, noise = (position_m - sensor.position_m) * rotation, random.normal(size=6)
            x_m, y_m = (local_m.real, local_m.imag) + case.noise_m * noise[:2]
            detection = {"x_m": x_m, "y_m": y_m, "score": random.uniform(*case.scores)}
            detection["class"] = CLASS_NAMES[user.class_index]
            if "heading" in case.fields:
                detection["heading_rad"] = cmath.phase(user.direction * rotation) + 0.1 * noise[2]
            if "speed" in case.fields or name == "radar":
                later_m = user.get_position(time_s + 0.01) or position_m
                speed_m_s = 100 * (abs(later_m - sensor.position_m) - abs(local_m))
                detection["radial_speed_m_s"] = speed_m_s + case.speed_noise_m_s * noise[3]
            if "size" in case.fields:
                sizes_m = CLASS_SIZES_M[:, user.class_index] * np.exp(0.07 * noise[4:])
                detection["length_m"], detection["width_m"] = sizes_m
            detections.append(detection)
        if case.clutter_probability and random.random() < case.clutter_probability:
            bearing_rad = math.radians(case.field_deg) * random.uniform(-0.5, 0.5)
            local_m = cmath.rect(random.uniform(3, _SENSOR_RANGE_M), bearing_rad)
            detection = {
                "x_m": local_m.real,
                "y_m": local_m.imag,
                "score": random.uniform(0.3, 0.9),
            }
            detections.append(detection | {"class": str(random.choice(CLASS_NAMES))})
        return detections

    def _capture_frame(self):
        for pole, agent in self.agents.items():
            sensor, encoder = self.sensors[pole], self._encoders[pole]
            newest_s = self.get_time_s(self.frame) - sensor.delay_s
            for name in self.case.sensor_names[pole % len(self.case.sensor_names)]:
                rate_hz = sensor.rate_hz * (self.case.radar_rate_factor if name == "radar" else 1)
                index = math.floor((newest_s - sensor.phase_s) * rate_hz)
                if index != self._image_indices.get((pole, name)) and not self.is_stalled:
                    self._image_indices[pole, name] = index
                    time_s = sensor.phase_s + index / rate_hz
                    users = self.users[pole // self.case.pole_count]
                    detections = self._detect_users(sensor, name, users, time_s)
                    encoder.submit_image(detections, self.convert_time(time_s), name)
            frame = agent.get_nearest_frame(self.read_clocks(pole))
            self._submit_frame(pole, frame, encoder.encode_frame(frame))
        self.call_later(FRAME_PERIOD_NS, self._capture_frame)

    def count_errors(self, end_s):
        """Run until end_s, and count the road users in view and each kind of error."""
        counts, view_starts_s = Counter(), {}
        while self.now_ns < self.convert_time(end_s):
            known_count = len(self.outcomes)
            outcomes = self.run_frames(1)
            for frame, outcome in zip(list(self.outcomes)[known_count:], outcomes, strict=True):
                counts["alarm"] += int(outcome.hazards.is_alarm.sum())
                counts["flagged"] += int((outcome.abstain_reasons | outcome.is_incomplete).sum())
                for row in range(self.case.intersection_count):
                    self._check_result(counts, view_starts_s, outcome, row, self.get_time_s(frame))
            health = self.get_fusion().pole_health
            is_faulty = health.is_misaligned | health.is_stale | (health.weights == 0)
            counts["faulty_pole"] += int(is_faulty.sum())
        return +counts

    def _check_result(self, counts, view_starts_s, outcome, row, time_s):
        objects, pole_count = outcome.objects, self.case.pole_count
        sensors = self.sensors[row * pole_count : (row + 1) * pole_count]
        rows = np.arange(*objects.offsets[row : row + 2])
        rows = rows[objects.scores[rows] >= 0.5]
        positions_m = objects.position_xy_m[rows] @ [1, 1j]
        is_unexplained = np.abs(positions_m) < _CHECKED_RADIUS_M
        lead_s = _CONFIRMATION_S + max(item.delay_s + 2 / item.rate_hz for item in sensors)
        for index, user in enumerate(self.users[row]):
            if (true_m := user.get_position(time_s)) is None:
                continue
            errors_m = np.append(np.abs(positions_m - true_m), np.inf)
            nearest = errors_m.argmin()
            if is_matched := errors_m[nearest] < self.case.match_distance_m:
                is_unexplained[nearest] = False
            if not any(self.is_in_view(sensor, true_m) for sensor in sensors):
                view_starts_s.pop((row, index), None)
                continue
            is_due = time_s - view_starts_s.setdefault((row, index), time_s) > lead_s
            if not is_due or abs(true_m) > _CHECKED_RADIUS_M:
                continue
            counts["road_user"] += 1
            counts["missed"] += not is_matched
            if is_matched:
                match = rows[nearest]
                counts["misplaced"] += bool(errors_m[nearest] > _MAX_ERROR_M)
                counts["misclassified"] += bool(objects.class_indices[match] != user.class_index)
                first_m = user.get_position(view_starts_s[row, index])
                turn_rad = cmath.phase(cmath.rect(1, objects.heading_rad[match]) / user.direction)
                if user.class_index <= BUS and abs(true_m - first_m) > _MIN_TRAVEL_M:
                    counts["turned"] += abs(turn_rad) > math.pi / 4
        counts["false"] += sum(
            any(self.is_in_view(sensor, position_m) for sensor in sensors)
            for position_m in positions_m[is_unexplained]
        )
