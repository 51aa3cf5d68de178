"""Computes signal performance measures from the directory of `polefuse ntcip --log`.

Usage: python atspm_report.py LOG_DIRECTORY OUTPUT_DIRECTORY
It needs `pip install atspm "duckdb<2"`, and not polefuse.
"""

import sys

from atspm import SignalDataProcessor

log_directory, output_directory = sys.argv[1:]
split_failures = {
    "red_time": 5,
    "red_occupancy_threshold": 0.8,
    "green_occupancy_threshold": 0.8,
    "by_approach": True,
}
SignalDataProcessor(
    raw_data=f"{log_directory}/events/*.csv",
    detector_config=f"{log_directory}/detectors/*.csv",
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
