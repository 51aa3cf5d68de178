import math

import numpy as np
import pytest

from benchmarks.world_statistics import count_poles_ranking_a_bus_first
from polefuse.constants import BUS
from polefuse.pole.encoder import NoView
from polefuse.simulation.event_targets import select_poles
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.labelled_tokens import get_token_sizes, label_frame
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.sensors.encoder import round_to_float16, standardize_fields


def record_frames(frame_count, intersections=4, sector=0, **document):
    scenario = parse_scenario({"site": {"intersections": intersections}, **document})
    world = SectorWorld(scenario, sector)
    return [world.advance_frame() for _ in range(frame_count)]


def test_frames_depend_only_on_the_seed_and_the_step():
    expected = record_frames(5)[-1].tokens
    unrelated = {"duration_s": 7, "radio": {"loss": 0.5}, "events": [{"kind": "kill_node"}]}
    assert np.array_equal(record_frames(5, **unrelated)[-1].tokens, expected)
    assert not np.array_equal(record_frames(5, seed=2)[-1].tokens, expected)
    assert not np.array_equal(record_frames(5, intersections=29, sector=1)[-1].tokens, expected)


def test_empty_streets_yield_only_false_candidates():
    frame = record_frames(3, traffic={"mean_objects": 0})[-1]
    assert len(frame.truth_objects["id"]) == len(frame.truth_hazards["a_id"]) == 0
    assert ((frame.salience > 0).sum(axis=1) == 6).all()


def test_tokens_are_an_orthogonal_mix_of_fields_and_equal_variance_appearance():
    frame = record_frames(1, intersections=25)[0]
    is_used = frame.salience > 0
    fields = standardize_fields(frame.sensors.candidates)[frame.sensors.candidate_indices[is_used]]
    fields, size_fields = np.hsplit(fields, [16])
    assert not size_fields.any()
    tokens = frame.tokens[is_used].astype(np.float32)
    weights = np.linalg.lstsq(fields, tokens)[0]
    assert frame.tokens.shape == (100, 64, 128)
    assert fields.std(axis=0) == pytest.approx(1, abs=0.2)
    assert weights @ weights.T == pytest.approx(np.eye(16), abs=0.07)
    assert (tokens - fields @ weights).var() / tokens.var() == pytest.approx(0.5, abs=0.03)
    assert frame.tokens[~is_used].astype(np.float32).var() == pytest.approx(tokens.var(), rel=0.1)


def test_float16_rounding_matches_numpy():
    exact = np.arange(0x7C00, dtype=np.uint16).view(np.float16).astype(np.float32)
    ties = (exact[:-1] + exact[1:]) / 2
    values = np.concatenate([exact, ties, -ties, np.nextafter(ties, 0), np.nextafter(ties, 1e6)])
    bits = np.empty(len(values), np.uint16)
    round_to_float16(values, bits)
    assert np.array_equal(bits, values.astype(np.float16).view(np.uint16))


def test_labels_are_the_truth_in_pole_coordinates():
    world = SectorWorld(parse_scenario({"site": {"intersections": 1, "pole_offset_m": 7}}), 0)
    frame = world.advance_frame()
    positions_m = label_frame(frame).position_xy_m.reshape(4, 64, 2)
    assert np.nanmedian(np.abs(positions_m - frame.location_xy_m)) < 1
    points = positions_m @ (1, 1j) * np.exp(1j * world.layout.pole_heading_rad)[:, None]
    points += np.array([7 + 7j, -7 + 7j, -7 - 7j, 7 - 7j])[:, None]
    points = points[abs(points) < 43]
    truth = frame.truth_objects["x_m"] + 1j * frame.truth_objects["y_m"]
    assert len(points) > 30
    assert abs(points[:, None] - truth).min(axis=1).max() < 1e-3


@pytest.mark.parametrize("profile", ["standard", "field"])
@pytest.mark.parametrize(("intersections", "min_pole_count"), [(25, 40), (9, 15), (2, 4)])
def test_herd_makes_buses_rank_highest(intersections, min_pole_count, profile):
    document = {"events": [{"kind": "bus_herd"}], "sensors": {"profile": profile}}
    frames = record_frames(WARM_UP_FRAMES + 150, intersections, **document)
    for frame in frames[WARM_UP_FRAMES + 30 :: 10]:
        assert count_poles_ranking_a_bus_first(frame) >= min_pole_count


