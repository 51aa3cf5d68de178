"""Shows where the frames of a running site spend their time, and why the last ones are last.

    python benchmarks/time_table.py fetch SITE FIRST_UNIX_SECOND SECONDS traces.parquet
    python benchmarks/time_table.py print traces.parquet COUNTERS_DIRECTORY [FIRST_SECOND SECONDS]

`fetch` reads every replica's frame traces, which loads the workers, so call it after the run.
COUNTERS_DIRECTORY has the output of machine_counters.py from each server.
"""

import asyncio
import json
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from polefuse.admin.frame_traces import FrameExplanation, explain_frames
from polefuse.cli.client_options import run_with_client
from polefuse.client import Client
from polefuse.constants import FRAMES_PER_SECOND

FRAMES_PER_REQUEST, CONCURRENT_SECTORS = 300, 16
PHASES = "closed", "proposed", "decided", "published"
STAGES = "collect", "fuse", "commit", "publish"
REPLICA_COLUMNS = "first_replica", "second_replica", "third_replica"
Columns = dict[str, np.ndarray]


def flatten_explanation(item: FrameExplanation, nodes: list[int]) -> dict[str, float | None]:
    """nodes has the shard's replicas."""
    author = item.traces.get(item.author_node) if item.author_node is not None else None
    abstains = max(sum(trace.abstain_counts.values()) for trace in item.traces.values())
    writes_ms = sorted(trace.vote_write_ms or 0 for trace in item.traces.values())
    voters = [trace for node, trace in item.traces.items() if node != item.author_node]
    return {
        **dict(zip(REPLICA_COLUMNS, nodes, strict=False)),
        "voter_core_wait": min((trace.core_wait_ms or 0 for trace in voters), default=None),
        "longest_vote": writes_ms[-1],
        "sector": item.sector,
        "frame": item.frame,
        "owner": item.owner_node,
        "author": item.author_node,
        "published": item.latency_ms,
        "abstains": abstains,
        "votes": sum(writes_ms[-2:]),
        "planned": author and author.planned_close_ms,
        "timer_lag": author and author.timer_lag_ms,
        "core_wait": author and author.core_wait_ms,
        **{stage: item.stages_ms.get(stage) for stage in STAGES},
    }


def fetch_traces(site: Path, first_s: int, duration_s: int, output_path: Path) -> None:
    frames = range(first_s * FRAMES_PER_SECOND, (first_s + duration_s) * FRAMES_PER_SECOND)
    rows = []

    async def fetch_all(client: Client) -> None:
        topology = await client.get_topology()
        sectors = (sector for sector in topology.sectors if sector.id == sector.shard_id)

        async def fetch_sectors() -> None:
            for sector in sectors:
                for start in range(0, len(frames), FRAMES_PER_REQUEST):
                    batch = frames[start : start + FRAMES_PER_REQUEST]
                    source = client.connection, sector.id, sector.replicas
                    items = await explain_frames(*source, batch)
                    nodes = [replica.node for replica in sector.replicas]
                    rows.extend(flatten_explanation(item, nodes) for item in items)

        await asyncio.gather(*(fetch_sectors() for _ in range(CONCURRENT_SECTORS)))

    run_with_client(site, None, None, fetch_all)
    pq.write_table(pa.Table.from_pylist(rows), output_path, compression="zstd")


def print_row(*cells: object) -> None:
    texts = (f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells)
    print("|", " | ".join(texts), "|")


def print_phases(rows: Columns) -> None:
    """A machine has finished a phase of a frame when all shards that it proposed have."""
    print_row("Phase, ms after capture", "p50", "p90", "p99", "Half of machines", "90%", "Last")
    frame_indices = (rows["frame"] - rows["frame"].min()).astype(int)
    ends_ms = np.cumsum([rows[stage] for stage in STAGES], axis=0)
    for phase, end_ms in zip(PHASES, ends_ms, strict=True):
        by_machine = np.full((frame_indices.max() + 1, int(rows["author"].max()) + 1), np.nan)
        np.fmax.at(by_machine, (frame_indices, rows["author"].astype(int)), end_ms)
        machines = np.nanmedian(np.nanpercentile(by_machine, [50, 90, 100], axis=1), axis=1)
        print_row(phase, *np.percentile(end_ms, [50, 90, 99]), *machines)


