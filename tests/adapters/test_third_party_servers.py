"""Both adapter commands, between a running cluster and Net-SNMP or Mosquitto."""

import asyncio
import json
import subprocess
import time
from pathlib import Path

import aiomqtt
import jsonschema
import pytest

from tests.support.adapters.fixtures import (
    VEHICLE_GROUP_OID,
    run_polefuse,
    run_program,
    run_snmp_agent,
)
from tests.support.process_cluster import START_TIMEOUT_S, find_free_port, wait_until

pytestmark = pytest.mark.processes

SDSM_DIRECTORY = Path(__file__).parents[3] / "shared/data/sdsm"
EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
# Detector 1 covers the roads, and detector 2 a spot inside a block. No road user is ever seen
# there, so without no_activity_s it would call constantly, like a failed adapter.
ZONES = """
no_activity_s = 300
zones = [
  {kind = "vehicle", detector = 1, polygon_m = [[-39, 0], [0, 39], [39, 0], [0, -39]]},
  {kind = "vehicle", detector = 2, polygon_m = [[27, 27], [28, 27], [28, 28]]},
]
"""


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    output_directory = tmp_path / "run"
    monkeypatch.setenv("POLEFUSE_SITE", str(output_directory / "site"))
    with run_polefuse(
        "up", "--set", "site.intersections=2", "--output", output_directory
    ) as process:
        wait_until((output_directory / "cluster.json").exists, START_TIMEOUT_S)
        yield process


def test_detectors_follow_traffic_and_fail_safe(cluster, tmp_path):
    controller_path = tmp_path / "controller.toml"

    def read_bits():
        command = f"snmpget -v1 -c secret -Oqv 127.0.0.1:{port} {VEHICLE_GROUP_OID}"
        return int(subprocess.run(command.split(), capture_output=True).stdout or 0)

    with run_snmp_agent(tmp_path) as port:
        controller_path.write_text(
            f'intersection = 0\nhost = "127.0.0.1"\nport = {port}\ncommunity = "secret"{ZONES}'
        )
        with run_polefuse("ntcip", controller_path) as adapter:
            wait_until(lambda: read_bits() == 0b01)
            while adapter.poll() is None:
                adapter.terminate()
                time.sleep(0.001)
        assert read_bits() == 0b11
        with run_polefuse("ntcip", controller_path) as adapter:
            wait_until(lambda: read_bits() == 0b01)
            cluster.terminate()
            wait_until(lambda: read_bits() == 0b11)
            assert adapter.poll() is None


def receive_message(port, topic):
    async def receive_payload():
        try:
            async with aiomqtt.Client("127.0.0.1", port) as broker, asyncio.timeout(30):
                await broker.subscribe(topic)
                return (await anext(broker.messages)).payload
        except aiomqtt.MqttError:
            return None

    return wait_until(lambda: asyncio.run(receive_payload()))


def test_bridge_publishes_valid_sdsm_and_survives_a_broker_restart(cluster):
    port = find_free_port()
    with run_polefuse(
        "mqtt", "Intersection 0", "--broker", "127.0.0.1", "--port", port, "--format", "ode"
    ) as bridge:
        with run_program("mosquitto", "-p", port):
            receive_message(port, "polefuse/0/sdsm")
        with run_program("mosquitto", "-p", port):
            message = json.loads(receive_message(port, "polefuse/0/sdsm"))
            cluster.terminate()
            wait_until(lambda: receive_message(port, "polefuse/0/status") == b"unavailable")
            bridge.terminate()
            wait_until(lambda: receive_message(port, "polefuse/bridge") == b"offline")

    if not SDSM_DIRECTORY.exists():
        pytest.skip("the SDSM schema is absent")
    schema = json.loads((SDSM_DIRECTORY / "schema-sdsm.json").read_text())
    document = json.loads((SDSM_DIRECTORY / "sample-sdsm.json").read_text())
    document["payload"]["data"] = message
    jsonschema.validate(document, schema)
    message["value"]["SensorDataSharingMessage"]["objects"][0]["detObjCommon"]["speed"] = 9000
    with pytest.raises(jsonschema.ValidationError):
        jsonschema.validate(document, schema)


def test_bridge_outlives_a_removed_intersection(cluster):
    port = find_free_port()
    with (
        run_program("mosquitto", "-p", port),
        run_polefuse("mqtt", 0, 1, "--broker", "127.0.0.1", "--port", port) as bridge,
    ):
        wait_until(lambda: receive_message(port, "polefuse/1/status") == b"result")
        with run_polefuse("site", "remove-intersections", 1) as command:
            assert command.wait() == 0
        wait_until(lambda: receive_message(port, "polefuse/1/status") == b"unavailable")
        receive_message(port, "polefuse/0/sdsm")
        assert bridge.poll() is None


def test_named_controller_follows_the_map_and_fails_safe_without_any_node(cluster, tmp_path):
    def read_bits():
        command = f"snmpget -v1 -c private -Oqv 127.0.0.1:{port} {VEHICLE_GROUP_OID}"
        return int(subprocess.run(command.split(), capture_output=True).stdout or -1)

    def read_event_codes():
        texts = (path.read_text() for path in tmp_path.glob("log/events/*.csv"))
        return {line.split(",")[2] for text in texts for line in text.splitlines()}

    port, path = find_free_port(), tmp_path / "controller.toml"
    path.write_text(
        f'intersection = "Intersection 0"\nhost = "127.0.0.1"\nport = {port}\ncommunity = "private"'
    )
    with run_polefuse("ntcip", path, "--log", tmp_path / "log") as adapter:
        with run_polefuse("map", "set", EXAMPLES_DIRECTORY / "map.geojson") as command:
            assert command.wait() == 0
        with run_polefuse("simulate-controller", 0, "--port", port):
            wait_until(lambda: {"1", "8", "10", "82", "81"} <= read_event_codes())
            cluster.terminate()
            cluster.wait()
            adapter.kill()
            wait_until(lambda: read_bits() == 0)  # The controller's backup timer has expired.
            with run_polefuse("ntcip", path):
                wait_until(lambda: read_bits() == 0xFF)
