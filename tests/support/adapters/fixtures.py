"""Results and third-party servers for the adapter tests."""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from types import SimpleNamespace

import msgspec
import pytest

from polefuse.config.topology import Centre, CentrePeriod, ReplicaUrl, SectorRoute, SiteTime
from polefuse.results.schema import DetectedObject, Result
from tests.support.process_cluster import find_free_port

VEHICLE_GROUP_OID = "1.3.6.1.4.1.1206.4.2.1.2.12.1.2.1"


def build_object(class_name, x_m, y_m, heading_rad=0.0, score=0.9, object_id=1):
    size_m = (0.6, 0.6) if class_name == "pedestrian" else (12, 2.5)
    return DetectedObject(
        object_id, class_name, score, x_m, y_m, 3, 4, heading_rad, *size_m, (0.09, 0, 0.01)
    )


def build_result(objects, capture_time_ms=None, status="result"):
    return Result(
        0, 0, capture_time_ms or int(time.time() * 1000), status, None, 0, objects, [], [], ""
    )


class SiteConnection:
    """Answers like a sector of 100 intersections whose centres move north in move_frame."""

    def __init__(self, clock_offset_s, move_frame):
        self.clock_offset_s, self.move_frame = clock_offset_s, move_frame

    async def find_route(self, intersection):
        return SectorRoute(0, 0, [ReplicaUrl(0, "")])

    async def find_replicas(self, intersection):
        return [""]

    async def fetch_hedged(self, urls, path):
        if path.endswith("/time"):
            return msgspec.json.encode(SiteTime((time.time() + self.clock_offset_s) * 1000))
        frame = int(path.partition("first_frame=")[2])
        has_moved = frame >= self.move_frame
        stop_frame = frame + 7 if has_moved else min(frame + 7, self.move_frame)
        centres = dict.fromkeys(range(100), Centre(float(has_moved), 0.0))
        return msgspec.json.encode(CentrePeriod(frame, stop_frame, centres))


def build_client(subscribe, clock_offset_s=0, move_frame=10**9):
    return SimpleNamespace(
        subscribe=subscribe, connection=SiteConnection(clock_offset_s, move_frame)
    )


@contextlib.contextmanager
def run_program(name, *arguments, **environment):
    """Run a program for the duration of the block, or skip the test if it is not installed."""
    if not shutil.which(name):
        pytest.skip(f"{name} is not installed")
    with subprocess.Popen([name, *map(str, arguments)], env=os.environ | environment) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_polefuse(*arguments):
    return run_program(sys.executable, "-m", "polefuse", *arguments)


@contextlib.contextmanager
def run_snmp_agent(directory, settings=""):
    """Run Net-SNMP with the community "secret" and vehicle detector group 1; yield its port."""
    port, agent_path = find_free_port(), directory / "agent.conf"
    agent_path.write_text(
        f"rwcommunity secret 127.0.0.1\noverride -rw .{VEHICLE_GROUP_OID} integer 0\n{settings}"
    )
    options = ["-f", "-C", "-I", "-smux", "-c", agent_path, "-Lf", directory / "agent.log"]
    state_directory = str(directory / "snmp")
    with run_program(
        "snmpd", *options, f"udp:127.0.0.1:{port}", SNMP_PERSISTENT_DIR=state_directory
    ):
        yield port
