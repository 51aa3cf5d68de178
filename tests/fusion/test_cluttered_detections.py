"""Uncalibrated detectors report only positions, amid lasting clutter."""

import json

from benchmarks.detection_recording import write_recording
from tests.support.commands import run_command

# Release 0.3.0 scores this on the same recording.
RELEASED_ACCURACY = 73.8
# It is 4.6, or 5.5 if the comparison for duplicates widens the new slots of every class.
MAX_FALSE_PER_100 = 5.0


def test_cluttered_positions_score_as_in_release_3(tmp_path):
    recording_path, output_directory = tmp_path / "recording", tmp_path / "run"
    write_recording(recording_path, intersection_count=5, duration_s=32, seed=1)
    arguments = "--set", f"sensors.recording={recording_path}", "--output", output_directory
    run_command("run", "bolinas", "--clock", "virtual", *arguments)
    report = json.loads((output_directory / "report.json").read_text())
    assert report["accuracy"] >= RELEASED_ACCURACY - 1
    assert report["object_errors"]["false_per_100"] < MAX_FALSE_PER_100