def test_herd_changes_traffic_only_on_its_route():
    normal = record_frames(200, 9)[-1].truth_objects
    herd = record_frames(200, 9, events=[{"kind": "bus_herd"}])[-1].truth_objects
    assert (herd["class"] == BUS).sum() >= (normal["class"] == BUS).sum() + 6
    expected_x_m = normal["x_m"][normal["intersection"] >= 6]
    assert np.array_equal(herd["x_m"][herd["intersection"] >= 6], expected_x_m)


@pytest.mark.parametrize("mode", ["frozen", "misaligned"])
def test_degraded_poles(mode):
    events = [{"kind": "degrade_poles", "mode": mode, "duration_s": 1}]
    scenario = parse_scenario({"site": {"intersections": 4}, "events": events})
    is_selected = select_poles(scenario, scenario.events[0])
    normal, degraded = record_frames(41), record_frames(41, events=events)
    assert np.array_equal(degraded[29].tokens, normal[29].tokens)
    assert np.array_equal(degraded[39].tokens[~is_selected], normal[39].tokens[~is_selected])

    def measure_rotation(frame):
        true_m = label_frame(frame).position_xy_m.reshape(-1, 64, 2)[is_selected] @ (1, 1j)
        return np.nanmedian(np.angle(frame.location_xy_m[is_selected] @ (1, 1j) * true_m.conj()))

    if mode == "frozen":
        assert np.array_equal(degraded[39].tokens[is_selected], normal[29].tokens[is_selected])
        assert not np.array_equal(degraded[40].tokens[is_selected], normal[29].tokens[is_selected])
    else:
        assert math.degrees(measure_rotation(degraded[39])) == pytest.approx(-5, abs=0.7)
        assert math.degrees(measure_rotation(degraded[40])) == pytest.approx(0, abs=0.7)


def record_degradation(**keys):
    """Return the poles that are degraded in steps 30 to 39, normal frames and degraded frames."""
    events = [{"kind": "degrade_poles", "duration_s": 1, **keys}]
    scenario = parse_scenario({"site": {"intersections": 4}, "events": events})
    is_selected = select_poles(scenario, scenario.events[0])
    normal, degraded = record_frames(41), record_frames(41, events=events)
    assert np.array_equal(degraded[29].tokens, normal[29].tokens)
    assert np.array_equal(degraded[39].tokens[~is_selected], normal[39].tokens[~is_selected])
    return np.flatnonzero(is_selected), normal, degraded


def select_real_sources(frame, rows):
    sources = frame.sensors.sources
    return sources[np.isin(sources["pole_row"], rows) & (sources["object_id"] >= 0)].tolist()


@pytest.mark.parametrize(("angle_deg", "offset_m"), [(90, 0), (0, 3), (-15, 3)])
def test_misaligned_poles_are_turned_and_displaced(angle_deg, offset_m):
    rows, _, frames = record_degradation(mode="misaligned", angle_deg=angle_deg, offset_m=offset_m)
    sources, candidates, _ = frames[39].sensors
    for row in rows:
        seen = candidates[(candidates["pole_row"] == row) & ~candidates["has_microphone"]]
        true = sources[seen["source_index"]]
        measured_m = (seen["x_m"] + 1j * seen["y_m"]) * np.exp(1j * math.radians(angle_deg))
        errors_m = measured_m - true["x_m"] - 1j * true["y_m"]
        assert abs(errors_m.mean()) == pytest.approx(offset_m, abs=0.8)


def test_stale_poles_see_the_objects_of_an_earlier_frame():
    rows, normal, degraded = record_degradation(mode="stale", delay_ms=300)
    for step, expected_step in ((30, 27), (39, 36), (40, 40)):
        expected = select_real_sources(normal[expected_step], rows)
        assert select_real_sources(degraded[step], rows) == expected


def test_blind_poles_report_that_they_cannot_see():
    rows, _, degraded = record_degradation(mode="blind")
    for step, expected_rows in ((29, []), (30, rows), (39, rows), (40, [])):
        is_blind = [view is NoView.BLIND for view in degraded[step].list_views()]
        assert np.array_equal(np.flatnonzero(is_blind), expected_rows)
        assert np.array_equal(is_blind, ~degraded[step].salience.any(axis=1))


