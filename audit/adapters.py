"""Records what the NTCIP and MQTT adapters send for one intersection."""

import asyncio
import contextlib
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec

HOST = "127.0.0.1"
# Detector 1 is inside a block, so only the fail-safe calls it. Detector 2 is at the centre.
# No traffic ever shows that detector 1 is in view, so its coverage must not make it call.
ZONES = """no_activity_s = 86400
zones = [
    {kind = "vehicle", detector = 1, polygon_m = [[27, 27], [28, 27], [28, 28]]},
    {kind = "vehicle", detector = 2, polygon_m = [[0, -4], [4, -4], [4, 4], [0, 4]]},
]"""
COMMUNITY = "audit"
SET_REQUEST_TAG, RESPONSE_TAG = b"\xa3", b"\xa2"
RECONNECT_INTERVAL_S = 0.1


class ControllerMock(asyncio.DatagramProtocol):
    """Acknowledges each SNMPv1 SetRequest, whose last byte is the only group's value."""

    def __init__(self, record_bits: Callable[[int], None]) -> None:
        self.record_bits = record_bits

    def connection_made(self, transport) -> None:
        self.transport = transport

    def datagram_received(self, data: bytes, address) -> None:
        self.record_bits(data[-1])
        prefix = COMMUNITY.encode()
        self.transport.sendto(
            data.replace(prefix + SET_REQUEST_TAG, prefix + RESPONSE_TAG), address
        )


async def record_adapters(
    site_directory: Path, output_directory: Path, intersection: int, write_event: Callable
) -> None:
    """Run both adapters against Mosquitto and a ControllerMock until cancelled."""
    import aiomqtt  # An optional dependency, which the rest of the audit does not need.

    write_event("adapters", intersection)
    transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: ControllerMock(lambda bits: write_event("ntcip", intersection, bits)), (HOST, 0)
    )
    controller_path = output_directory / "controller.toml"
    controller_path.write_text(
        f'intersection = {intersection}\nhost = "{HOST}"\ncommunity = "{COMMUNITY}"\n'
        f"port = {transport.get_extra_info('sockname')[1]}\n{ZONES}\n"
    )
    with socket.create_server((HOST, 0)) as reservation:
        port = reservation.getsockname()[1]
    polefuse, site = [sys.executable, "-m", "polefuse"], f"--site={site_directory}"
    with contextlib.ExitStack() as stack:
        stack.callback(transport.close)
        log = stack.enter_context((output_directory / "adapters.log").open("wb"))
        for command in (
            ["mosquitto", "-p", str(port)],
            [*polefuse, "ntcip", controller_path, site],
            [*polefuse, "mqtt", str(intersection), f"--broker={HOST}", f"--port={port}", site],
        ):
            process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(process.kill)
        while True:
            await asyncio.sleep(RECONNECT_INTERVAL_S)
            with contextlib.suppress(aiomqtt.MqttError):
                async with aiomqtt.Client(HOST, port) as broker:
                    await broker.subscribe(f"polefuse/{intersection}/+")
                    async for message in broker.messages:
                        if message.topic.matches("+/+/sdsm"):
                            write_event("sdsm", intersection, msgspec.Raw(message.payload))
                        elif message.topic.matches("+/+/status"):
                            write_event("mqtt", intersection, message.payload.decode())
