"""Prints the run times in docs/commands.md: python -m tests.cli.measure_timings"""

import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from polefuse.config.site import Node
from polefuse.config.site_directory import write_site_directory
from tests.config.sites import build_test_site
from tests.server.cluster import Cluster, find_free_port

REPEAT_COUNT = 3
STOPPED_NODE_IDS = range(3, 12)


def create_cluster(path, is_large):
    """Return a cluster whose three running nodes hold only the first sector."""
    cluster = Cluster(path, 1, 1)
    if is_large:
        nodes = [
            Node(key, f"n{key}", f"127.0.0.{key}", find_free_port()) for key in STOPPED_NODE_IDS
        ]
        site = build_test_site(200, 25, nodes)
        first = replace(site.sectors[0], replicas=cluster.site.sectors[0].replicas)
        cluster.site = replace(
            site, nodes=(*cluster.site.nodes, *nodes), sectors=(first, *site.sectors[1:])
        )
        shutil.rmtree(cluster.directory.path)
        write_site_directory(cluster.directory.path, cluster.site)
        cluster.token = cluster.directory.load_token("subscriber")
    return cluster


def write_pole_table(site, path):
    rows = (
        f"{pole.name},{item.name},{sector.name},{pole.latitude},{pole.longitude},0\n"
        for sector in site.sectors
        for item in sector.intersections
        for pole in item.poles
    )
    path.write_text("name,intersection,sector,latitude,longitude,heading\n" + "".join(rows))


def list_commands(cluster, frame, number):
    """Return the arguments of each command. number makes what a command creates unique."""
    path, servers = cluster.path, ",".join(f"{n.host}:{n.port}" for n in cluster.site.nodes)
    return {
        "init": f"init {path}/poles.csv --servers {servers} --retention-days 1 "
        f"--site {path}/{number}",
        "status": "status",
        "keys list": "keys list",
        "keys add-token": f"keys add-token {number}",
        "keys add-pole": "keys add-pole id:3",
        "site pull": "site pull",
        "site set-budget": f"site set-budget 0 {number}",
        "get": f"get 0 {frame}",
        "subscribe --count 1": "subscribe 0 --count 1",
        "export": f"export 0 {path}/{number}.parquet --from {frame} --to {frame + 49}",
    }


def time_command(cluster, arguments):
    start_s = time.monotonic()
    completed = subprocess.run(
        [sys.executable, "-m", "polefuse", *arguments.split()],
        cwd=cluster.directory.path,
        capture_output=True,
    )
    # status reports the silent poles as a problem.
    assert completed.returncode == (arguments == "status"), completed.stderr
    return time.monotonic() - start_s


def measure_commands(path, is_large):
    """Return the median seconds of each command."""
    durations_s = {}
    with create_cluster(path, is_large) as cluster:
        write_pole_table(cluster.site, path / "poles.csv")
        frame = min(cluster.receive_results(cluster.get_urls()[0], 0, 50))
        for number in range(1, REPEAT_COUNT + 1):
            for name, arguments in list_commands(cluster, frame, number).items():
                durations_s.setdefault(name, []).append(time_command(cluster, arguments))
            cluster.kill_node("n2")
            start_s = time.monotonic()
            cluster.start_node("n2")
            cluster.wait_until_ready()
            durations_s.setdefault("serve", []).append(time.monotonic() - start_s)
    return {name: statistics.median(values) for name, values in durations_s.items()}


def main():
    with tempfile.TemporaryDirectory() as directory:
        small = measure_commands(Path(directory, "small"), is_large=False)
        large = measure_commands(Path(directory, "large"), is_large=True)
    for name in small:
        print(f"| `{name}` | {small[name]:.1f} | {large[name]:.1f} |")


if __name__ == "__main__":
    main()
