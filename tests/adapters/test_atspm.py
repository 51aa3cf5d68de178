"""The atspm package reads the log. $ATSPM_PYTHON has it, since it needs an older DuckDB."""

import asyncio
import csv
import os
import subprocess
from pathlib import Path

import pytest

from polefuse.adapters.signal_log.files import SignalLog
from tests.support.adapters.virtual_signal import VirtualSignal, build_road_user, drive_north
from tests.support.maps import build_feature, build_rectangle, build_south_approach

SCRIPT_PATH = Path(__file__).parents[2] / "examples/atspm_report.py"
FEATURES = [
    *build_south_approach(phase=2),
    build_feature("detector", build_rectangle(0, -25, 7, -10), detector=1),
    build_feature("detector", build_rectangle(0, -100, 7, -98), detector=2, mode="pulse"),
    build_feature("detector", build_rectangle(20, 0, 30, 7), detector=3, phase=4),
]
# The front of each reaches the pulse zone 3 s later.
START_TIMES_S = range(20, 180, 9)


def list_objects(time_s):
    cars = [drive_north("car", key, start_m=-132, object_id=key)(time_s) for key in START_TIMES_S]
    return [build_road_user("car", 3, x_m=25), *(item for items in cars for item in items)]


@pytest.mark.skipif("ATSPM_PYTHON" not in os.environ, reason="$ATSPM_PYTHON is not set")
def test_atspm_measures_what_the_controller_did(tmp_path):
    signal, green_count = VirtualSignal(FEATURES, list_objects), 0
    signal.start_adapter()
    for start_s in START_TIMES_S:
        signal.run_until(start_s + 3)
        green_count += (
            signal.controller.get_value((1, 3, 6, 1, 4, 1, 1206, 4, 2, 1, 1, 4, 1, 4, 1)) >> 1 & 1
        )
    signal.run_until(200)
    directories = tmp_path / "primary", tmp_path / "standby"
    for index, log in enumerate(map(SignalLog, directories)):
        log.set_zones(5, None, signal.map.zones)
        for record in signal.records[index::2]:
            log.add_record(5, record)
        asyncio.run(log.flush_records())
    command = [os.environ["ATSPM_PYTHON"], SCRIPT_PATH, *directories, tmp_path]
    subprocess.run(command, check=True)

    def read_rows(name):
        return list(csv.DictReader((tmp_path / f"{name}.csv").read_text().splitlines()))

    totals = {row["Detector"]: int(row["Total"]) for row in read_rows("actuations")}
    assert totals == {"1": len(START_TIMES_S), "2": len(START_TIMES_S), "3": 1}
    (row,) = read_rows("arrival_on_green")
    assert 0 < green_count == round(float(row["Percent_AOG"]) * len(START_TIMES_S))
    reasons = {(row["Phase"], row["PerformanceMeasure"]) for row in read_rows("terminations")}
    assert {("2", "GapOut"), ("4", "MaxOut")} <= reasons and ("4", "GapOut") not in reasons
    assert (
        int(
            next(row for row in read_rows("split_failures") if row["Phase"] == "2")["Split_Failure"]
        )
        == 0
    )
