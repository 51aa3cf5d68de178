"""Uncalibrated detectors report only positions, amid lasting clutter."""

import json

from benchmarks.detection_recording import write_recording
from tests.support.commands import run_command

# Release 0.3.0 scores this on the same recording.
RELEASED_ACCURACY = 73.8


def test_cluttered_positions_score_as_in_release_3(tmp_path):
    recording_path, output_directory = tmp_path / "recording", tmp_path / "run"
    write_recording(recording_path, intersection_count=5, duration_s=32, seed=1)
    arguments = "--set", f"sensors.recording={recording_path}", "--output", output_directory
    run_command("run", "bolinas", "--clock", "virtual", *arguments)
    report = json.loads((output_directory / "report.json").read_text())
    assert report["accuracy"] >= RELEASED_ACCURACY - 1
