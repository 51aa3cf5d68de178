"""Three nodes and one pole on loopback, with the directories that the unit files give them."""

import contextlib
import http.client
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

from polefuse.simulation.real.ports import reserve_ports

NODE_NAMES = ("node-0", "node-1", "node-2")
PORTS_PER_NODE = 8
COMPILATION_TIMEOUT_S = 1800
POLE_TABLE = """name,intersection,sector,latitude,longitude,heading
A,7,Town,37.90950,-122.68627,225
B,8,Mesa,37.91012,-122.69480,180
"""
DETECTOR = """
import json, time
while True:
    car = {"x_m": 12.0, "y_m": 5 * (time.time() % 10) - 25, "score": 0.95, "class": "car"}
    print(json.dumps({"time_s": time.time(), "detections": [car]}), flush=True)
    time.sleep(0.1)
"""


def wait_until(description, get_value, timeout_s=120):
    """Return the first true result of get_value. A connection error counts as false."""
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if value := get_value():
                return value
        time.sleep(0.1)
    raise AssertionError(f"timed out after {timeout_s} s: {description}")


class Deployment(contextlib.ExitStack):
    """The site in directory/site. Each method takes the interpreter of the release to run."""

    def __init__(self, directory: Path):
        super().__init__()
        self.directory, self.site_directory = directory, directory / "site"
        first_port = self.enter_context(reserve_ports(len(NODE_NAMES) * PORTS_PER_NODE))
        self.ports = [first_port + PORTS_PER_NODE * index + 2 for index in range(len(NODE_NAMES))]
        self.processes = {}
        self.callback(lambda: self.stop_processes(list(self.processes)))

    def run_command(self, python, *arguments, expected_status=0):
        completed = subprocess.run(
            [python, "-P", "-m", "polefuse", *map(str, arguments)],
            cwd=self.directory,
            env=os.environ | {"POLEFUSE_SITE": str(self.site_directory)},
            capture_output=True,
            text=True,
        )
        assert completed.returncode == expected_status, (arguments, completed)
        return completed.stdout

    def start_process(self, name, command, environment=None, **options):
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                command,
                cwd=self.directory,
                env=os.environ | (environment or {}),
                stderr=log,
                **options,
            )
        return self.processes[name]

    def stop_processes(self, names):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def create_site(self, python, source, *options):
        servers = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        options = ("--servers", servers, "--workers", 1, "--retention-days", 1, *options)
        self.run_command(python, "init", source, "--site", self.site_directory, *options)

    def start_nodes(self, python, site_directory, names=NODE_NAMES):
        for name in names:
            server = self.directory / name
            (server / "cache").mkdir(parents=True, exist_ok=True)
            environment = {
                "CACHE_DIRECTORY": str(server / "cache"),
                "POLEFUSE_HOST_DIRECTORY": str(server / "host"),  # unknown to releases before 0.4.0
            }
            options = ["--site", site_directory, "--node", name, "--data", server / "data"]
            self.start_process(
                name, [python, "-P", "-m", "polefuse", "serve", *options], environment
            )

    def wait_for_nodes(self, path):
        def is_ready():
            assert all(self.processes[name].poll() is None for name in NODE_NAMES), "a node exited"
            return all(self.fetch(port, path)[0] == 200 for port in self.ports)

        wait_until(path, is_ready, COMPILATION_TIMEOUT_S if path == "/healthz" else 120)

    def start_pole(self, python, bundle, checkout, pole_path):
        """Run a pole as the manual of checkout shows for that kind of bundle."""
        command, stdin = [python, "-m", "polefuse", "pole", pole_path], None
        if bundle == "own":
            command = [python, checkout / "examples/own_encoder.py", "run", pole_path]
        elif bundle == "detections":
            command.append("--detections")
            detector = [sys.executable, "-c", DETECTOR]
            stdin = self.start_process("detector", detector, stdout=subprocess.PIPE).stdout
        else:
            command += ["--encoder", "my_encoder:MyEncoder"]
        self.start_process("pole", command, stdin=stdin)

    def start_subscriber(self, python):
        """Return a list that receives the arrival time and the frame of each live result."""
        command = [python, "-P", "-m", "polefuse", "subscribe", "7", "--site", self.site_directory]
        process, arrivals = self.start_process("subscriber", command, stdout=subprocess.PIPE), []

        def read_lines():
            for event in map(json.loads, process.stdout):
                if event.get("status") == "result":
                    arrivals.append((time.time(), event["frame"]))

        threading.Thread(target=read_lines, daemon=True).start()
        return arrivals

    def fetch(self, port, path, token=None):
        token = token or (self.site_directory / "subscriber.token").read_text().strip()
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
        with contextlib.closing(connection):
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, response.read()

    def fetch_result(self, port, intersection, frame):
        """Return the status and the body of a reread, once the replica can tell."""

        def fetch_answer():
            answer = self.fetch(port, f"/v1/intersections/{intersection}/results/{frame}")
            return answer[0] != 503 and answer

        return wait_until(f"frame {frame} of intersection {intersection}", fetch_answer)

    def wait_for_result(self, timeout_s=COMPILATION_TIMEOUT_S):
        """Wait until intersection 7 has a result, and not an abstain, for a frame from now on."""
        start_s = time.time()

        def has_result():
            assert self.processes["pole"].poll() is None, "the pole agent exited"
            frame = int(10 * time.time()) - 5
            _, body = self.fetch(self.ports[0], f"/v1/intersections/7/results/{frame}")
            return frame > 10 * start_s and json.loads(body).get("status") == "result"

        wait_until("a result", has_result, timeout_s)
