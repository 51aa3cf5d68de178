"""Checks an archive for gaps and duplicates. The exit status is 1 if it has any.

    python -m benchmarks.archive_check ARCHIVE --start-time T --duration-s 60 --site SITE

Each intersection's coverage must have every frame of the period exactly once, and no row may
repeat. With --site, four random results of each shard are also compared with the saved ones.
A minute of 13,500 intersections takes about 10 s of CPU time, on all cores.
"""

import argparse
import asyncio
import functools
import random
import sys
from collections import Counter
from pathlib import Path

import numpy as np

from polefuse.archive.catalog import Catalog
from polefuse.archive.layout import MINUTE_FRAMES, Unit
from polefuse.archive.store import Store
from polefuse.archive.units import get_array
from polefuse.cli.client_options import run_with_client
from polefuse.constants import FRAMES_PER_SECOND

ROW_KEYS = {
    "passages": ["intersection", "id", "time", "leg"],
    "conflicts": ["intersection", "frame", "a_id", "b_id"],
}
FAULTS = ("missing_frames", "gap_frames", "repeated_frames", "repeated_rows", "differing_samples")
SAMPLE_COLUMNS = ["id", "x_cm", "y_cm"]
SAMPLE_COUNT, MAX_REQUEST_COUNT = 4, 32


def check_coverage(catalog, frames, ids, units):
    table = catalog.read_units(
        "coverage", units, ["intersection", "start_time", "stop_time", "state"]
    )
    counts, sums = {key: np.zeros(len(frames), int) for key in ids}, Counter()
    edges = (
        get_array(table, name).clip(frames.start, frames.stop) - frames.start
        for name in ("start_time", "stop_time")
    )
    for row, start, stop in zip(table.to_pylist(), *edges, strict=True):
        counts[row["intersection"]][start:stop] += 1
        names = {"result": "result_frames", "lost": "gap_frames", "expired": "gap_frames"}
        sums[names.get(row["state"], "abstain_frames")] += int(stop - start)
    sums["missing_frames"] = sum(int((item == 0).sum()) for item in counts.values())
    sums["repeated_frames"] = sum(int((item > 1).sum()) for item in counts.values())
    return sums


def count_rows(name, table):
    distinct_count = len(table.group_by(ROW_KEYS[name], use_threads=False).aggregate([]))
    return Counter({name: len(table), "repeated_rows": len(table) - distinct_count})


def check_shard(catalog, frames, ids, units):
    """Return the sums, and the objects of random results by intersection and frame."""
    sums = check_coverage(catalog, frames, ids, units)
    for name in ("passages", "conflicts"):
        sums += count_rows(name, catalog.read_units(name, units, ROW_KEYS[name]))
    samples = {(random.choice(ids), random.choice(frames)): [] for _ in range(SAMPLE_COUNT)}
    first_frame = frames.start - frames.start % MINUTE_FRAMES
    for start in range(first_frame, frames.stop, MINUTE_FRAMES):
        unit = Unit(start, MINUTE_FRAMES, catalog.intersections[ids[0]].shards[-1])
        if not catalog.store.has_file(unit.get_path("tracks")):
            continue
        table = catalog.read_units(
            "tracks", [unit], ["intersection", "id", "frame", "x_cm", "y_cm"]
        )
        keys, object_ids, row_frames = (get_array(table, name) for name in table.column_names[:3])
        # The rows must be sorted by intersection, ID and frame, so each differs from all others.
        order_keys = keys.astype(np.int64) << 42 | object_ids << 10 | row_frames - start
        is_foreign = (row_frames < start) | (row_frames >= unit.stop_frame)
        repeated_count = (np.diff(order_keys) <= 0).sum() + is_foreign.sum()
        sums.update(tracks=len(table), repeated_rows=int(repeated_count))
        for (key, frame), rows in samples.items():
            if start <= frame < unit.stop_frame:
                selected = table.take(np.flatnonzero((keys == key) & (row_frames == frame)))
                rows += zip(*selected.select(SAMPLE_COLUMNS).to_pydict().values(), strict=True)
    return sums, samples


async def count_differences(samples, client):
    requests = asyncio.Semaphore(MAX_REQUEST_COUNT)

    async def differs_from_result(key, rows):
        async with requests:
            result = await client.get_result(*key)
        saved = [(item.id, round(100 * item.x_m), round(100 * item.y_m)) for item in result.objects]
        return sorted(saved) != sorted(rows)

    return sum(await asyncio.gather(*(differs_from_result(*item) for item in samples.items())))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time in seconds")
    parser.add_argument("--duration-s", type=float, required=True)
    parser.add_argument("--site", type=Path)
    options = parser.parse_args()
    first_frame = round(options.start_time * FRAMES_PER_SECOND)
    frames = range(first_frame, first_frame + round(options.duration_s * FRAMES_PER_SECOND))
    catalog, sums, samples = Catalog(Store(options.archive)), Counter(), {}
    check = functools.partial(check_shard, catalog, frames)
    for shard_sums, shard_samples in catalog.map_shards(check, catalog.intersections, frames):
        sums, samples = sums + shard_sums, samples | shard_samples
    if options.site:
        compare = functools.partial(count_differences, samples)
        sums["differing_samples"] = run_with_client(options.site, None, None, compare)
        sums["samples"] = len(samples)
    sums["intersections"] = len(catalog.intersections)
    print(", ".join(f"{name} {sums[name]:,}" for name in sorted({*sums, *FAULTS})))
    sys.exit(any(sums[name] for name in FAULTS) or not catalog.intersections)


if __name__ == "__main__":
    main()
