"""Measure the rate of one reader of saved results, in a real run with live load.

    python -m benchmarks.read_rates [--set KEY=VALUE]...

The ranges end 5 s before the newest frame. Each figure is the median of five requests to the first
shard's third replica, which limits readers to a share of its worker's time.
"""

import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

from polefuse.constants import FRAME_PERIOD_NS, FRAMES_PER_SECOND
from polefuse.results.row_records import OUTCOME_STREAM_TYPE

FRAME_COUNTS = (10, 600)
DELAY_S = 70
DEFAULTS = ("site.intersections=50", "cluster.sectors_per_shard=2", "cluster.workers_per_node=1")


def list_requests(first_frame, last_frame, sector_size, shard_size):
    """Return the path, the headers and the results per frame of each kind of read."""
    query = f"history?first_frame={first_frame}&last_frame={last_frame}"
    packed, replay = {"Accept": OUTCOME_STREAM_TYPE}, {"Last-Event-ID": str(first_frame - 1)}
    return {
        "replay of an intersection": (f"/v1/intersections/0/results?until={last_frame}", replay, 1),
        "history of an intersection": (f"/v1/intersections/0/{query}", {}, 1),
        "history of a sector, JSON": (f"/v1/sectors/0/{query}", {}, sector_size),
        "history of a sector, packed": (f"/v1/sectors/0/{query}", packed, sector_size),
        "history of a shard, packed": (
            f"/v1/sectors/0/{query}&whole_shard=true",
            packed,
            shard_size,
        ),
    }


def time_request(connection, path, headers):
    start_s = time.perf_counter()
    connection.request("GET", path, headers=headers)
    response = connection.getresponse()
    body = response.read()
    if response.status != http.client.OK:
        raise SystemExit(f"{path} has status {response.status}: {body}")
    return time.perf_counter() - start_s


def print_rates(cluster):
    sector = cluster["sectors"][0]
    sizes = [len(item["intersections"]) for item in cluster["sectors"] if item["shard"] == 0]
    connection = http.client.HTTPConnection(urlsplit(sector["replicas"][-1]["url"]).netloc)
    token = {"Authorization": f"Bearer {cluster['api_token']}"}
    last_frame = time.time_ns() // FRAME_PERIOD_NS - 5 * FRAMES_PER_SECOND
    for count in FRAME_COUNTS:
        requests = list_requests(last_frame - count + 1, last_frame, sizes[0], sum(sizes))
        for name, (path, headers, result_count) in requests.items():
            times_s = [time_request(connection, path, token | headers) for _ in range(5)]
            time_s = statistics.median(times_s)
            rate = count * result_count / time_s
            print(f"{name:28} {count:4} frames {1000 * time_s:7.1f} ms {rate:10,.0f} results/s")


def main():
    with tempfile.TemporaryDirectory() as directory:
        settings = [f"--set={item}" for item in (*DEFAULTS, f"duration_s={DELAY_S + 15}")]
        command = [sys.executable, "-m", "polefuse", "run", "bolinas", "--output", directory]
        with subprocess.Popen(
            [*command, *settings, *sys.argv[1:]], stdout=subprocess.DEVNULL
        ) as run:
            while not (path := Path(directory, "cluster.json")).exists():
                if run.poll() is not None:
                    raise SystemExit(run.returncode)
                time.sleep(0.1)
            time.sleep(DELAY_S)
            print_rates(json.loads(path.read_text()))


if __name__ == "__main__":
    main()
