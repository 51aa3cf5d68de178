"""Fits a bundle to one recording and scores it on another, through the commands that users run.

python benchmarks/recording.py ../shared/data/pets2009/fit ../shared/data/pets2009/test
python benchmarks/recording.py ../shared/data/pets2009/fit ../shared/data/pets2009/test \\
    --poles 3,4,5,6
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import typer


def copy_recording(source: Path, target: Path, poles: list[int]) -> Path:
    """Copy a recording, keeping only poles unless that list is empty."""
    target.mkdir(parents=True)
    for path in source.iterdir():
        if not poles or path.stem not in ("poles", "detections"):
            shutil.copyfile(path, target / path.name)
        elif path.suffix == ".csv":
            table = arrow_csv.read_csv(path).filter(pc.field("pole").isin(poles))
            arrow_csv.write_csv(table, target / path.name)
        else:
            table = pq.read_table(path).filter(pc.field("pole").isin(poles))
            pq.write_table(table, target / path.name)
    return target


def run_polefuse(*arguments: object) -> None:
    command = [sys.executable, "-m", "polefuse", *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode:
        raise SystemExit(process.stdout + process.stderr)


def format_scores(scores: dict[str, float]) -> str:
    return f"{scores['mean_ap_at_half_metre']:.1f} | {scores['mean_ap_at_one_metre']:.2f}"


def measure_recording(
    fit_directory: Path,
    test_directory: Path,
    poles: str = "",
    seed_count: int = 3,
    clock: str = "virtual",
) -> None:
    """Print mAP for several seeds of the radio, and for the shipped bundle and the baselines."""
    pole_ids = [int(pole) for pole in poles.split(",") if pole]
    with tempfile.TemporaryDirectory() as name:
        bundle, output = Path(name, "bundle"), Path(name, "run")
        fitted = copy_recording(fit_directory, Path(name, "fit"), pole_ids)
        replayed = copy_recording(test_directory, Path(name, "test"), pole_ids)
        start_s = time.monotonic()
        run_polefuse("fit", fitted, "--output", bundle)
        print(f"polefuse fit took {time.monotonic() - start_s:.0f} s\n")
        print("| | AP at 0.5 m | AP at 1 m | Inside the 95% ellipse |\n|---|--:|--:|--:|")
        runs = [("not fitted", "detections", 1)]
        runs += [(f"fitted, seed {seed}", bundle, seed) for seed in range(1, seed_count + 1)]
        for label, model, seed in runs:
            values = f"sensors.recording={replayed}", f"model.bundle={model}", f"seed={seed}"
            overrides = (f"--set={value}" for value in values)
            run_polefuse("run", "--clock", clock, "--output", output, *overrides)
            report = json.loads((output / "report.json").read_text())
            coverage = report["tracks"]["ellipse_coverage"]
            print(f"| polefuse, {label} | {format_scores(report)} | {coverage:.1%} |", flush=True)
            if model == "detections":
                scores = report["baselines"]["plain_tracker"]
                print(f"| Plain tracker, not tuned | {format_scores(scores)} | |")
        for label, scores in report["baselines"].items():
            print(f"| {label.replace('_', ' ').capitalize()} | {format_scores(scores)} | |")


if __name__ == "__main__":
    typer.run(measure_recording)
