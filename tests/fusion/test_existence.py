"""False sources that the model learns to doubt, and road users that it must still publish."""

import cmath
import dataclasses
import math

import numpy as np
import pytest
from scipy.special import expit

from polefuse.codec.bundle import load_bundle
from polefuse.constants import CAR, PEDESTRIAN
from polefuse.errors import InputError
from polefuse.fusion.sector_fusion import SectorFusion
from tests.support.fusion.ambiguous_detections import create_path
from tests.support.fusion.detection_site import Case, DetectionSite
from tests.support.fusion.detection_sweep import DisagreeingSite, check_site, create_column
from tests.support.fusion.scenes import Scene
from tests.support.fusion.signal_traffic import STEP_S, RoadUser
from tests.support.simulation.virtual_run import compute_report

WAITING_M = -9 + 9j


class TransientSourceSite(DetectionSite):
    """The first pole also has a new false source every 2 s, which lasts 3 s and scores about 0.55.

    From arrival_s, it alone sees a person at WAITING_M, with waiting_score.
    """

    def __init__(self, case, arrival_s=math.inf, waiting_score=0.6):
        self._arrival_s, self._waiting_score = arrival_s, waiting_score
        super().__init__(case, [create_column(12)])

    def _detect_users(self, sensor, name, users, time_s):
        detections, random = super()._detect_users(sensor, name, users, time_s), self._random
        if sensor is not self.sensors[0]:
            return detections
        indices = [index for index in range(100) if 0 <= time_s + 3 - 2 * index < 3]
        sources = [
            (cmath.rect(20, 2.4 * index) - 12j, expit(random.normal(0.2, 0.4))) for index in indices
        ]
        sources = [item for item in sources if abs(item[0].imag) > 5]
        sources += [(WAITING_M, self._waiting_score)] * bool(time_s >= self._arrival_s)
        for position_m, score in sources:
            local_m = (position_m - sensor.position_m) * cmath.rect(1, -sensor.heading_rad)
            x_m, y_m = random.normal([local_m.real, local_m.imag], 0.1)
            detections.append({"x_m": x_m, "y_m": y_m, "score": score, "class": "pedestrian"})
        return detections


def list_likely_pedestrians(outcomes):
    """Return, per outcome, the positions of the pedestrians with a score from 0.5."""
    tables = [item.objects for item in outcomes]
    return [
        table.position_xy_m[(table.scores >= 0.5) & (table.class_indices == PEDESTRIAN)] @ [1, 1j]
        for table in tables
    ]


def count_false_pedestrians(site, frame_count):
    return sum(map(len, list_likely_pedestrians(site.run_frames(frame_count))))


def test_field_world_has_few_false_and_missed_objects():
    world = {"sensors": {"profile": "field"}, "traffic": {"behaviour": "rough"}}
    document = world | {"seed": 701, "duration_s": 15, "site": {"intersections": 4}}
    errors = compute_report(document).object_errors
    assert errors.false_per_100 <= 3
    assert errors.missed_per_100 + errors.misclassified_per_100 <= 1


@pytest.mark.parametrize("pole_count", [1, 3])
def test_scores_of_transient_sources_are_learned(pole_count):
    site = TransientSourceSite(Case(pole_count=pole_count))
    assert count_false_pedestrians(site, 40) > 0
    site.run_frames(140)
    assert count_false_pedestrians(site, 100) <= 5


@pytest.mark.parametrize(
    ("pole_count", "score", "delay_s"), [(1, 0.9, 0.5), (3, 0.9, 0.5), (1, 0.55, 12), (3, 0.7, 12)]
)
def test_waiting_person_of_a_sensor_with_false_sources_is_published(pole_count, score, delay_s):
    site = TransientSourceSite(Case(pole_count=pole_count), 20, score)
    site.run_until(site.convert_time(20 + delay_s))
    for positions_m in list_likely_pedestrians(site.run_frames(200)):
        assert np.abs(positions_m - WAITING_M).min(initial=1) < 1


def test_new_owner_keeps_a_waiting_person_and_learns_the_false_sources_again():
    site = TransientSourceSite(Case(pole_count=1), 0, 0.55)
    site.run_frames(150)
    del site.replicas[site.owner_node]
    frames = list_likely_pedestrians(site.run_frames(300))
    assert all(np.abs(positions_m - WAITING_M).min(initial=1) < 1 for positions_m in frames)
    assert sum(len(positions_m) - 1 for positions_m in frames[200:]) <= 10


class MultipathSite(DetectionSite):
    """The first pole's radar repeats each car 8 m further along its line of sight."""

    def _detect_users(self, sensor, name, *arguments):
        detections = super()._detect_users(sensor, name, *arguments)
        for item in detections[: len(detections) * (name == "radar")]:
            scale = 1 + 8 / math.hypot(item["x_m"], item["y_m"])
            echo = {"x_m": scale * item["x_m"], "y_m": scale * item["y_m"], "score": 0.6}
            detections.append(item | echo)
        return detections


def test_radar_echo_that_four_cameras_do_not_see_is_not_published():
    sensor_names = (("camera", "radar"), *[("camera",)] * 3)
    users = [RoadUser(CAR, 1, step, create_path(-60 - 2j, 10)[:240]) for step in (-60, 140, 340)]
    site = MultipathSite(Case(duration_s=25, sensor_names=sensor_names), [users])
    check_site(site, min_count=150, limits={"false": 0.02})


def test_car_behind_a_tree_stays_published():
    def hide_car(_, detections):
        return [item for item in detections if abs(item["y_m"] - 1.4) > 1.5]

    site = DisagreeingSite(Case(duration_s=12, pole_count=1), create_column(10), hide_car)
    assert site.count_errors(12)["missed"] == 0


def test_person_who_walks_out_of_the_view_of_other_poles_stays_published():
    def hide_person(is_first, detections):
        is_visible = is_first or len(site_outcomes) < 50
        return [item | {"score": 0.55} for item in detections if is_visible]

    path_m = WAITING_M + np.minimum(1.4 * STEP_S * np.arange(1000) - 5, 0)
    site_outcomes = []
    site = DisagreeingSite(Case(), [RoadUser(PEDESTRIAN, 1, 0, list(path_m))], hide_person)
    site_outcomes += site.run_frames(50)
    assert all(map(len, list_likely_pedestrians(site.run_frames(400))))


def create_fusion(sections):
    parameters = {"format_version": 2} | sections
    bundle = dataclasses.replace(load_bundle("detections"), fusion_parameters=parameters)
    return SectorFusion(Scene([]).layout, bundle)


def test_bundle_that_release_0_3_fitted_is_accepted():
    votes = {"confirmation_votes": 1.15, "label_votes": 0.9, "negative_token_weight": 1}
    fusion = create_fusion({"filter": votes | {"association_odds": 33}})
    assert fusion.table.parameters["association_odds"] == 33


def test_invalid_existence_parameter_is_named():
    with pytest.raises(InputError, match=r"existence.*max_visibility"):
        create_fusion({"existence": {"max_visibility": 1}})
