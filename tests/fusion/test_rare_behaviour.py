"""Rare traffic and unusual sensors, from the simulated world through planner and radio."""

import numpy as np
import pytest

from polefuse.constants import CLASS_NAMES
from polefuse.evaluation.report import build_report
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import summarize_scenario
from polefuse.simulation.world.trajectories import TRAJECTORY_COLUMNS
from tests.support.fusion.scenes import BUNDLE, SectorFusion
from tools.fit_fusion.episodes import record_episode

INTERSECTION_COUNT = 12
TIMES_S = np.arange(0, 40, 0.1)
CAR, TRUCK, PERSON = ("car", 4.5, 1.8), ("truck", 8, 2.5), ("pedestrian", 0.6, 0.6)


def integrate_velocity(start_m, velocities_m_s):
    velocities_m_s = velocities_m_s + 0j * TIMES_S
    return start_m + 0.1 * (velocities_m_s.cumsum() - velocities_m_s / 2)


class Run:
    """Plays the same tracks at every intersection. A track is (body, positions, headings)."""

    def __init__(self, directory, tracks, duration_s, **settings):
        lines = [",".join(TRAJECTORY_COLUMNS)]
        for index, ((name, length_m, width_m), *motion) in enumerate(tracks):
            for time_s, position_m, heading_rad in np.broadcast(TIMES_S, *motion):
                values = index, name, position_m.real, position_m.imag, heading_rad
                text = ",".join(map(str, (*values, length_m, width_m)))
                lines += [f"{time_s},{row},{text}" for row in range(INTERSECTION_COUNT)]
        (directory / "tracks.csv").write_text("\n".join(lines))
        settings |= {
            "duration_s": duration_s,
            "site": {"intersections": INTERSECTION_COUNT, "block_length_m": 400},
            "traffic": {"trajectories": str(directory / "tracks.csv")},
        }
        self.scenario = parse_scenario(settings)
        self.episode = record_episode(self.scenario, BUNDLE)
        fusion = SectorFusion(self.episode.layout, BUNDLE)
        self.results = [fusion.fuse_frame(*batch) for batch in self.episode.batches]

    def match_objects(self, class_name, start_s=3, min_score=0.5):
        """Return a row per true object within 40 m and frame, with the nearest published one."""
        rows, class_index = [], CLASS_NAMES.index(class_name)
        for frame in range(round(10 * start_s), len(self.results)):
            objects, truth = self.results[frame].objects, self.episode.truth_objects[frame]
            positions_m = truth["x_m"] + 1j * truth["y_m"]
            velocities_m_s = truth["velocity_x_m_s"] + 1j * truth["velocity_y_m_s"]
            for row in np.flatnonzero((truth["class"] == class_index) & (abs(positions_m) < 40)):
                intersection = truth["intersection"][row]
                members = np.arange(*objects.offsets[intersection : intersection + 2])
                members = members[objects.scores[members] >= min_score]
                errors_m = abs(objects.position_xy_m[members] @ [1, 1j] - positions_m[row])
                if errors_m.min(initial=2) == 2:
                    rows.append((intersection, False, False, 0, np.inf, np.nan))
                    continue
                index = members[errors_m.argmin()]
                error_m_s = abs(objects.velocity_xy_m_s[index] @ [1, 1j] - velocities_m_s[row])
                has_class = objects.class_indices[index] == class_index
                values = int(objects.object_ids[index]), error_m_s, objects.size_m[index, 0]
                rows.append((intersection, True, has_class, *values))
        return np.rec.fromrecords(
            rows, names="intersection,is_found,has_class,id,error_m_s,length_m"
        )

    def count_extra_ids(self, class_name, start_s=3):
        rows = self.match_objects(class_name, start_s)
        return len(set(rows.id[rows.is_found])) - len(set(rows.intersection[rows.is_found]))

    def list_warning_times(self):
        """Return the true time to collision at each intersection's first alarm, or 0."""
        times_s = np.zeros(INTERSECTION_COUNT)
        for frame in range(WARM_UP_FRAMES, len(self.results)):
            hazards, truth = self.results[frame].hazards, self.episode.truth_hazards[frame]
            for row, time_s in zip(
                truth["intersection"], truth["time_to_collision_s"], strict=True
            ):
                if hazards.is_alarm[slice(*hazards.offsets[row : row + 2])].any():
                    times_s[row] = max(times_s[row], time_s)
        return times_s


@pytest.mark.parametrize("profile", ["standard", "field"])
def test_reversing_truck_has_its_speed_and_raises_an_alarm(tmp_path, profile):
    speeds_m_s = np.interp(TIMES_S, [4, 6, 10, 10.1], [0, 3, 3, 0])
    tracks = [(TRUCK, integrate_velocity(-30 - 2j, speeds_m_s), np.pi), (PERSON, -10 - 2j, 1.57)]
    run = Run(tmp_path, tracks, 7, sensors={"profile": profile})
    assert np.percentile(run.match_objects("truck", 6).error_m_s, 90) < 0.5
    assert (run.list_warning_times() > 0.8).all()


def test_runner_and_motorcycle_keep_their_classes(tmp_path):
    runner = PERSON, integrate_velocity(-42 + 13j, 4), 0
    motorcycle = ("cyclist", 2.2, 0.9), integrate_velocity(-112 - 2j, 14), 0
    run = Run(tmp_path, [runner, motorcycle], 12)
    for class_name in ("pedestrian", "cyclist"):
        assert run.match_objects(class_name).has_class.mean() > 0.9


