"""P6 on one sector in virtual time. benchmarks/pole_cuts.py measures it on a whole site."""

import json
import subprocess
import sys

import pytest

MAX_ACCURACY_LOSS = 5


def measure_accuracy(output_directory, events):
    command = [sys.executable, "-m", "polefuse", "run", "--clock=virtual"]
    command += [f"--set={item}" for item in ("seed=810100", "duration_s=10", f"events={events}")]
    subprocess.run([*command, f"--output={output_directory}"], check=True, capture_output=True)
    return json.loads((output_directory / "report.json").read_text())["accuracy"]


@pytest.fixture(scope="module")
def uncut_accuracy(tmp_path_factory):
    return measure_accuracy(tmp_path_factory.mktemp("uncut"), "[]")


@pytest.mark.parametrize("pattern", ["one_per_intersection", "random"])
def test_cutting_a_quarter_of_the_poles_costs_at_most_five_points(
    tmp_path, uncut_accuracy, pattern
):
    accuracy = measure_accuracy(tmp_path, f'[{{kind = "cut_poles", pattern = "{pattern}"}}]')
    assert uncut_accuracy - accuracy <= MAX_ACCURACY_LOSS
