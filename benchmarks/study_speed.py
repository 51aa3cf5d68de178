"""Times the archiver, and queries over a generated month.

    python -m benchmarks.study_speed archiver
    python -m benchmarks.study_speed large-archiver --intersections 13500
    taskset -c 0,1 python -m benchmarks.study_speed queries --intersections 200 --output DIR

archiver runs the commands against scripted replicas, which serve 200 intersections of the field
world. queries generates the files of an archive, which no site produced: each intersection has
20,000 vehicles a day, 10 conflicts an hour and 10 short outages a day, of which half are partly
observed. Days repeat the same random values. It has only the merged days, since these queries read
nothing else. Its streets are 79 m apart, so queries match the conflicts of adjacent shards.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import cycle, product
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa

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
from polefuse.archive.units import sum_episodes
from polefuse.archive.writer import compile_archive_kernels
from polefuse.parallel import count_cores
from polefuse.results.batches import decode_batch
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.virtual.archiver import read_history
from polefuse.simulation.virtual.runner import VirtualRun
from tests.support.archive.site import TOKEN, ScriptedSite
from tests.support.commands import wait_until

SHARD_SIZE = 50
FIRST_DAY, DAY_COUNT = 20_788, 32  # from 2026-12-01
MAX_EXPORTED_COUNT = 200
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
    """Return the stored outcomes of one shard of the field world."""
    overrides = [f"site.intersections={SHARD_SIZE}", f"duration_s={duration_s}"]
    scenario = load_scenario("field", [*overrides, "cluster.sectors_per_shard=2"])
    progress = ProgressDisplay(is_quiet=True)
    with contextlib.closing(VirtualRun(scenario, prepare_scenario(scenario, progress))) as run:
        run.play_scenario(progress)
        events, _ = run.pool.map_sectors(
            lambda item: read_history(item, item.context.recorded_frames)
        )
    return [packed for _, packed in events]


def measure_command(arguments, wait_for_end):
    """Return the CPU time and the peak memory in MB of a command, until wait_for_end returns."""
    command, memory_mb = [sys.executable, "-m", "polefuse", *map(str, arguments)], None
    with subprocess.Popen(
        command,
        env=os.environ | {"POLEFUSE_TOKEN": TOKEN},
        stderr=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    ) as process:
        if wait_for_end:
            wait_for_end(process)
            # ru_maxrss would include this process's memory at the fork.
            status = Path(f"/proc/{process.pid}/status").read_text()
            memory_mb = int(status.partition("VmHWM:")[2].split()[0]) / 1024
            process.terminate()
        _, _, usage = os.wait4(process.pid, 0)
    return usage.ru_utime + usage.ru_stime, memory_mb


def time_readers(stored, follow_s):
    """Serve stored in a loop as 4 shards. The CPU times include the commands' start."""
    first_frame = int(time.time() // 60 - 11) * 600
    frames, shard_count = range(first_frame, first_frame + 6000), 4
    outcomes = list(zip(range(first_frame, first_frame + 60_000), cycle(stored)))
    result_count = len(frames) * shard_count * SHARD_SIZE
    compile_archive_kernels()
    start_s = time.process_time()
    for start in range(0, len(frames), 600):
        decode_batch(outcomes[start : start + 600])
    print(f"Decoding: {len(frames) * SHARD_SIZE / (time.process_time() - start_s):,.0f} results/s")
    with (
        ScriptedSite(outcomes[: len(frames) + 100], shard_count) as site,
        tempfile.TemporaryDirectory() as name,
    ):
        url, directory = f"--url={site.urls[0]}", Path(name)

        def wait_for_archive(_):
            wait_until(lambda: len(list(directory.glob("tracks/*/*/*"))) == 10 * shard_count)

        cpu_s, memory_mb = measure_command(["archive", url, "--output", name], wait_for_archive)
        size = np.mean([path.stat().st_size for path in directory.glob("tracks/*/*/*")])
        print(f"Catching up: {result_count / cpu_s:,.0f} results/s, {memory_mb:.0f} MB")
        print(f"Tracks: {size * 1440 / SHARD_SIZE / 1e6:.0f} MB per intersection and day")
        for text, suffix in product(("all", "id:0"), ("parquet", "jsonl")):
            path, period = directory / f"a.{suffix}", [f"--from={frames[0]}", f"--to={frames[-1]}"]
            count = result_count if text == "all" else len(frames)
            if (text, suffix) == ("all", "jsonl"):  # All shards would take 8 GB.
                text, count = "sector:0", count // shard_count
            cpu_s, _ = measure_command(["export", text, path, url, *period], None)
            print(f"export {text} to .{suffix}: {count / cpu_s:,.0f} results/s", flush=True)
            path.unlink()
        site.outcomes = dict(outcomes)

        def measure_following(process):
            time.sleep(30)  # to catch up
            start_s = sum(psutil.Process(process.pid).cpu_times()[:2])
            time.sleep(follow_s)
            cpu_s = sum(psutil.Process(process.pid).cpu_times()[:2]) - start_s
            print(f"Following: {cpu_s / follow_s:.3f} cores")

        if follow_s:
            _, memory_mb = measure_command(["archive", url, "--output", name], measure_following)
            print(f"Following: at most {memory_mb:.0f} MB")


def time_large_site(stored, shard_count):
    """Let one archiver catch up on three minutes of shard_count shards."""
    first_frame, minute_count = int(time.time() // 60 - 4) * 600, 3
    outcomes = list(zip(range(first_frame, first_frame + 600 * minute_count + 100), cycle(stored)))
    with ScriptedSite(outcomes, shard_count) as site, tempfile.TemporaryDirectory() as name:

        def wait_for_archive(_):
            while len(list(Path(name).glob("tracks/*/*/*"))) < minute_count * shard_count:
                time.sleep(1)

        start_s, arguments = (
            time.monotonic(),
            ["archive", f"--url={site.urls[0]}", "--output", name],
        )
        cpu_s, memory_mb = measure_command(arguments, wait_for_archive)
        duration_s = 60 * minute_count
        print(
            f"{shard_count * SHARD_SIZE} intersections: {duration_s} s of results took "
            f"{time.monotonic() - start_s:.0f} s, {cpu_s / duration_s:.2f} cores to follow, "
            f"{memory_mb:.0f} MB"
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
    # Each conflict comes with a doubtful episode, as in the field world.
    episodes = {name: conflicts[name].repeat(2) for name in SCHEMAS["episodes"].names[:4]}
    probabilities = generator.uniform([0.5, 0.05], [1, 0.5], (len(frames), 2)).round(2).ravel()
    episodes |= {"probability": probabilities, "is_conflict": probabilities >= 0.5}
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
        np.where(is_observed | (np.arange(len(is_observed)) % 4 == 1), "result", "no_evidence"),
        is_observed,
        is_observed,
    ]
    return {
        "counts": build_counts(volumes),
        "totals": build_counts(volumes.sum(0, keepdims=True)),
        "conflicts": pa.table(conflicts),
        "episodes": (table := pa.table(episodes).cast(SCHEMAS["episodes"])),
        "coverage": (
            periods := pa.table(coverage, SCHEMAS["coverage"].names).cast(SCHEMAS["coverage"])
        ),
        "episode_totals": sum_episodes(table, periods),
    }


def shift_table(table, frame_count):
    for name in {"bin_start", "time", "start_time", "stop_time", "frame"} & set(table.column_names):
        values = table[name].to_numpy() + frame_count * (1 if name == "frame" else FRAME_MS)
        table = table.set_column(table.column_names.index(name), name, pa.array(values))
    return table


def generate_shard(directory, shard):
    store, ids = Store(str(directory)), SHARD_SIZE * shard + np.arange(SHARD_SIZE)
    rows = [
        (
            key,
            1,
            f"Avenue {avenue} at Street {street}",
            40.7 + street / 1400,
            -74 + avenue / 300,
            "https://alpha:7400",
        )
        for key in ids.tolist()
        for avenue, street in [divmod(key, 90)]
    ]
    store.create_table(
        get_intersections_path(shard, 1),
        pa.Table.from_struct_array(pa.array(rows, pa.struct(SCHEMAS["intersections"]))),
    )
    tables = generate_day(np.random.default_rng(shard), ids)
    for first_frame in (FIRST_DAY + np.arange(DAY_COUNT)) * DAY_FRAMES:
        (directory / "coverage" / format_date(first_frame)).mkdir(parents=True, exist_ok=True)
        day = Unit(int(first_frame), DAY_FRAMES, shard)
        for name, table in tables.items():
            # Of a large site, QUERIES read the 15-minute counts of only these days and this shard.
            is_edge = first_frame // DAY_FRAMES - FIRST_DAY in (0, DAY_COUNT - 1)
            if name != "counts" or is_edge or shard < MAX_EXPORTED_COUNT // SHARD_SIZE:
                store.create_table(
                    day.get_path(name), shift_table(table, first_frame).cast(SCHEMAS[name])
                )


def generate_month(directory, intersection_count):
    if not directory.exists():
        create_archive(Store(str(directory)), "Benchmark", 0)
        with ProcessPoolExecutor(count_cores()) as pool:
            list(
                pool.map(
                    partial(generate_shard, directory), range(intersection_count // SHARD_SIZE)
                )
            )


def time_queries(directory, intersection_count, repeat_count):
    generate_month(directory, intersection_count)
    output_path = directory / "output.csv"
    for name, query in (
        QUERIES | (EXPORTS if intersection_count <= MAX_EXPORTED_COUNT else {})
    ).items():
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
    parser.add_argument("part", choices=["archiver", "large-archiver", "queries"])
    parser.add_argument("--intersections", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--output", type=Path, default=Path("runs/month"), help="Reused if it exists."
    )
    options = parser.parse_args()
    if options.part == "archiver":
        time_readers(record_outcomes(100), follow_s=180)
    elif options.part == "large-archiver":
        time_large_site(record_outcomes(100), options.intersections // SHARD_SIZE)
    else:
        time_queries(options.output, options.intersections, options.repeats)


if __name__ == "__main__":
    main()
