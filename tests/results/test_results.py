import json
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.constants import CLASS_NAMES
from polefuse.results.coverage import PEDESTRIAN_BIT, VEHICLE_BIT, WHOLE_AREA_M, ImpairmentReason
from polefuse.results.packing import pack_abstain, pack_outcome, unpack_outcome
from polefuse.results.rendering import render_lines, render_result, render_results
from polefuse.results.row_records import parse_record
from polefuse.results.row_stream import render_record, split_outcome
from polefuse.results.schema import UnobservedArea, parse_result
from polefuse.results.selection import select_intersections
from polefuse.results.tables import NO_DUPLICATE, AbstainReason
from tests.support.outcomes import build_outcome

FRAME = 17_993_000_001
WHOLE_AREA, NO_AREA = UnobservedArea([WHOLE_AREA_M], [WHOLE_AREA_M]), UnobservedArea([], [])
outcomes = st.builds(
    build_outcome, st.integers(0, 1000), st.integers(1, 30), st.integers(0, 90), st.integers(0, 256)
)


@settings(derandomize=True, max_examples=40, deadline=None)
@given(outcomes)
def test_unpack_inverts_pack_within_rounding(outcome):
    unpacked = unpack_outcome(pack_outcome(outcome))
    tolerances = {"size_m": 0.051, "position_covariance_m2": 0.09}
    for name in ("objects", "hazards", "tokens", "impairments", "unobserved"):
        for field, expected in getattr(outcome, name)._asdict().items():
            actual = getattr(getattr(unpacked, name), field)
            assert actual.dtype == expected.dtype
            np.testing.assert_allclose(actual, expected, atol=tolerances.get(field, 0.0051))


@settings(derandomize=True, max_examples=40, deadline=None)
@given(outcomes)
def test_json_holds_the_stored_values(outcome):
    packed = pack_outcome(outcome)
    stored = unpack_outcome(packed)
    lines = render_results(packed, FRAME)
    results = [parse_result(line) for line in lines.values()]
    objects = [item for result in results for item in result.objects]
    groups = [group for result in results for group in result.tokens]

    assert [result.evidence_age_ms for result in results] == outcome.evidence_age_ms.tolist()
    assert [result.is_incomplete for result in results] == outcome.is_incomplete.tolist()
    assert [
        item.is_alarm for result in results for item in result.hazards
    ] == outcome.hazards.is_alarm.tolist()
    assert {result.capture_time_ms for result in results} == {FRAME * 100 + 37}
    assert [item.class_name for item in objects] == [
        CLASS_NAMES[index] for index in outcome.objects.class_indices
    ]
    np.testing.assert_allclose(
        [item.y_m for item in objects], stored.objects.position_xy_m[:, 1], atol=1e-4
    )
    assert all(xx * yy > xy**2 for xx, xy, yy in (item.covariance_m2 for item in objects))
    assert [
        [item.a_id, item.b_id] for result in results for item in result.hazards
    ] == outcome.hazards.object_ids.tolist()
    assert [index for group in groups for index in group.indices] == outcome.tokens.indices.tolist()
    assert [rate for group in groups for rate in group.rates] == outcome.tokens.rates.tolist()
    np.testing.assert_allclose(
        [item.length_m for item in objects], outcome.objects.size_m[:, 0], atol=0.051
    )
    assert [item.duplicate_of for item in objects] == [
        None if key == NO_DUPLICATE else key for key in outcome.objects.duplicate_ids.tolist()
    ]
    assert [item.alternative_class for item in objects] == [
        (*CLASS_NAMES, None)[index] for index in outcome.objects.alternative_class_indices
    ]
    assert [
        (item.pole, ImpairmentReason[item.reason.upper()])
        for result in results
        for item in result.impaired_poles
    ] == list(zip(*outcome.impairments[1:], strict=True))
    assert [result.survey_status for result in results] == [
        ("unverified", "relative")[status] for status in outcome.survey_statuses
    ]
    _, rectangles_m, user_masks = outcome.unobserved
    for name, bit in (("vehicles", VEHICLE_BIT), ("pedestrians", PEDESTRIAN_BIT)):
        listed = [item for result in results for item in getattr(result.unobserved_area_m, name)]
        assert list(map(list, listed)) == rectangles_m[user_masks & bit > 0].tolist()
    assert all(render_result(packed, FRAME, key) == line for key, line in lines.items())
    assert render_result(packed, FRAME, 999) is None


