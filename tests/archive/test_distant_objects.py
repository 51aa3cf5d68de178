"""A longer range_m adds tracks to the archive, and changes no count."""

import csv
import io

import pyarrow.dataset as ds

from tests.support.commands import run_command
from tests.support.distant_buses import write_recording


def test_longer_range_adds_tracks_and_keeps_the_counts(tmp_path):
    write_recording(tmp_path / "recording")
    counts, reaches_m = [], []
    for range_m in (40, 150):
        settings = f"sensors.recording={tmp_path / 'recording'}", "model.bundle=detections"
        settings += f"site.range_m={range_m}", "duration_s=48"
        options = "--clock=virtual", "--archive", f"--output={tmp_path / str(range_m)}"
        run_command("run", *options, *(f"--set={item}" for item in settings))
        archive_path = tmp_path / f"{range_m}/archive"
        tracks = ds.dataset(archive_path / "tracks").to_table()
        reaches_m.append(-min(tracks["y_cm"].to_pylist()) / 100)
        rows = csv.DictReader(io.StringIO(run_command("counts", archive_path).stdout))
        keys = "leg", "movement", "class", "volume"
        counts.append([[row[key] for key in keys] for row in rows if row["volume"] != "0"])
    assert counts[0] == counts[1] == [["south", "through", "bus", "3"]]
    assert reaches_m[0] < 47 and 150 < reaches_m[1] < 157
