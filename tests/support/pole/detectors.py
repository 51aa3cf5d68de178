"""Detectors with known truth on the poles of a virtual cluster's first intersection."""

import cmath
import json
import math
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from polefuse.constants import SECOND_NS
from polefuse.pole import DetectionEncoder
from polefuse.results.coverage import WHOLE_AREA_M
from tests.support.sector_cluster import START_NS, Cluster


class RoadUser(NamedTuple):
    class_name: str
    position_m: complex  # from the centre
    velocity_m_s: complex = 0j


class Detector(NamedTuple):
    """scene(time_s) returns the road users that it sees, None if blind, or False for no image."""

    scene: Callable
    name: str = "camera"
    rate_hz: float = 10.0
    delay_s: float = 0.02
    phase_s: float = 0.05
    noise_m: float = 0.1
    has_own_clock: bool = False  # which is right, even if the pole's is not
    score: float = 0.9
    field_of_view_m: tuple | None = None  # a polygon, as complex positions from the centre


def build_cars(speed_m_s=13.0, spacing_m=35.0):
    """Return a scene of endless columns of cars that drive east and west."""

    def list_cars(time_s):
        start_m = speed_m_s * time_s % spacing_m - 70
        return [
            RoadUser("car", direction * complex(x_m, -2), direction * complex(speed_m_s))
            for x_m in np.arange(start_m, 70, spacing_m)
            for direction in (1, -1)
        ]

    return list_cars


def list_pedestrians(time_s):
    positions_m = [
        complex(8 + 3 * index, 9 + 3 * math.sin(time_s / 3 + index)) for index in range(3)
    ]
    return [RoadUser("pedestrian", position_m) for position_m in positions_m]


def list_nothing(time_s):
    return []


class DetectorCluster(Cluster):
    """detectors has a list for each of the first poles. The other poles do not run."""

    def __init__(self, detectors, **options):
        super().__init__("detections", **options)
        self.detectors, self._random = detectors, np.random.default_rng(0)
        self.agents = {pole: self.agents[pole] for pole in range(len(detectors))}
        self.encoders = [DetectionEncoder(self.bundle, pole) for pole in self.agents]
        self._image_indices, self.filter_view = {}, self._encode_images
        sector = self.settings.sector
        self.run_frames(40 if sector.hello_period == 5 else 130)
        if sector.hello_period > 5 and len(detectors) < len(sector.intersections[0].poles):
            # Until its third hello slot, a pole that does not run is like one that lost two hellos.
            self.run_frames(100)

    def read_outcome(self, packed):
        """Clear is_incomplete of the first intersection if only poles that do not run cause it."""
        outcome = super().read_outcome(packed)
        pole_ids = outcome.impairments.pole_ids[: outcome.impairments.offsets[1]]
        if len(pole_ids) and pole_ids.min() >= len(self.detectors):
            outcome.is_incomplete[0] = tuple(outcome.unobserved.rectangles_m[0]) == WHOLE_AREA_M
        return outcome

    def count_errors(self, scene, frame_count):
        """Run frame_count frames, and compare the first intersection's results with scene."""
        known_count, counts = len(self.outcomes), Counter()
        self.run_frames(frame_count)
        for frame, packed in list(self.outcomes.items())[known_count:]:
            outcome = self.read_outcome(packed)
            counts["abstains"] += bool(outcome.abstain_reasons[0])
            counts["incomplete"] += bool(outcome.is_incomplete[0])
            counts["alarms"] += int(outcome.hazards.is_alarm.sum())
            objects, end = outcome.objects, outcome.objects.offsets[1]
            positions_m = (objects.position_xy_m[:end] @ [1, 1j])[objects.scores[:end] >= 0.5]
            time_s = (self.settings.layout.get_capture_ns(frame) - START_NS) / SECOND_NS
            is_false = np.abs(positions_m) < 35
            for user in scene(time_s):
                errors_m = np.append(np.abs(positions_m - user.position_m), np.inf)
                if is_found := errors_m.min() < 1:
                    is_false[errors_m.argmin()] = False
                counts["road_users"] += bool(abs(user.position_m) < 35)
                counts["missed"] += bool(abs(user.position_m) < 35 and not is_found)
            counts["false"] += int(is_false.sum())
        return counts

    def _capture_views(self):
        """The detectors replace the world's sensors, so only its layout is used."""
        return dict.fromkeys(self.agents)

    def _encode_images(self, pole, _):
        time_s = (self.now_ns - START_NS) / SECOND_NS
        for item in self.detectors[pole]:
            index = math.floor((time_s - item.delay_s - item.phase_s) * item.rate_hz)
            if index != self._image_indices.get((pole, item.name)):
                self._image_indices[pole, item.name] = index
                image_s = item.phase_s + index / item.rate_hz
                if (users := item.scene(image_s)) is not False:
                    detections = users and [self._detect_user(pole, item, user) for user in users]
                    skew_ns = 0 if item.has_own_clock else self.pole_skews_ns.get(pole, 0)
                    line = {"sensor": item.name, "detections": detections}
                    line["time_s"] = (START_NS + skew_ns) / SECOND_NS + image_s
                    if item.field_of_view_m:
                        points_m = [self._localize(pole, point) for point in item.field_of_view_m]
                        line["field_of_view_m"] = [[point.real, point.imag] for point in points_m]
                    self.encoders[pole].read_lines([json.dumps(line).encode()])
        return self.encoders[pole].encode_frame(self.frame)

    def _localize(self, pole, position_m):
        layout = self.world.layout
        offset_m = position_m - complex(*layout.pole_xy_m[pole] - layout.intersection_xy_m[0])
        return offset_m * cmath.rect(1, -layout.pole_heading_rad[pole])

    def _detect_user(self, pole, detector, user):
        layout = self.world.layout
        offset_m = user.position_m - complex(*layout.pole_xy_m[pole] - layout.intersection_xy_m[0])
        errors = self._random.normal(0, detector.noise_m, 3)
        local_m = self._localize(pole, user.position_m) + complex(*errors[:2])
        detection = {"x_m": local_m.real, "y_m": local_m.imag, "score": detector.score}
        if "radar" in detector.name:
            speed_m_s = (user.velocity_m_s * offset_m.conjugate()).real / abs(offset_m)
            detection["radial_speed_m_s"] = speed_m_s + errors[2]
        return detection | {"class": user.class_name}
