import math
from pathlib import Path

import msgspec
import pytest

from polefuse.adapters.controller_file import load_controller_settings, load_controllers
from polefuse.adapters.detectors import DetectorBank
from polefuse.adapters.sdsm import SdsmEncoder
from polefuse.config.topology import Centre
from polefuse.errors import InputError
from polefuse.results.schema import UnobservedArea
from tests.support.adapters.fixtures import build_object, build_result

CONTROLLER_PATH = Path(__file__).parents[2] / "examples/controller.toml"
ALL_CALLS = {("vehicle", 1): 1, ("vehicle", 2): 2, ("pedestrian", 1): 8}


@pytest.mark.parametrize(
    ("item", "expected"),
    [
        (build_object("bus", 3, -7, math.pi / 2), [1, 0, 0]),  # only its rear is in the zone
        (build_object("bus", 3, -7), [0, 0, 0]),
        (build_object("bus", -3, 20, score=0.2), [0, 0, 0]),
        (build_object("cyclist", -3, 20), [0, 2, 0]),
        (build_object("pedestrian", -3, 20), [0, 0, 0]),
        (build_object("pedestrian", 9, 9), [0, 0, 8]),
    ],
)
def test_footprint_calls_zones_of_its_kind(item, expected):
    bank = DetectorBank(load_controller_settings(CONTROLLER_PATH))
    bank.add_result(build_result([item], 5000), unix_s=5.1, monotonic_s=0)
    assert list(bank.get_group_bits(0).values()) == expected


def test_start_abstains_and_stale_results_call_all_detectors():
    bank = DetectorBank(load_controller_settings(CONTROLLER_PATH))
    assert bank.get_group_bits(0) == ALL_CALLS
    bank.add_result(build_result([], 5000), unix_s=5.0, monotonic_s=0)
    bank.add_result(build_result([], 5900, "abstain"), unix_s=5.9, monotonic_s=0.9)
    assert not any(bank.get_group_bits(0.9).values())
    assert bank.get_group_bits(1.0) == ALL_CALLS
    bank.add_result(build_result([], 6000), unix_s=8.0, monotonic_s=3)
    assert bank.get_group_bits(3) == ALL_CALLS


def test_incomplete_results_lead_to_all_calls():
    bank = DetectorBank(load_controller_settings(CONTROLLER_PATH))
    bank.add_result(build_result([], 5000), unix_s=5.0, monotonic_s=0)
    incomplete = msgspec.structs.replace(build_result([], 5900), is_incomplete=True)
    bank.add_result(incomplete, unix_s=5.9, monotonic_s=0.9)
    assert bank.get_group_bits(1.0) == ALL_CALLS


def test_incomplete_result_ends_no_call():
    bank = DetectorBank(load_controller_settings(CONTROLLER_PATH))
    bank.add_result(build_result([build_object("pedestrian", 9, 9)], 5000), 5.0, 0)
    bank.add_result(msgspec.structs.replace(build_result([], 5100), is_incomplete=True), 5.1, 0.1)
    assert list(bank.get_group_bits(0.1).values()) == [0, 0, 8]


@pytest.mark.parametrize(
    ("area", "expected"),
    [
        (UnobservedArea([(6, -42, 42, -28)], []), [1, 0, 0]),
        (UnobservedArea([(7, -42, 42, 42)], [(-42, -42, 42, 7)]), [0, 0, 0]),  # only edges
        (UnobservedArea([], [(-42, -42, 42, 42)]), [0, 0, 8]),
    ],
)
def test_only_unobserved_zones_fail_safe_and_the_others_follow_traffic(area, expected):
    bank = DetectorBank(load_controller_settings(CONTROLLER_PATH))
    bank.add_result(build_result([], 5000), 5.0, 0)
    for time_s, objects in [(0.5, []), (1.2, [build_object("car", -3, 20)]), (1.3, [])]:
        result = build_result(objects, round(5000 + 1000 * time_s))
        result = msgspec.structs.replace(result, is_incomplete=True, unobserved_area_m=area)
        bank.add_result(result, 5 + time_s, time_s)
        bits = list(bank.get_group_bits(time_s).values())
        assert bits == ([0, 0, 0] if time_s < 1 else [expected[0], 2 * len(objects), expected[2]])


