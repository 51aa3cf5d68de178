"""Scores counts and conflicts against the truth of simulated runs.

    python -m benchmarks.study_accuracy field --seeds 7301 7302 --set duration_s=300

Each seed plays one sector on the virtual clock, and archives it. The scores are those of the files
that `polefuse counts` and `polefuse conflicts` write. --fit prints the weights of
polefuse.studies.conflicts for these runs instead.
"""

import argparse
import contextlib
import csv
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.dataset as ds
from scipy.optimize import minimize
from scipy.special import expit

from polefuse.constants import SCORED_RADIUS_M
from polefuse.evaluation.alarms import MIN_CONFLICT_FRAMES, label_events
from polefuse.parallel import count_cores
from polefuse.results.batches import decode_batch
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.virtual.archiver import read_history
from polefuse.simulation.virtual.runner import VirtualRun
from polefuse.studies.conflicts import list_episodes
from polefuse.studies.episodes import FEATURE_NAMES
from polefuse.studies.tracks import build_tracks
from polefuse.studies.trajectories import build_trajectories

SIDES = ("east", "north", "west", "south")
# Passages near the ends of a run lack part of their truth.
START_MARGIN_FRAMES, END_MARGIN_FRAMES = 100, 200
# A pedestrian who turns back within this distance of the road's middle has not crossed.
HALF_ROAD_M = 2.5
MATCH_FRAMES, MATCH_DISTANCE_M = 10, 2.0


def read_columns(directory):
    table = ds.dataset(directory).to_table()
    return {name: np.asarray(table[name]) for name in table.column_names}


def name_side(direction):
    return SIDES[round(np.angle(direction) / (np.pi / 2)) % 4]


def count_true_passages(objects, frames):
    """Count by intersection, leg, movement and class, from the ends of each true trajectory."""
    order = np.lexsort((objects["frame"], objects["id"], objects["intersection"]))
    steps = np.diff([objects[name][order] for name in ("intersection", "id", "frame")])
    counts = Counter()
    for rows in np.split(order, np.flatnonzero(steps[:2].any(0) | (steps[2] != 1)) + 1):
        points = objects["x_m"][rows] + 1j * objects["y_m"][rows]
        velocities = objects["vx_m_s"][rows] + 1j * objects["vy_m_s"][rows]
        key, class_name, radii = (
            objects["intersection"][rows[0]],
            objects["class"][rows[0]],
            abs(points),
        )
        if class_name == "pedestrian":
            for side, axis in zip(SIDES, (1, 1j, -1, -1j), strict=True):
                along, across = (points / axis).real, (points / axis).imag
                clear = np.flatnonzero(abs(across) > HALF_ROAD_M)
                for stop in clear[1:][np.diff(across[clear] > 0)]:
                    index = np.flatnonzero(np.diff(across[: stop + 1] > 0))[-1]
                    if 4 < along[index] < 20 and int(objects["frame"][rows[index]]) in frames:
                        counts[key, side, "crosswalk", class_name] += 1
        elif radii.min() < min(20, radii[0] - 1, radii[-1] - 1) and radii[-1] > 20:
            moving = velocities[(abs(velocities) > 0.5) & (radii < 30)]
            turn_deg = np.degrees(np.angle(moving[-1] / moving[0]))
            movement = "through" if abs(turn_deg) < 45 else "left" if turn_deg > 0 else "right"
            movement = "u_turn" if abs(turn_deg) > 150 else movement
            is_counted = int(objects["frame"][rows[radii.argmin()]]) in frames
            counts[key, name_side(-moving[0]), movement, class_name] += is_counted
    return counts