def test_abstain_has_a_reason_and_no_content():
    outcome = build_outcome(intersection_count=3)
    expected = render_results(pack_outcome(outcome), FRAME)
    outcome.abstain_reasons[1] = AbstainReason.NO_EVIDENCE
    lines = render_results(pack_outcome(outcome), FRAME)

    abstain = parse_result(lines[1])
    assert (abstain.status, abstain.abstain_reason) == ("abstain", "no_evidence")
    assert abstain.objects == abstain.hazards == abstain.tokens == []
    assert abstain.get_unobserved_area() == WHOLE_AREA
    assert (lines[0], lines[2]) == (expected[0], expected[2])


def test_sector_abstain_has_unknown_evidence_age():
    packed = pack_abstain("ab", 0, np.array([7, 9]), AbstainReason.OUTAGE)
    result = parse_result(render_result(packed, FRAME, 9))
    assert (result.abstain_reason, result.evidence_age_ms) == ("outage", None)


def test_incomplete_result_without_an_area_has_the_whole_area_unobserved():
    outcome = build_outcome()
    has_area = outcome.is_incomplete
    is_flagged = np.arange(25) % 2 == 0
    lines = render_results(pack_outcome(outcome._replace(is_incomplete=is_flagged)), FRAME)
    for row, result in enumerate(map(parse_result, lines.values())):
        assert result.is_incomplete == is_flagged[row]
        assert (result.unobserved_area_m != NO_AREA) == (has_area[row] or is_flagged[row])
        assert (result.unobserved_area_m == WHOLE_AREA) == (is_flagged[row] > has_area[row])


def test_duplicate_that_the_result_does_not_list_is_omitted():
    outcome = build_outcome(intersection_count=2)
    outcome.objects.duplicate_ids[:2] = outcome.objects.object_ids[[-1, 1]]
    result = parse_result(render_result(pack_outcome(outcome), FRAME, 0))
    assert {item.duplicate_of for item in result.objects} == {None}


def read_fixture(version):
    return json.loads(Path(__file__).with_name(f"outcome_version_{version}.json").read_text())


def test_basic_records_have_the_released_bytes_for_both_stored_formats():
    fixture = read_fixture(3)
    packed = bytes.fromhex(fixture["packed"])
    outcome = unpack_outcome(packed)
    outcome.objects.size_m[0, 0] = 40
    outcome.objects.duplicate_ids[0] = outcome.objects.object_ids[1]
    for item in (packed, pack_outcome(outcome)):
        records = split_outcome(item, FRAME, is_basic=True).extract_contents().values()
        assert [record.hex() for record in records] == fixture["basic_records"]


def test_older_incomplete_result_is_unobserved_everywhere():
    results = map(parse_result, read_fixture(3)["lines"])
    areas = [result.get_unobserved_area() for result in results]
    assert areas == [WHOLE_AREA, WHOLE_AREA, NO_AREA]


@pytest.mark.parametrize("version", [2, 3])
def test_released_outcome_renders_the_same_bytes(version):
    fixture = read_fixture(version)
    lines = render_results(bytes.fromhex(fixture["packed"]), FRAME)
    assert [line.decode() for line in lines.values()] == fixture["lines"]
    records = split_outcome(bytes.fromhex(fixture["packed"]), FRAME).extract_contents()
    for intersection, record in records.items():
        assert render_record(record[4:]) == lines[intersection]
        assert parse_record(record[4:]) == parse_result(lines[intersection])


def test_unknown_format_version_is_refused():
    with pytest.raises(ValueError, match="format version 9"):
        unpack_outcome(b"\x09" + pack_outcome(build_outcome())[1:])


@settings(derandomize=True, max_examples=40, deadline=None)
@given(outcomes, st.data())
def test_selection_renders_the_same_lines_packed_and_directly(outcome, data):
    packed = pack_outcome(outcome)
    results = render_results(packed, FRAME)
    ids = data.draw(st.lists(st.sampled_from([*results, 2**31]), unique=True))
    expected = b"".join(line + b"\n" for key, line in results.items() if key in ids)
    assert render_lines(packed, FRAME, ids) == expected
    assert render_lines(select_intersections(packed, ids), FRAME, None) == expected


@pytest.mark.parametrize("version", [2, 3])
def test_selection_of_a_released_outcome_renders_the_same_bytes(version):
    packed = bytes.fromhex(read_fixture(version)["packed"])
    expected = dict([*render_results(packed, FRAME).items()][1:])
    assert render_results(select_intersections(packed, expected), FRAME) == expected