def test_ambiguous_objects_keep_the_call_of_a_pedestrian():
    cyclist, replace = build_object("cyclist", 9, 9), msgspec.structs.replace
    pedestrian = build_object("pedestrian", 9, 9.5, score=0.1, object_id=2)
    cases = [
        ([cyclist, pedestrian], 0, ["vru"]),
        ([cyclist, replace(pedestrian, duplicate_of=1)], 8, ["vru", "vru"]),
        ([replace(cyclist, score=0.2), replace(pedestrian, duplicate_of=1)], 0, None),
        ([replace(cyclist, class_name="car", alternative_class="pedestrian")], 8, ["vru"]),
    ]
    for objects, expected_bits, expected_types in cases:
        bank, result = (
            DetectorBank(load_controller_settings(CONTROLLER_PATH)),
            build_result(objects, 5000),
        )
        bank.add_result(result, 5.0, 0)
        assert bank.get_group_bits(0)["pedestrian", 1] == expected_bits
        message = SdsmEncoder(0.3).build_message(result, Centre(0, 0))
        types = message and [
            item["detObjCommon"]["objType"] for item in message["value"]["objects"]
        ]
        assert types == expected_types


def test_two_files_cannot_write_one_detector_group(tmp_path):
    (tmp_path / "a.toml").write_text(CONTROLLER_PATH.read_text())
    (tmp_path / "b.toml").write_text(CONTROLLER_PATH.read_text().replace("161", "162"))
    assert [item.port for item in load_controllers([tmp_path])] == [161, 162]
    with pytest.raises(InputError, match="both write vehicle detector group 1"):
        load_controllers([tmp_path, CONTROLLER_PATH])


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("detector = 4", "detector = 0", "detector"),
        ("[0, -30]", "[0, -60]", "within 40 m"),
        ("port", "prot", "prot"),
    ],
)
def test_invalid_controller_file_names_the_cause(tmp_path, old, new, message):
    path = tmp_path / "controller.toml"
    path.write_text(CONTROLLER_PATH.read_text().replace(old, new))
    with pytest.raises(InputError, match=message):
        load_controller_settings(path)


def test_sdsm_units_axes_and_object_ids():
    encoder = SdsmEncoder(0.3)
    objects = [build_object("bus", 1.5, -20), build_object("pedestrian", 0, 0, object_id=65537)]
    first, second = (
        encoder.build_message(build_result(items, 61_250), Centre(37.9, -122.7))["value"]
        for items in (objects, objects[1:])
    )
    bus, pedestrian = (item["detObjCommon"] for item in first["objects"])

    assert first["refPos"] == {"lat": 379_000_000, "long": -1_227_000_000}
    assert (first["sDSMTimeStamp"]["minute"], first["sDSMTimeStamp"]["second"]) == (1, 1250)
    assert (bus["pos"], bus["speed"], bus["heading"]) == (
        {"offsetX": -200, "offsetY": 15},
        250,
        2950,  # 3 m/s east and 4 m/s north, although the body points east
    )
    assert (bus["posConfidence"]["pos"], pedestrian["objType"]) == ("a1m", "vru")
    assert [item["detObjOptData"] for item in first["objects"]] == [
        {"detVeh": {"size": {"width": 250, "length": 1200}, "vehicleClass": 50}},
        {"detVRU": {"basicType": "aPEDESTRIAN", "radius": 3}},
    ]
    assert bus["objectID"] != pedestrian["objectID"]
    assert (second["msgCnt"], second["objects"]) == (1, first["objects"][1:])
    assert encoder.build_message(build_result([]), Centre(0, 0)) is None


def test_sdsm_holds_an_object_at_the_longest_range():
    result = build_result([build_object("bus", -200, 5)])
    (item,) = SdsmEncoder(0.3).build_message(result, Centre(37.9, -122.7))["value"]["objects"]
    assert item["detObjCommon"]["pos"] == {"offsetX": 50, "offsetY": -2000}