class TrueHazards:
    """Labels each run of one pair's hazard frames. A conflict lasts MIN_CONFLICT_FRAMES."""

    def __init__(self, hazards, frames):
        self.labels, self.rows = label_events(hazards), defaultdict(list)
        self.points = np.array([hazards[f"{x}_x_m"] + 1j * hazards[f"{x}_y_m"] for x in "ab"]).T
        self.lengths = np.bincount(self.labels, abs(self.points).max(1) <= SCORED_RADIUS_M)
        self.min_times_s = np.full(len(self.lengths), np.inf)
        np.minimum.at(self.min_times_s, self.labels, hazards["time_to_collision_s"])
        for row, key in enumerate(zip(hazards["intersection"], hazards["frame"], strict=True)):
            self.rows[key].append(row)
        is_outside = (hazards["frame"] < frames.start) | (hazards["frame"] >= frames.stop)
        self.conflicts = set(np.flatnonzero(self.lengths >= MIN_CONFLICT_FRAMES)) - set(
            self.labels[is_outside]
        )

    def match_pair(self, intersection, pairs):
        """Return the labels of the two road users whose positions pairs has by frame."""
        labels = set()
        for frame, points in pairs.items():
            for row in self.rows.get((intersection, frame), ()):
                errors_m = (abs(self.points[row] - item).max() for item in (points, points[::-1]))
                if min(errors_m) < MATCH_DISTANCE_M:
                    labels.add(self.labels[row])
        return labels

    def get_length(self, labels):
        return max((self.lengths[label] for label in labels), default=0)


def run_query(command, archive, frames, *options):
    arguments = [command, str(archive), f"--from={frames.start}", f"--to={frames.stop}", *options]
    output = subprocess.check_output([sys.executable, "-m", "polefuse", *arguments], text=True)
    return list(csv.DictReader(output.splitlines()))


def score_archive(directory):
    """Return the sums from which print_scores computes its figures, for a run's directory."""
    objects = read_columns(directory / "records/truth_objects")
    frames = range(
        objects["frame"].min() + START_MARGIN_FRAMES, objects["frame"].max() - END_MARGIN_FRAMES
    )
    expected, found, sums = count_true_passages(objects, frames), Counter(), Counter()
    for row in run_query("counts", directory / "archive", frames, "--bin=total"):
        sums.update(rows=1, observed=float(row["observed_share"]))
        found[int(row["intersection"]), row["leg"], row["movement"], row["class"]] += int(
            row["volume"] or 0
        )
    for key in expected | found:
        kind = "pedestrian" if key[2] == "crosswalk" else "vehicle"
        sums[f"{kind}s"] += expected[key]
        sums[f"{kind}_errors"] += abs(expected[key] - found[key])
        sums[f"{kind}_surplus"] += max(found[key] - expected[key], 0)
    truth = TrueHazards(read_columns(directory / "records/truth_hazards"), frames)
    tracks, matched = read_columns(directory / "archive/tracks"), set()
    for row in run_query("conflicts", directory / "archive", frames):
        intersection, frame = int(row["intersection"]), int(row["frame"])
        nearby = np.flatnonzero(
            (tracks["intersection"] == intersection)
            & (abs(tracks["frame"] - frame) <= MATCH_FRAMES)
        )
        points = {
            (tracks["id"][i], tracks["frame"][i]): complex(tracks["x_cm"][i], tracks["y_cm"][i])
            / 100
            for i in nearby
        }
        window = range(frame - MATCH_FRAMES, frame + MATCH_FRAMES + 1)
        pairs = {
            item: [points.get((int(row[key]), item), 1e9) for key in ("a_id", "b_id")]
            for item in window
        }
        labels = truth.match_pair(intersection, pairs)
        matched |= labels
        sums["reported"] += 1
        sums["real"] += bool(labels)
        sums["lasting"] += truth.get_length(labels) >= MIN_CONFLICT_FRAMES
        if labels:
            true_time_s = min(truth.min_times_s[label] for label in labels)
            sums["time_error_s"] += abs(float(row["min_time_to_collision_s"]) - true_time_s)
    return sums + Counter(conflicts=len(truth.conflicts), found=len(matched & truth.conflicts))


def label_episodes(outcomes, hazards):
    """Return the features of each episode of outcomes, its true labels, and the TrueHazards."""
    batch = decode_batch(outcomes, has_tokens=False)
    users, samples = trajectories = build_trajectories(build_tracks(batch))
    frames = range(hazards["frame"].min() + MATCH_FRAMES, hazards["frame"].max() - MATCH_FRAMES)
    truth, episodes = TrueHazards(hazards, frames), list_episodes(batch, trajectories, frames)

    def get_point(user, frame):
        if not 0 <= frame - user["first_frame"] < user["frame_count"]:
            return 1e9
        return complex(*samples[["x_m", "y_m"]][user["start"] + frame - user["first_frame"]])

    labels = []
    for episode in episodes:
        pair = users[episode["a"]], users[episode["b"]]
        window = range(episode["frame"] - MATCH_FRAMES, episode["frame"] + MATCH_FRAMES + 1)
        pairs = {frame: [get_point(user, frame) for user in pair] for frame in window}
        labels.append(truth.match_pair(pair[0]["intersection"], pairs))
    return episodes, labels, truth


