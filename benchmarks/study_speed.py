"""Times the archiver, and queries over a generated month.

    python -m benchmarks.study_speed archiver
    taskset -c 0,1 python -m benchmarks.study_speed queries --intersections 200 --output DIR

archiver replays outcomes of the field world from memory, without HTTP. queries generates the files
of an archive, which no site produced: each intersection has 20,000 vehicles a day, 10 conflicts an
hour and 10 short outages a day. Days repeat the same random values. It has only the
merged days, since these queries read nothing else.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
import pyarrow as pa

from polefuse.archive.catalog import count_cores
from polefuse.archive.compaction import write_unit
from polefuse.archive.layout import (
    CONFLICT_MEASURES,
    DAY_FRAMES,
    FRAME_MS,
    QUARTER_FRAMES,
    SCHEMAS,
    Unit,
    create_archive,
    format_date,
    get_intersections_path,
)
from polefuse.archive.store import Store
from polefuse.archive.writer import SectorWriter
from polefuse.config.topology import build_topology
from polefuse.results.batches import decode_batch
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.virtual.archiver import read_history
from polefuse.simulation.virtual.runner import VirtualRun

SECTOR_SIZE, FIRST_DAY, DAY_COUNT = 25, 20_788, 32  # from 2026-12-01
PERIOD = ["--from=2026-12-01", "--to=2027-01-01", "--time-zone=America/New_York"]
QUERIES = {
    "Totals by leg, movement and class": "counts --bin total",
    "One intersection's 15-minute counts": "counts --intersection 77",
    "Intersections by their rate of conflicts": "conflicts --rank rate",
    "The same for pedestrians": "conflicts --rank rate --kind pedestrian",
    "The worst 1,000 conflicts": "conflicts --limit 1000",
}
EXPORTS = {
    "Daily counts": "counts --bin day",
    "All 15-minute counts": "counts",
    "All conflicts": "conflicts",
}
SHARES = (
    dict.fromkeys(("north", "east", "south", "west"), 0.25),
    {"left": 0.15, "through": 0.68, "right": 0.16, "u_turn": 0.01},
    {"car": 0.88, "truck": 0.06, "bus": 0.02, "cyclist": 0.04},
)


def record_outcomes(duration_s):
    """Return the topology and the outcomes of one sector of the field world."""
    overrides = [f"site.intersections={SECTOR_SIZE}", f"duration_s={duration_s}"]
    scenario, progress = load_scenario("field", overrides), ProgressDisplay(is_quiet=True)
    with contextlib.closing(VirtualRun(scenario, prepare_scenario(scenario, progress))) as run:
        run.play_scenario(progress)
        return run.pool.map_sectors(
            lambda item: (
                build_topology(item.context.site),
                read_history(item, item.context.recorded_frames),
            )
        )[0]


def time_archiver(topology, outcomes):
    outcomes = dict(outcomes)
    frames = range(min(outcomes) + -min(outcomes) % 600 + 600, max(outcomes))
    for _ in range(4):
        with tempfile.TemporaryDirectory() as directory:
            create_archive(store := Store(directory), "Benchmark", 0)
            writer, times_s = SectorWriter(store, topology.sectors[0]), []
            writer.resume_archive(frames.start)
            while (missing := writer.get_missing_frames()).stop <= frames.stop:
                events, start_s = (
                    [(frame, outcomes[frame]) for frame in missing],
                    time.process_time(),
                )
                writer.write_minute(missing, events)
                times_s.append(time.process_time() - start_s)
            size = np.mean([path.stat().st_size for path in Path(directory).glob("tracks/*/*/*")])
        start_s = time.process_time()
        decode_batch(events, has_tokens=False)
        decoded_rate = SECTOR_SIZE * len(events) / (time.process_time() - start_s)
        print(
            f"{decoded_rate:,.0f} results/s decoded, "
            f"{600 * SECTOR_SIZE / np.mean(times_s[1:]):,.0f} archived; "
            f"tracks take {size * 1440 / SECTOR_SIZE / 1e6:.0f} MB per intersection and day"
        )


def generate_day(generator, ids):
    """Return the tables of a day that starts at time 0."""
    series = [
        (*(key for key, _ in item), np.prod([share for _, share in item]))
        for item in product(*(item.items() for item in SHARES))
    ]
    series += [(leg, "crosswalk", "pedestrian", 0.025) for leg in SHARES[0]]
    *labels, shares = map(np.array, zip(*series, strict=True))
    profile = 1.05 - np.cos(2 * np.pi * np.arange(96) / 96)
    volumes = generator.poisson(
        20_000
        * np.einsum(
            "b,i,s->bis", profile / profile.sum(), generator.uniform(0.3, 1.7, len(ids)), shares
        )
    )

    def build_counts(volumes):
        bins, rows, columns = np.nonzero(volumes)
        keys = (pa.array(item).take(columns) for item in labels)
        return pa.table(
            [bins * QUARTER_FRAMES * FRAME_MS, ids[rows], *keys, volumes[volumes > 0]],
            SCHEMAS["counts"].names,
        )

    frames = np.sort(generator.integers(0, DAY_FRAMES, 240 * len(ids)))
    conflicts = {
        "intersection": generator.choice(ids, len(frames)),
        "time": frames * FRAME_MS,
        "frame": frames,
    }
    for name, values in (
        ("kind", ["rear_end", "crossing", "pedestrian"]),
        ("a_class", ["car", "bus"]),
        ("b_class", list(SHARES[2])),
    ):
        conflicts[name] = generator.choice(values, len(frames))
    conflicts |= {
        name: generator.exponential(2, len(frames)).round(2) for name in CONFLICT_MEASURES
    }
    conflicts |= {name: generator.integers(0, 2**32, len(frames)) for name in ("a_id", "b_id")}
    starts = np.sort(generator.integers(1, DAY_FRAMES // 100, (len(ids), 10)), 1) * 100
    edges = np.pad(
        (starts[..., None] + [0, 20]).reshape(len(ids), -1),
        ((0, 0), (1, 1)),
        constant_values=(0, DAY_FRAMES),
    )
    edges, is_observed = np.sort(edges, 1) * FRAME_MS, np.tile(np.arange(21) % 2 == 0, len(ids))
    coverage = [
        ids.repeat(21),
        edges[:, :-1].ravel(),
        edges[:, 1:].ravel(),
        np.where(is_observed, "result", "no_evidence"),
        is_observed,
        is_observed,
    ]
    return {
        "counts": build_counts(volumes),
        "totals": build_counts(volumes.sum(0, keepdims=True)),
        "conflicts": pa.table(conflicts),
        "coverage": pa.table(coverage, SCHEMAS["coverage"].names),
    }


def shift_table(table, frame_count):
    for name in {"bin_start", "time", "start_time", "stop_time", "frame"} & set(table.column_names):
        values = table[name].to_numpy() + frame_count * (1 if name == "frame" else FRAME_MS)
        table = table.set_column(table.column_names.index(name), name, pa.array(values))
    return table


def generate_sector(directory, sector):
    store, ids = Store(str(directory)), SECTOR_SIZE * sector + np.arange(SECTOR_SIZE)
    rows = [
        (key, 1, f"Avenue {key // 90} at Street {key % 90}", 40.7, -74.0, "https://alpha:7400")
        for key in ids.tolist()
    ]
    store.create_table(
        get_intersections_path(sector, 1),
        pa.Table.from_struct_array(pa.array(rows, pa.struct(SCHEMAS["intersections"]))),
    )
    tables = generate_day(np.random.default_rng(sector), ids)
    for first_frame in (FIRST_DAY + np.arange(DAY_COUNT)) * DAY_FRAMES:
        (directory / "coverage" / format_date(first_frame)).mkdir(parents=True, exist_ok=True)
        write_unit(
            store,
            Unit(int(first_frame), DAY_FRAMES, sector),
            {name: shift_table(table, first_frame) for name, table in tables.items()},
        )


def time_queries(directory, intersection_count, repeat_count):
    if not directory.exists():
        create_archive(Store(str(directory)), "Benchmark", 0)
        with ProcessPoolExecutor(count_cores()) as pool:
            list(
                pool.map(
                    partial(generate_sector, directory), range(intersection_count // SECTOR_SIZE)
                )
            )
    output_path = directory / "output.csv"
    for name, query in (QUERIES | (EXPORTS if intersection_count <= 1000 else {})).items():
        times_s = []
        for _ in range(repeat_count):
            output_path.unlink(missing_ok=True)
            start_s = time.monotonic()
            subprocess.run(
                [
                    sys.executable,
                    "-m",
                    "polefuse",
                    *query.split(),
                    directory,
                    *PERIOD,
                    f"--output={output_path}",
                ],
                check=True,
            )
            times_s.append(time.monotonic() - start_s)
        size_mb = output_path.stat().st_size / 1e6
        print(f"{name}: {min(times_s):.1f} to {max(times_s):.1f} s, {size_mb:,.1f} MB", flush=True)
    output_path.unlink()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["archiver", "queries"])
    parser.add_argument("--intersections", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--output", type=Path, default=Path("runs/month"), help="Reused if it exists."
    )
    options = parser.parse_args()
    if options.part == "archiver":
        time_archiver(*record_outcomes(195))
    else:
        time_queries(options.output, options.intersections, options.repeats)


if __name__ == "__main__":
    main()
