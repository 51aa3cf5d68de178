"""Detections that fit two explanations: the result names the one that it did not choose.

tests/known_issues/test_fusion.py asks for the right object count on the same inputs.
"""

import math

import pytest

from polefuse.constants import CAR, CYCLIST, PEDESTRIAN
from tests.support.fusion.ambiguous_detections import create_adjacent_pair_site, create_path
from tests.support.fusion.detection_site import Case
from tests.support.fusion.detection_sweep import DisagreeingSite
from tests.support.fusion.signal_traffic import RoadUser
from tests.support.simulation.virtual_run import record_tables

SEEDS = range(2000, 2003)


def select_one_detection(is_first_pole, detections):
    return detections[:1] if is_first_pole else detections[1:]


def list_results(site):
    """Return the objects of each result from 1 s to 15 s."""
    return [outcome.objects for outcome in site.run_frames(150)[10:]]


@pytest.mark.parametrize("seed", SEEDS)
def test_merged_pedestrian_and_cyclist_name_the_other_class(seed):
    for objects in list_results(create_adjacent_pair_site(Case(seed, noise_m=0.3), 0.6)):
        is_published = objects.scores >= 0.5
        classes = {*objects.class_indices[is_published]}
        classes |= {*objects.alternative_class_indices[is_published]}
        assert classes >= {PEDESTRIAN, CYCLIST}


@pytest.mark.parametrize("seed", SEEDS)
def test_second_object_at_the_opposite_end_of_a_car_names_the_first(seed):
    ends = [RoadUser(CAR, 1, 0, create_path(x_m + 9j, 0)) for x_m in (1.4, -1.4)]
    site = DisagreeingSite(Case(seed, pole_count=2), ends, select_one_detection)
    for objects in list_results(site):
        is_published = objects.scores >= 0.5
        duplicate_ids = objects.duplicate_ids[is_published]
        assert (duplicate_ids < 0).sum() == 1
        assert {*duplicate_ids[duplicate_ids >= 0]} <= {*objects.object_ids[is_published]}


@pytest.mark.parametrize("seed", SEEDS)
def test_cars_that_every_pole_sees_carry_no_alternative(seed):
    cars = [RoadUser(CAR, 1, 0, create_path(x_m + 9j, 0)) for x_m in (3, -3)]
    site = DisagreeingSite(Case(seed, pole_count=2), cars, lambda _, detections: detections)
    for objects in list_results(site):
        assert (objects.scores >= 0.5).sum() == 2
        assert (objects.duplicate_ids < 0).all()
        assert (objects.alternative_class_indices < 0).all()


def test_bus_whose_tokens_fit_a_truck_names_its_true_class(tmp_path):
    site = {"intersections": 3, "intersections_per_sector": 2}
    tables = record_tables({"duration_s": 3, "site": site}, tmp_path)
    alternatives = {
        (row["frame"], row["id"]): row["alternative_class"]
        for row in tables["ambiguous_objects"].to_pylist()
    }
    buses = [row for row in tables["truth_objects"].to_pylist() if row["class"] == "bus"]
    trucks = [row for row in tables["objects"].to_pylist() if row["class"] == "truck"]
    named_classes = [
        alternatives.get((truck["frame"], truck["id"]))
        for truck in trucks
        for bus in buses
        if (truck["frame"], truck["intersection"]) == (bus["frame"], bus["intersection"])
        and math.hypot(truck["x_m"] - bus["x_m"], truck["y_m"] - bus["y_m"]) < 2
    ]
    assert named_classes.count("bus") >= 0.8 * len(named_classes)