def fit_weights(runs):
    """Print the logistic regression of runs, from label_episodes, and its scores by threshold."""
    features = np.concatenate([episodes["features"] for episodes, _, _ in runs])
    features = np.column_stack([features, np.ones(len(features))])
    lengths = np.array([truth.get_length(item) for _, labels, truth in runs for item in labels])
    signs = np.where(lengths >= MIN_CONFLICT_FRAMES, 1, -1)
    # A collision course that is shorter than a conflict may be reported or not.
    signed = (signs[:, None] * features)[(lengths == 0) | (signs > 0)]
    start = np.zeros(features.shape[1])
    weights = minimize(lambda w: np.logaddexp(0, -signed @ w).sum() + w[:-1] @ w[:-1], start).x
    print(dict(zip([*FEATURE_NAMES, "bias"], weights.round(2).tolist(), strict=True)))
    conflicts = [
        {(run, label) for label in item & truth.conflicts}
        for run, (_, labels, truth) in enumerate(runs)
        for item in labels
    ]
    conflict_count = sum(len(truth.conflicts) for _, _, truth in runs)
    for threshold in np.arange(0.3, 0.75, 0.05):
        rows = np.flatnonzero(expit(features @ weights) > threshold)
        recall = len(set().union(*(conflicts[row] for row in rows))) / conflict_count
        shares = recall, (lengths[rows] > 0).mean(), (signs[rows] > 0).mean()
        print("{:.2f}: recall {:.1%}, precision {:.1%}, lasting {:.1%}".format(threshold, *shares))


def play_seed(source, overrides, is_fit):
    scenario, progress = load_scenario(source, overrides), ProgressDisplay(is_quiet=True)
    bundle = prepare_scenario(scenario, progress)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with contextlib.closing(VirtualRun(scenario, bundle, directory, process_count=1)) as run:
            run.play_scenario(progress, None if is_fit else directory / "archive")
            if is_fit:
                (events,) = run.pool.map_sectors(
                    lambda item: read_history(item, item.context.recorded_frames)
                )
                outcomes = [event for event in events if isinstance(event, tuple)]
                return label_episodes(outcomes, read_columns(directory / "records/truth_hazards"))
        return score_archive(directory)


def print_scores(name, sums):
    def divide(numerator, denominator):
        return sums[numerator] / sums[denominator] if sums[denominator] else np.nan

    print(
        f"{name}: {sums['vehicles']:,} vehicles, error {divide('vehicle_errors', 'vehicles'):.2%} "
        f"({divide('vehicle_surplus', 'vehicles'):.2%} surplus), "
        f"{divide('observed', 'rows'):.1%} observed; "
        f"{sums['pedestrians']:,} crossings, "
        f"error {divide('pedestrian_errors', 'pedestrians'):.1%}; "
        f"{sums['conflicts']:,} conflicts, recall {divide('found', 'conflicts'):.1%}, "
        f"precision {divide('real', 'reported'):.1%}, lasting {divide('lasting', 'reported'):.1%}, "
        f"mean error of the time to collision {divide('time_error_s', 'real'):.2f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="field")
    parser.add_argument("--seeds", type=int, nargs="+", default=[7301])
    parser.add_argument("--set", action="append", default=[], dest="overrides")
    parser.add_argument("--fit", action="store_true")
    parser.add_argument("--run", type=Path, help="score this output of `polefuse run --archive`")
    options = parser.parse_args()
    if options.run:
        results = [score_archive(options.run)]
    else:
        defaults = ["site.intersections=25", "duration_s=300"] if options.scenario.isalpha() else []
        with ProcessPoolExecutor(count_cores()) as pool:
            jobs = [
                pool.submit(
                    play_seed,
                    options.scenario,
                    [*defaults, *options.overrides, f"seed={seed}"],
                    options.fit,
                )
                for seed in options.seeds
            ]
        results = [job.result() for job in jobs]
    if options.fit:
        return fit_weights(results)
    for seed, sums in zip(options.seeds, results, strict=False):
        print_scores(seed, sums)
    print_scores("all", sum(results, Counter()))


if __name__ == "__main__":
    main()
