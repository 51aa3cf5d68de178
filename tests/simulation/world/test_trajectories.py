import math

import pytest

from polefuse.errors import InputError
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld

HEADER = "time_s,intersection,id,class,x_m,y_m,heading_rad,length_m,width_m"


@pytest.fixture
def replay_rows(tmp_path):
    def replay(rows, frame_count=1, sector=0, events=(), **site):
        path = tmp_path / "tracks.csv"
        path.write_text("\n".join([HEADER, *rows]))
        document = {"site": {"intersections": 2, **site}, "traffic": {"trajectories": str(path)}}
        world = SectorWorld(parse_scenario({**document, "events": list(events)}), sector)
        return [world.advance_frame() for _ in range(frame_count)]

    return replay


def test_unordered_samples_are_interpolated_at_frame_times(replay_rows):
    frames = replay_rows(["1.15,1,a,car,0,2,-3.1,4,2", "0.15,1,a,car,10,2,3.1,4,2"], 13)
    assert [len(frame.truth_objects["id"]) for frame in frames] == [0, 0, *[1] * 10, 0]
    truth = frames[6].truth_objects
    assert truth["intersection"] == 1
    assert [truth["x_m"][0], truth["velocity_x_m_s"][0]] == pytest.approx([5.5, -10])
    assert abs(truth["heading_rad"][0]) == pytest.approx(math.pi, abs=0.01)


def test_hazard_uses_the_sizes_in_the_file(replay_rows):
    rows = [f"{time_s},0,a,bus,{10 * time_s - 20},0,0,18,2.5" for time_s in (0, 1)]
    rows += [f"{time_s},0,b,pedestrian,0,0,0,1,1" for time_s in (0, 1)]
    assert replay_rows(rows)[0].truth_hazards["time_to_collision_s"] == pytest.approx([1.05])


def test_instantaneous_lane_change_is_not_a_sideways_velocity(replay_rows):
    rows = [f"{step / 10},0,a,car,{step},{3.2 * (step > 5)},0,4,2" for step in range(12)]
    for frame in replay_rows(rows, 12):
        assert frame.truth_objects["velocity_y_m_s"] == pytest.approx([0], abs=1e-6)


def test_object_that_leaves_and_returns_does_not_cross_the_intersection(replay_rows):
    samples = [(0, 42), (0.1, 43), (3, -43), (3.1, -42)]
    frames = replay_rows([f"{time_s},0,a,car,{x_m},0,0,4,2" for time_s, x_m in samples], 32)
    assert [frame.step for frame in frames if len(frame.truth_objects["id"])] == [0, 1, 30, 31]


def test_distant_object_stays_out_of_the_neighbours_truth(replay_rows):
    assert len(replay_rows(["0,0,a,car,70,0,0,4,2"])[0].truth_objects["id"]) == 0


def test_object_listed_by_two_intersections_exists_once(replay_rows):
    frame = replay_rows(["0,0,a,car,25,0,0,4,2", "0,1,a,car,-35,0,0,4,2"], block_length_m=60)[0]
    assert frame.truth_objects["x_m"].tolist() == [25, -35]


def test_each_sector_replays_its_own_intersections(replay_rows):
    for sector, expected_x_m in enumerate([[], [5]]):
        frame = replay_rows(["0,1,a,car,5,0,0,4,2"], sector=sector, intersections_per_sector=1)[0]
        assert frame.truth_objects["x_m"].tolist() == expected_x_m


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("1,2,a,car,0,0,0,4,2", "line 3: intersection = '2'.*site.intersections = 2"),
        ("1,0,a,tram,0,0,0,4,2", "line 3: class = 'tram'"),
        ("1,0,a,bus,0,0,0,4,2", "line 3: class = 'bus': line 2"),
        ("0,0,a,car,9,0,0,4,2", "line 3: time_s = '0': line 2"),
        ("1,0,a,car,0,0,270,4,2", "line 3: heading_rad = '270'"),
        ("1,0,a,car,nan,0,0,4,2", "line 3: x_m = 'nan'"),
        ("1,0,a,car,0,0,0,0,2", "line 3: length_m = '0'"),
        ("1,0,,car,0,0,0,4,2", "line 3: id = ''"),
    ],
)
def test_invalid_row_is_named(replay_rows, row, message):
    with pytest.raises(InputError, match=message):
        replay_rows(["0,0,a,car,0,0,0,4,2", row])


def build_tracks(count, start_s, end_s, intersection=0):
    return [
        f"{time_s},{intersection},{start_s}-{index},pedestrian,{index % 50 - 25},"
        f"{index // 50 % 50 - 25},0,0.6,0.6"
        for index in range(count)
        for time_s in (start_s, end_s)
    ]


@pytest.mark.parametrize(
    ("groups", "message"),
    [
        ([(20_000, 0, 9)], "intersection 0 has 20,000 simultaneous objects.*limit is 2,000"),
        ([(9, 0, 9), (2_000, 0, 9, 1), (1, 4, 5, 1)], "intersection 1 has 2,001 .* time_s = 4;"),
        ([(2_000, 0, 2), (1, 2, 2)], "intersection 0 has 2,001 .* time_s = 2;"),
        ([(1_700, 0, 9, index) for index in range(6)], "sector 0 has 10,200 .*limit is 10,000"),
    ],
)
def test_too_many_simultaneous_objects_are_refused_on_loading(replay_rows, groups, message):
    rows = [row for group in groups for row in build_tracks(*group)]
    with pytest.raises(InputError, match=message):
        replay_rows(rows, frame_count=0, intersections=6)


def test_object_limits_apply_per_time_and_sector(replay_rows):
    groups = [(2_000, 1.1, 2), *((2_000, 0, 1, index) for index in range(6))]
    rows = [row for group in groups for row in build_tracks(*group)]
    frame = replay_rows(rows, sector=1, intersections=6, intersections_per_sector=5)[0]
    assert len(frame.truth_objects["id"]) == 2_000


def test_file_and_scenario_must_agree(replay_rows):
    with pytest.raises(InputError, match="time_s runs from 900 to 900"):
        replay_rows(["900,0,a,car,0,0,0,4,2"])
    with pytest.raises(InputError, match="bus_herd"):
        replay_rows(["0,0,a,car,0,0,0,4,2"], events=[{"kind": "bus_herd"}])
