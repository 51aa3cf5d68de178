"""Plays a scenario with `polefuse run` and audits it."""

import asyncio
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.dataset as ds
import uvloop

from audit.history import History, Violation, load_history
from audit.recorder import START_DELAY_S, RecorderOptions, record_site
from audit.schedule import add_schedule
from audit.verdict import audit_history
from polefuse.simulation.scenario_file import load_scenario

POLEFUSE = (sys.executable, "-m", "polefuse")
# The recording ends this long before the scenario, so that the nodes serve the final reread.
FINAL_REREAD_S = 6
FINAL_REREAD_INTERSECTIONS_PER_S = 14
# A long history takes longer to reread, so the run also continues after the scenario's duration_s.
FINAL_REREAD_OUTCOMES_PER_S = 2000
MAX_EXTENSION_S = 10


def compute_shift_s(history: History, run_directory: Path) -> float:
    """Return the scenario's start, in seconds from the first audited frame."""
    frames = ds.dataset(run_directory / "records" / "frames").to_table(["frame"])["frame"]
    return (pc.min(frames).as_py() - history.frames.start) / 10


def write_traces(site_directory: Path, trace_path: Path) -> None:
    """Write the output of `polefuse trace` for the slowest frames to trace_path."""
    arguments = (f"--site={site_directory}", "--min-latency-ms=226", "--count=1000")
    with trace_path.open("wb") as output:
        subprocess.run((*POLEFUSE, "trace", "--json", *arguments), stdout=output, check=False)


async def record_with_traces(options: RecorderOptions, trace_path: Path) -> None:
    """Record the site. During the final reread, write `polefuse trace` output to trace_path."""
    recording = asyncio.create_task(record_site(options))
    await asyncio.wait([recording], timeout=START_DELAY_S + options.duration_s)
    await asyncio.to_thread(write_traces, options.site_directory, trace_path)
    await recording


def audit_scenario(
    scenario_path: Path, output_directory: Path, sample_size: int | None, overrides: list[str]
) -> tuple[dict, list[Violation]]:
    """Run scenario_path with the KEY=VALUE overrides, and audit it."""
    scenario = load_scenario(scenario_path, overrides)
    output_directory.mkdir(parents=True)
    run_directory, log_path = output_directory / "run", output_directory / "recording.jsonl"
    command = [*POLEFUSE, "run", scenario_path, "--output", run_directory]
    outcome_count = scenario.recorded_frame_count * scenario.site.intersections
    extension_s = min(outcome_count // FINAL_REREAD_OUTCOMES_PER_S, MAX_EXTENSION_S)
    command += [f"--set={override}" for override in overrides]
    command.append(f"--set=duration_s={scenario.duration_s + extension_s}")
    with (
        (output_directory / "run.log").open("wb") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        try:
            while not (run_directory / "cluster.json").exists():
                if process.poll() is not None:
                    raise SystemExit(f"polefuse run exited with {process.returncode}: {log.name}")
                time.sleep(0.05)
            duration_s = scenario.duration_s - FINAL_REREAD_S
            duration_s -= scenario.site.intersections // FINAL_REREAD_INTERSECTIONS_PER_S
            options = RecorderOptions(
                run_directory / "site",
                log_path,
                duration_s,
                intersections_per_sector=sample_size,
                with_adapters=bool(shutil.which("mosquitto")),
            )
            uvloop.run(record_with_traces(options, output_directory / "traces.jsonl"))
            print(f"polefuse run exited with status {process.wait()}")
        finally:
            process.terminate()
    history = load_history(log_path)
    shift_s = compute_shift_s(history, run_directory)
    print(f"The audited frames start at {-shift_s:.1f} s of the scenario")
    add_schedule(history, scenario, shift_s)
    return audit_history(history, run_directory)
