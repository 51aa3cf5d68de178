"""Computes signal performance measures from the directory of `polefuse ntcip --log`.

Usage: python atspm_report.py LOG_DIRECTORY... OUTPUT_DIRECTORY
Give the directories of the primary and of the standby, since each has a part of the log.
It needs `pip install atspm "duckdb<2"`, and not polefuse.
"""

import sys
from pathlib import Path

import duckdb
from atspm import SignalDataProcessor

*log_directories, output_directory = sys.argv[1:]


def read_table(name):
    """Return the distinct rows of that table in all log directories."""
    paths = [str(path) for item in log_directories for path in Path(item, name).glob("*.csv")]
    if not paths:
        sys.exit(f"no file {name}/*.csv is in {log_directories}")
    return duckdb.read_csv(paths).distinct().df()


split_failures = {
    "red_time": 5,
    "red_occupancy_threshold": 0.8,
    "green_occupancy_threshold": 0.8,
    "by_approach": True,
}
SignalDataProcessor(
    raw_data=read_table("events"),
    detector_config=read_table("detectors"),
    bin_size=15,
    output_dir=output_directory,
    output_format="csv",
    output_to_separate_folders=False,
    aggregations=[
        {"name": "actuations", "params": {}},
        {"name": "arrival_on_green", "params": {"latency_offset_seconds": 0}},
        {"name": "split_failures", "params": split_failures},
        {"name": "terminations", "params": {}},
        {"name": "ped", "params": {}},
    ],
).run()