def print_stages(rows: Columns) -> None:
    parts = {
        "Planned wait for the radio": np.minimum(rows["planned"], rows["collect"]),
        "Later close": np.maximum(rows["collect"] - rows["planned"], 0),
        "Fuse": rows["fuse"],
        "Commit": rows["commit"],
        "  of which vote writes, at most": np.minimum(rows["votes"], rows["commit"]),
        "Publish": rows["publish"],
        "Total": rows["published"],
        "  of which the author had no core": rows["core_wait"],
        "  of which the best voter had no core": rows["voter_core_wait"],
        "  longest timer lag of the author": rows["timer_lag"],
    }
    p90_ms, p99_ms = np.percentile(rows["published"], [90, 99])
    groups = rows["published"] <= p90_ms, rows["published"] >= p99_ms
    print_row("Mean, ms", "Fastest 90%", "Slowest 1%")
    for name, values in parts.items():
        print_row(name, *(float(np.nanmean(values[group])) for group in groups))


def measure_machine(path: Path, first_s: float, last_s: float) -> dict[str, float]:
    """Return the shares of the machine's cores in percent, and thousands of packets a second."""
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    samples = [sample for sample in samples if first_s <= sample["time_s"] <= last_s]
    first, last = samples[0], samples[-1]
    duration_s = last["time_s"] - first["time_s"]
    scale = 100 / duration_s / len(first["cores"])

    def get_core_shares(*names: str) -> np.ndarray:
        pairs = zip(first["cores"], last["cores"], strict=True)
        return scale * np.array([sum(new[key] - old[key] for key in names) for old, new in pairs])

    def get_process_share(*names: str) -> float:
        old, new = first["processes"], last["processes"]
        return scale * sum(new.get(name, 0) - old.get(name, 0) for name in names)

    packet_count = max(count - first["packets"][name] for name, count in last["packets"].items())
    stalls_s = [stall_s for sample in samples for *_, stall_s in sample["stalls"]]
    idle = get_core_shares("idle", "iowait")
    return {
        "Computing": get_process_share("polefuse_user"),
        "System calls": get_process_share("polefuse_system"),
        "Other programs": get_process_share("other_user", "other_system"),
        "Steal": get_core_shares("steal").sum(),
        "Disk wait": get_core_shares("iowait").sum(),
        "Idle": get_core_shares("idle").sum(),
        "Busiest core": 100 - idle.min() * len(idle),
        "Most system time of a core": len(idle) * get_core_shares("system", "softirq").max(),
        "Longest stall, ms": 1000 * max(stalls_s, default=0.0),
        "Runnable": get_process_share("polefuse_run_queue"),
        "kPackets/s": packet_count / duration_s / 1000,
    }


def print_machines(rows: Columns, counters_directory: Path) -> None:
    first_s, last_s = (
        value / FRAMES_PER_SECOND for value in np.percentile(rows["frame"], [0, 100])
    )
    is_slow = rows["published"] >= np.percentile(rows["published"], 99)
    table = {}
    for path in sorted(counters_directory.glob("*.counters"), key=lambda path: int(path.stem)):
        if (is_author := rows["author"] == int(path.stem)).any():
            table[path.stem] = measure_machine(path, first_s, last_s) | {
                "Shards": is_author.sum() / (last_s - first_s) / FRAMES_PER_SECOND,
                "Median fuse, ms": np.median(rows["fuse"][is_author]),
                "Share of slowest 1%": 100 * is_author[is_slow].mean(),
            }
    names = list(next(iter(table.values())))
    print_row("Node", *names)
    for node, values in table.items():
        print_row(node, *values.values())
    print_row("Mean", *(np.mean([values[name] for values in table.values()]) for name in names))


def print_tables(path: Path, counters_directory: Path, period_s: list[int]) -> None:
    table = pq.read_table(path)
    rows = {name: table[name].to_numpy().astype(float) for name in table.column_names}
    if period_s:
        offsets_s = (rows["frame"] - rows["frame"].min()) / FRAMES_PER_SECOND - period_s[0]
        rows = {
            name: item[(offsets_s >= 0) & (offsets_s < period_s[1])] for name, item in rows.items()
        }
    has_stages = ~np.isnan(rows["collect"])
    print(
        f"{len(has_stages)} frames; {(~has_stages).sum()} without stages, "
        f"{(~(rows['published'] <= 250)).sum()} published after 250 ms or never, "
        f"{(rows['owner'] != rows['author']).sum()} taken over, "
        f"{rows['abstains'].sum():.0f} abstains"
    )
    rows = {name: values[has_stages] for name, values in rows.items()}
    print_phases(rows)
    print()
    print_stages(rows)
    print()
    print_machines(rows, counters_directory)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["fetch", site, first_s, duration_s, output_path]:
            fetch_traces(Path(site), int(first_s), int(duration_s), Path(output_path))
        case ["print", path, counters_directory, *period_s]:
            print_tables(Path(path), Path(counters_directory), list(map(int, period_s)))
        case _:
            raise SystemExit(__doc__)
