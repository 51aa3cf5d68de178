"""Times the administrative commands against 100 real nodes in three zones on this machine.

No poles upload, and by default each node holds about one replica. The nodes need 30 GB of memory.
With few --sectors, most nodes hold none, and so show only the cost of being in a large site.
"""

import argparse
import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.large_site import COMMAND, PORT, print_duration, write_poles

CPU_INTERVAL_S = 20
COMMANDS = [
    "status",
    "site set-budget S0 10",
    "keys add-token cabinet --intersection 3",
    "keys revoke-pole id:9",
    "keys renew-certificates",
    "site drain-node node-0",
    "status",
]
COMMANDS_WITHOUT_A_ZONE = ["status", "site set-budget S0 5", "keys revoke-pole id:10"]


def run_command(arguments, site_directory):
    with print_duration(arguments):
        command = [*COMMAND, *arguments.split(), "--site", site_directory]
        process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode:
        print(f"  exit {process.returncode}: {(process.stderr or process.stdout).splitlines()[-1]}")


def read_cpu_seconds(process):
    node = psutil.Process(process.pid)
    return sum(sum(item.cpu_times()[:2]) for item in (node, *node.children(recursive=True)))


def print_cpu_use(processes):
    time.sleep(CPU_INTERVAL_S)  # Nodes without a replica may still be starting.
    start_s = np.array([*map(read_cpu_seconds, processes)])
    time.sleep(CPU_INTERVAL_S)
    shares = ([*map(read_cpu_seconds, processes)] - start_s) / CPU_INTERVAL_S
    quantiles = np.quantile(shares, [0.1, 0.5, 1])
    print("CPU use of a node: p10 {:.2%}, median {:.2%}, highest {:.2%}".format(*quantiles))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--sectors", type=int)
    options = parser.parse_args()
    node_count, sector_count = options.nodes, options.sectors or options.nodes // 3
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        path, processes = Path(name), []
        write_poles(path / "poles.csv", 25 * sector_count)
        servers = ",".join(f"127.0.1.{index + 1}:{PORT}" for index in range(node_count))
        zones = ",".join("abc"[index % 3] for index in range(node_count))
        options = ["--servers", servers, "--zones", zones, "--workers=1", "--retention-days=30"]
        command = [*COMMAND, "init", path / "poles.csv", *options, "--site", path / "site"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        for index in range(node_count):
            options = [f"--node={index}", f"--listen=127.0.1.{index + 1}", f"--data={path}/{index}"]
            command = [*COMMAND, "serve", *options, "--site", path / "site"]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)
            processes.append(process)
        run_command("site bootstrap --timeout-s 600", path / "site")
        print_cpu_use(processes)
        for arguments in COMMANDS:
            run_command(arguments, path / "site")
        print("Stopping zone b")
        for process in processes[1::3]:
            process.terminate()
        for arguments in COMMANDS_WITHOUT_A_ZONE:
            run_command(arguments, path / "site")


if __name__ == "__main__":
    main()
