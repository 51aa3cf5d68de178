"""Looks for a new mask in a sensor's detections, by traffic that no longer reaches the next cell.

python -m benchmarks.detection_recording DIRECTORY 4 --duration-s 1200
python -m experiments.mask_detection DIRECTORY

Two adjacent cells are linked if most vehicles of one are seen in the other too. A mask is reported
once several in a row are not. It is added to each pole halfway through the recording.
journal/bug-removed-sensor-stays-observed.md has the results, and why the agent does not do this.
"""

import argparse
import itertools
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

CELL_SIZE_M, VISIT_GAP_S = 4, 2.0
MIN_VISIT_COUNT, MIN_LINK_SHARE = 20, 0.9
MISS_COUNTS = (5, 10, 20)


def list_reports(times_s, positions_m, miss_count):
    """Return the times at which a link has had miss_count misses in a row."""
    cells, reports_s = defaultdict(list), []
    for time_s, position_m in zip(times_s, positions_m / CELL_SIZE_M, strict=True):
        cells[position_m.real // 1, position_m.imag // 1].append(time_s)
    for (column, row), own_s in cells.items():
        visits = np.split(own_s, 1 + np.flatnonzero(np.diff(own_s) > VISIT_GAP_S))
        starts_s, ends_s = np.array([(item[0], item[-1]) for item in visits if len(item)]).T
        for columns, rows in itertools.product((-1, 0, 1), repeat=2):
            other_s = cells.get((column + columns, row + rows), [])
            first = np.searchsorted(other_s, starts_s - VISIT_GAP_S)
            is_seen = np.searchsorted(other_s, ends_s + VISIT_GAP_S) > first
            for index in range(MIN_VISIT_COUNT, len(is_seen) - miss_count + 1):
                is_missed = not is_seen[index : index + miss_count].any()
                if is_missed and is_seen[:index].mean() >= MIN_LINK_SHARE:
                    reports_s.append(ends_s[index + miss_count - 1])
                    break
    return reports_s


def mark_masked(random, kind, positions_m):
    """Return which positions a random mask hides. It has at least one of them."""
    centre_m = random.choice(positions_m)
    if kind == "disc of 6 m":
        return abs(positions_m - centre_m) < 6
    if kind == "sector of 60°":
        return abs(np.angle(positions_m / centre_m)) < np.pi / 6
    return np.zeros(len(positions_m), np.bool_)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    table = pq.read_table(parser.parse_args().directory / "detections.parquet")
    columns = {name: table[name].to_numpy() for name in table.column_names}
    is_vehicle, change_s = columns["class"] != "pedestrian", columns["time_s"].max() / 2
    for kind, miss_count in itertools.product(
        ("none", "disc of 6 m", "sector of 60°"), MISS_COUNTS
    ):
        delays_s = []
        for pole in (poles := np.unique(columns["pole"])):
            rows = is_vehicle & (columns["pole"] == pole)
            times_s, positions_m = (
                columns["time_s"][rows],
                (columns["x_m"] + 1j * columns["y_m"])[rows],
            )
            is_masked = mark_masked(np.random.default_rng(pole), kind, positions_m)
            is_kept = ~is_masked | (times_s < change_s)
            reports_s = list_reports(times_s[is_kept], positions_m[is_kept], miss_count)
            if later_s := [item - change_s for item in reports_s if item > change_s]:
                delays_s.append(min(later_s))
        print(
            f"mask: {kind}, {miss_count} misses: {len(delays_s)} of {len(poles)} poles,",
            f"after a median of {np.median(delays_s or [np.nan]):.0f} s",
        )


if __name__ == "__main__":
    main()