def test_speeding_car_keeps_one_id_and_its_velocity(tmp_path):
    run = Run(tmp_path, [(CAR, integrate_velocity(-220 - 2j, 40), 0)], 6)
    assert run.count_extra_ids("car") == 0
    assert np.percentile(run.match_objects("car").error_m_s, 95) < 2


def create_skid():
    speeds_m_s = np.interp(TIMES_S, [5, 8.5], [18, 0])
    return CAR, integrate_velocity(-110 - 2j, speeds_m_s), np.interp(TIMES_S, [5, 7], [0, 2])


def create_u_turn():
    headings_rad = np.interp(TIMES_S, [6, 9], [0, np.pi])
    return CAR, integrate_velocity(-35 - 5j, 5 * np.exp(1j * headings_rad)), headings_rad


def create_sidestep():
    return PERSON, integrate_velocity(-8 + 3j, np.interp(TIMES_S, [5, 5.5], [0, 1.3])), 1.57


@pytest.mark.parametrize("create_track", [create_skid, create_u_turn, create_sidestep])
def test_unusual_manoeuvre_keeps_one_id_and_its_velocity(tmp_path, create_track):
    track = create_track()
    run = Run(tmp_path, [track], 7)
    assert run.count_extra_ids(track[0][0]) == 0
    assert np.percentile(run.match_objects(track[0][0], 5).error_m_s, 90) < 1


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_long_truck_has_its_measured_length_and_gives_an_early_warning(tmp_path, seed):
    speeds_m_s = np.interp(TIMES_S, [6, 7], [8, 0])
    tracks = [
        (("truck", 21, 2.55), 10 - 2j, 0),
        (CAR, integrate_velocity(-55.4 - 2j, speeds_m_s), 0),
    ]
    run = Run(tmp_path, tracks, 5, sensors={"profile": "field"}, seed=seed)
    assert np.nanmedian(run.match_objects("truck").length_m) == pytest.approx(21, abs=1.2)
    assert np.median(run.list_warning_times()) >= 1.4


@pytest.mark.parametrize("seed", [1, 2])
def test_standing_objects_keep_their_ids_through_a_radio_outage(tmp_path, seed):
    outage = {"kind": "set_radio", "at_s": 4, "duration_s": 1, "loss": 0.9}
    run = Run(tmp_path, [(CAR, -20 - 2j, 0), (PERSON, 12 - 13j, 1)], 8, events=[outage], seed=seed)
    for class_name in ("car", "pedestrian"):
        assert run.count_extra_ids(class_name) == 0
        assert run.match_objects(class_name, 9).is_found.mean() > 0.9
    # In a cluster, the outage also changes the owner while intersections abstain.
    report = build_report(summarize_scenario(run.scenario, process_count=1))
    assert report.abstain_counts["no_evidence"] > 0
    assert report.tracks.identity_switches_per_track == 0


@pytest.mark.parametrize(("speed_m_s", "start_s"), [(1.2, 3), (0, 20)])
def test_person_in_the_field_of_one_camera_is_published(tmp_path, speed_m_s, start_s):
    # Only the opposite corner's camera looks along this diagonal.
    positions_m = integrate_velocity(12 + 12j, speed_m_s * np.exp(0.25j * np.pi))
    track = PERSON, positions_m, np.pi / 4
    run = Run(tmp_path, [track], start_s, sensors={"camera_field_deg": 60})
    assert run.match_objects("pedestrian", start_s).is_found.mean() > 0.9


@pytest.mark.parametrize("profile", ["standard", "field"])
@pytest.mark.parametrize(("field_deg", "position_m"), [(120, 16 - 17j), (60, 9 + 9j)])
def test_waiting_person_is_published_after_one_second(tmp_path, profile, field_deg, position_m):
    sensors = {"profile": profile, "camera_field_deg": field_deg}
    run = Run(tmp_path, [(PERSON, position_m, 1)], 3, sensors=sensors)
    assert run.match_objects("pedestrian", 1, min_score=0).is_found.mean() > 0.9
    assert run.match_objects("pedestrian", 4).is_found.mean() > 0.8


@pytest.mark.parametrize(("count", "is_incomplete"), [(16, False), (150, True), (300, True)])
def test_crowd_that_hides_its_members_makes_the_result_incomplete(tmp_path, count, is_incomplete):
    lines = [",".join(TRAJECTORY_COLUMNS)]
    for index in range(count):
        x_m, y_m = 12 + 0.8 * np.array(divmod(index, round(count**0.5)))
        lines += [f"{time_s},0,{index},pedestrian,{x_m},{y_m},0,0.6,0.6" for time_s in (0, 9)]
    (tmp_path / "tracks.csv").write_text("\n".join(lines))
    traffic = {"trajectories": str(tmp_path / "tracks.csv")}
    scenario = parse_scenario({"duration_s": 3, "site": {"intersections": 1}, "traffic": traffic})
    episode = record_episode(scenario, BUNDLE)
    fusion = SectorFusion(episode.layout, BUNDLE)
    flags = [fusion.fuse_frame(*batch).is_incomplete.item() for batch in episode.batches]
    assert set(flags[WARM_UP_FRAMES:]) == {is_incomplete}
