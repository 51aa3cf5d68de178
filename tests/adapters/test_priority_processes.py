"""A bus's priority from 150 m, through real nodes, two adapters and the simulated controller."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time

import pytest

from polefuse.config.site_directory import SiteDirectory
from tests.support.adapters.fixtures import run_polefuse
from tests.support.distant_buses import HEADWAY_S, write_recording
from tests.support.maps import build_map, build_south_approach, format_collection
from tests.support.process_cluster import START_TIMEOUT_S, find_free_port, wait_until

pytestmark = pytest.mark.processes

# From 150 m to the stop line takes 10 s. A sweep follows a takeover by 2 s.
MIN_REQUEST_S, MAX_LATE_CLEAR_S = 6.5, 4.0
# A standby also waits for its turn, which test_priority.py checks at every phase of the clock.
MAX_TURN_WAIT_S = 2.4


class RequestLog:
    """Follows the output of `polefuse simulate-controller`."""

    def __init__(self, stream):
        self.changes = [(0.0, 0)]  # the monotonic time and the number of open requests
        threading.Thread(target=self._read_lines, args=[stream], daemon=True).start()

    def _read_lines(self, stream):
        for line in stream:
            if (count := len(json.loads(line[line.index("[") :]))) != self.changes[-1][1]:
                self.changes.append((time.monotonic(), count))

    def wait_for_change(self, count):
        """Return the time of the next change, which must lead to count."""
        index = len(self.changes)
        wait_until(lambda: len(self.changes) > index)
        assert self.changes[index][1] == count
        return self.changes[index][0]


def run_command(*arguments):
    subprocess.run([sys.executable, "-m", "polefuse", *map(str, arguments)], check=True)


def test_no_failover_duplicates_interrupts_or_leaves_a_request(tmp_path, monkeypatch):
    output_directory, path = tmp_path / "run", tmp_path / "controller.toml"
    monkeypatch.setenv("POLEFUSE_SITE", str(output_directory / "site"))
    monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path))
    write_recording(tmp_path / "recording")
    settings = f"sensors.recording={tmp_path / 'recording'}", "model.bundle=detections"
    with contextlib.ExitStack() as stack:

        def start_command(*arguments):
            return stack.enter_context(run_polefuse(*arguments))

        start_command("up", *(f"--set={item}" for item in settings), "--output", output_directory)
        wait_until((cluster_path := output_directory / "cluster.json").exists, START_TIMEOUT_S)
        centre = SiteDirectory(output_directory / "site").load_site().get_intersection("id:0")
        features = build_south_approach(centre, phase=4, priority_strategy=4)
        (tmp_path / "map.geojson").write_text(format_collection(features))
        run_command("map", "set", tmp_path / "map.geojson")
        run_command("site", "set-range", 150)
        assert "approaches_m" in (output_directory / "site/site.toml").read_text()

        port, address = find_free_port(), f"127.0.0.1:{find_free_port()}"
        keys = f'intersection = 0\nhost = "127.0.0.1"\nport = {port}\ncommunity = "private"'
        path.write_text(f"{keys}\n[priority]")
        command = sys.executable, "-m", "polefuse", "simulate-controller", "0", f"--port={port}"
        controller = stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        )
        stack.callback(controller.terminate)
        log, primaries = RequestLog(controller.stdout), []

        def start_primary():
            primaries.append(start_command("ntcip", path, "--listen", address))

        def pause_primary():
            primaries[-1].send_signal(signal.SIGSTOP)
            stack.callback(primaries[-1].send_signal, signal.SIGCONT)

        def kill_owner():
            cluster = json.loads(cluster_path.read_text())
            node = cluster["sectors"][0]["replicas"][0]["node"]
            os.killpg(cluster["nodes"][node]["pid"], signal.SIGKILL)

        start_primary()
        start_command("ntcip", path, "--standby-of", address)
        log.wait_for_change(1)  # possibly for a bus that was already near
        log.wait_for_change(0)
        log.wait_for_change(1)
        expected_s = log.wait_for_change(0)
        for wait_s, inject_fault in (
            (0, lambda: primaries[-1].kill()),
            (MAX_TURN_WAIT_S, start_primary),
            (0, kill_owner),
            (0, pause_primary),
            (MAX_TURN_WAIT_S, lambda: primaries[-1].send_signal(signal.SIGCONT)),
        ):
            start_s = log.wait_for_change(1)
            time.sleep(1)
            inject_fault()
            end_s, expected_s = log.wait_for_change(0), expected_s + HEADWAY_S
            assert end_s - start_s + wait_s > MIN_REQUEST_S
            assert -1 < end_s - expected_s < MAX_LATE_CLEAR_S

        run_command("map", "propose", 0, "--output", tmp_path / "proposal.geojson")
        features = json.loads((tmp_path / "proposal.geojson").read_text())["features"]
        (approach,) = build_map(features, centre).approaches
        assert approach.polygon.bounds[1] == pytest.approx(-155, abs=5)
