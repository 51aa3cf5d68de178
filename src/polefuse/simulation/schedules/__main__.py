"""Runs or replays seeded fault schedules: python -m polefuse.simulation.schedules --help."""

import json
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from enum import Enum
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from polefuse.simulation.schedules.accidents import Accident, AccidentCluster, generate_accident
from polefuse.simulation.schedules.checkers import find_violations, index_first_deliveries
from polefuse.simulation.schedules.cluster import Cluster
from polefuse.simulation.schedules.compound_accidents import generate_compound_accident
from polefuse.simulation.schedules.schedule import generate_schedule

application = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


class ScheduleKind(Enum):
    """What a schedule exercises."""

    REGISTER = "register"  # the replicated registers, within the fault model
    ACCIDENT = "accident"  # the same, with wrong disks or clocks on several nodes at once
    COMPOUND = "compound"  # accidents that coincide with others, or that leave no trace
    SECTOR = "sector"  # whole sector replicas with poles, grants and site changes
    SHARD = "shard"  # the same, with two or three radio sectors in one register


KindOption = Annotated[ScheduleKind, typer.Option(help="What the schedules exercise.")]
_Log = Callable[[str], None] | None


def check_seed(
    seed: int, kind: ScheduleKind = ScheduleKind.REGISTER, log: _Log = None
) -> tuple[dict[str, str], Counter[str]]:
    """Run the schedule of seed. Return its violations and what it covered."""
    checks: dict[ScheduleKind, Callable[[int, Counter[str], _Log], dict[str, str]]] = {
        ScheduleKind.REGISTER: _check_register,
        ScheduleKind.ACCIDENT: partial(_check_accident, generate_accident),
        ScheduleKind.COMPOUND: partial(_check_accident, generate_compound_accident),
        ScheduleKind.SECTOR: partial(_check_sector, False),
        ScheduleKind.SHARD: partial(_check_sector, True),
    }
    counts = Counter(schedules=1)
    try:
        return checks[kind](seed, counts, log), counts
    except Exception:
        return {"exception": traceback.format_exc()}, counts


def _check_register(seed: int, counts: Counter[str], log: _Log) -> dict[str, str]:
    schedule = generate_schedule(seed)
    if log:
        log(str(schedule))
    counts.update(faults=len(schedule.faults), changes=len(schedule.changes))
    counts["single_fault_schedules"] = int(schedule.is_single_fault)
    trace = Cluster(schedule, log).run_schedule()
    counts.update(frames=len(index_first_deliveries(trace)), reads=len(trace.rereads))
    return find_violations(trace)


def _check_accident(
    generate: Callable[[int], Accident], seed: int, counts: Counter[str], log: _Log
) -> dict[str, str]:
    accident = generate(seed)
    if log:
        log(str(accident))
    counts.update(
        {kind.value for kind in accident.kinds.values()}, faults=len(accident.schedule.faults)
    )
    return AccidentCluster(accident, log).find_violations()


def _check_sector(is_shard: bool, seed: int, counts: Counter[str], log: _Log) -> dict[str, str]:
    # Imported here because it loads Numba and PyArrow, which the other kinds do not need.
    from polefuse.simulation.schedules import sectors

    generate = sectors.generate_shard_scenario if is_shard else sectors.generate_scenario
    document, severity = generate(seed)
    if log:
        log(json.dumps(document, indent=2))
    counts.update([severity.value], events=len(document["events"]))
    return sectors.find_violations(document, severity)


@application.command("run")
def run_schedules(
    count: Annotated[int, typer.Option(min=1, help="Seeds in all shards together.")] = 300,
    first_seed: int = 0,
    kind: KindOption = ScheduleKind.REGISTER,
    shard: Annotated[str, typer.Option(help="I/N: run every Nth seed from the Ith.")] = "0/1",
    jobs: Annotated[int, typer.Option(min=1, help="Processes.")] = 1,
    output: Annotated[Path | None, typer.Option(help="Directory for a JSON summary.")] = None,
) -> None:
    """Run many schedules. The exit status is 1 if any breaks a promise."""
    index, _, total = shard.partition("/")
    if not (index.isdecimal() and total.isdecimal() and int(index) < int(total)):
        raise typer.BadParameter(f"expected I/N with I < N, got {shard!r}", param_hint="--shard")
    seeds = range(first_seed + int(index), first_seed + count, int(total))
    failures, totals, start_s = {}, Counter[str](), time.monotonic()
    with ProcessPoolExecutor(jobs) as executor:
        results = executor.map(partial(check_seed, kind=kind), seeds, chunksize=10)
        for seed, (violations, counts) in zip(seeds, results, strict=True):
            totals.update(counts)
            for name, text in violations.items():
                print(f"seed {seed}: {name}: {text}", flush=True)
                failures[seed] = violations
    summary = {**totals, "failed": len(failures), "seconds": round(time.monotonic() - start_s)}
    print(json.dumps(summary))
    if output is not None:
        output.mkdir(parents=True, exist_ok=True)
        report = json.dumps({**summary, "failures": failures}, indent=2)
        (output / f"schedules-{index}.json").write_text(report, encoding="utf-8")
    raise typer.Exit(1 if failures else 0)


@application.command("replay")
def replay_schedule(seed: int, kind: KindOption = ScheduleKind.REGISTER) -> None:
    """Print every fault and message of one schedule, then its violations."""
    violations, _ = check_seed(seed, kind, print)
    for name, text in violations.items():
        print(f"{name}: {text}")
    raise typer.Exit(1 if violations else 0)


if __name__ == "__main__":
    application()
