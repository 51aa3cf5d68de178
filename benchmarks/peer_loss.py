"""Counts late frames under packet loss between servers, with the datagram transport and with TCP.

    python benchmarks/peer_loss.py [FIRST_SEED]

Each row is three virtual runs of one intersection for 60 s. simulation/links.py models TCP.
"""

import contextlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest import mock

from polefuse.cli.main import main as run_polefuse
from polefuse.server.transport.endpoint import Endpoint

KILL = '{kind="kill_node", node=2}'
CASES = {
    "one node dead, 1% loss": [f'events=[{KILL}, {{kind="degrade_links", loss=0.01}}]'],
    "one node dead, 5% loss": [f'events=[{KILL}, {{kind="degrade_links", loss=0.05}}]'],
    "60 ms round trips, 0.5% loss": [
        "cluster.zones=3",
        "cluster.zone_round_trip_ms=60",
        'events=[{kind="degrade_links", loss=0.005}]',
    ],
}


def run_case(settings, seed, transport):
    with tempfile.TemporaryDirectory() as directory:
        settings = [*settings, f"seed={seed}", "duration_s=60", "site.intersections=1"]
        options = ["--clock=virtual", f"--output={directory}", *(f"--set={s}" for s in settings)]
        subprocess.run([sys.executable, __file__, transport, "run", *options], capture_output=True)
        return json.loads(Path(directory, "report.json").read_text())


def main():
    first_seed = int(sys.argv[1]) if sys.argv[1:] else 1
    for name, settings in CASES.items():
        for transport in ("tcp", "udp"):
            reports = [run_case(settings, first_seed + index, transport) for index in range(3)]
            late_count = sum(report["deadline_miss_count"] for report in reports)
            slowest_ms = max(report["latency_ms"]["max"] for report in reports)
            print(f"{name}, {transport}: {late_count} of 1,800 late, slowest {slowest_ms} ms")


if __name__ == "__main__":
    if "run" not in sys.argv:
        main()
    else:
        refusal = mock.patch.object(Endpoint, "queue_message", lambda *_: False)
        with refusal if sys.argv.pop(1) == "tcp" else contextlib.nullcontext():
            run_polefuse()