def test_noise_poles_look_healthy_but_send_meaningless_tokens():
    rows, normal, degraded = record_degradation(mode="noise")
    assert np.array_equal(degraded[39].salience, normal[39].salience)
    is_used = normal[39].salience[rows] > 0
    healthy, noise = (
        frames[39].tokens[rows][is_used].astype(float) for frames in (normal, degraded)
    )
    assert noise.std() == pytest.approx(healthy.std(), rel=0.1)
    # A linear readout that recovers the healthy tokens' fields finds nothing in the noise.
    _, candidates, indices = normal[39].sensors
    fields = standardize_fields(candidates)[indices][..., :16]
    weights = np.linalg.lstsq(normal[39].tokens[indices >= 0].astype(float), fields[indices >= 0])[
        0
    ]
    expected = fields[rows][is_used].ravel()
    correlations = np.corrcoef(
        expected, [(tokens @ weights).ravel() for tokens in (healthy, noise)]
    )
    assert correlations[0, 1:] == pytest.approx([1, 0], abs=0.07)
    assert np.array_equal(degraded[40].tokens, normal[40].tokens)


@pytest.mark.parametrize("frame_rate_hz", [4, 7, 10, 25])
def test_slow_poles_repeat_their_last_view_and_its_labels(frame_rate_hz):
    frames = record_frames(21, sensors={"frame_rate_hz": frame_rate_hz})
    labels = np.array([label_frame(frame).position_xy_m for frame in frames]).reshape(21, 16, -1)
    tokens = np.array([frame.tokens for frame in frames])
    is_new = (tokens[1:] != tokens[:-1]).any(axis=(2, 3))
    assert is_new.sum(axis=0).tolist() == [2 * min(frame_rate_hz, 10)] * 16
    for step, normal in enumerate(record_frames(21)[1:], 1):
        is_current = is_new[step - 1, :, None]
        normal_labels = label_frame(normal).position_xy_m.reshape(16, -1)
        expected_labels = np.where(is_current, normal_labels, labels[step - 1])
        assert np.array_equal(labels[step], expected_labels, equal_nan=True)
        expected_salience = np.where(is_current, normal.salience, frames[step - 1].salience)
        assert np.array_equal(frames[step].salience, expected_salience)


def test_field_camera_tokens_carry_sizes():
    frame = record_frames(1, intersections=25, sensors={"profile": "field"})[0]
    labels, sizes_m = label_frame(frame), get_token_sizes(frame)
    has_camera = labels.modalities[:, 0]
    assert np.array_equal(np.isfinite(sizes_m).all(axis=1), has_camera)
    inputs = np.column_stack((labels.tokens[has_camera], np.ones(has_camera.sum())))
    candidates = frame.sensors.candidates[frame.sensors.candidate_indices.ravel()[has_camera]]
    measured = np.log(np.column_stack((candidates["length_m"], candidates["width_m"])))
    assert inputs @ np.linalg.lstsq(inputs, measured)[0] == pytest.approx(measured, abs=0.002)
    errors = measured - np.log(sizes_m[has_camera])
    assert errors.std(axis=0) == pytest.approx([0.15, 0.15], abs=0.01)
    assert standardize_fields(frame.sensors.candidates).std(axis=0) == pytest.approx(1, abs=0.25)


def test_only_a_crowd_truncates_a_view(tmp_path):
    path = tmp_path / "crowd.csv"
    rows = [
        f"{time_s},0,{index},pedestrian,{x_m},{y_m},0,0.6,0.6"
        for time_s in (0, 5)
        for index, (x_m, y_m) in enumerate(5 + 1.3 * np.transpose(np.divmod(range(150), 12)))
    ]
    header = "time_s,intersection,id,class,x_m,y_m,heading_rad,length_m,width_m"
    path.write_text("\n".join([header, *rows]))
    views = record_frames(1, traffic={"trajectories": str(path)})[0].list_views()
    assert views[0].is_truncated
    assert not any(view.is_truncated for view in views[4:])
    assert np.mean([frame.is_truncated for frame in record_frames(50, intersections=25)]) < 0.002
