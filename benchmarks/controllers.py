"""Measures `polefuse ntcip` and its standby with one mock controller per intersection.

Start a site with `polefuse up bolinas --output demo`, then run
`python -m benchmarks.controllers demo/site 200`.
"""

import argparse
import asyncio
import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import psutil

HOST = "127.0.0.1"
_EXAMPLE_PATH = Path(__file__).parents[1] / "examples/controller.toml"
_WARM_UP_S, _MEASURED_S = 15, 10


class MockController(asyncio.DatagramProtocol):
    """Accepts every SetRequest, and records it with its monotonic time."""

    def connection_made(self, transport: Any) -> None:
        self.writes: list[tuple[float, bytes]] = []
        self.port: int = transport.get_extra_info("sockname")[1]
        self._transport = transport

    def datagram_received(self, data: bytes, addr: Any) -> None:
        self.writes.append((time.monotonic(), data))
        self._transport.sendto(data.replace(b"\xa3", b"\xa2", 1), addr)


async def start_mock_controllers(count: int) -> list[MockController]:
    create_endpoint = asyncio.get_running_loop().create_datagram_endpoint
    return [(await create_endpoint(MockController, (HOST, 0)))[1] for _ in range(count)]


async def measure_adapters(site_directory: str, count: int) -> None:
    mocks = await start_mock_controllers(count)
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        for key, mock in enumerate(mocks):
            text = _EXAMPLE_PATH.read_text().replace("161", str(mock.port))
            text = text.replace("intersection = 0", f"intersection = {key}")
            Path(directory, f"{key}.toml").write_text(text)
        command = [sys.executable, "-m", "polefuse", "ntcip", directory, "--site", site_directory]
        processes = {}
        for option in ("--listen", "--standby-of"):
            process = psutil.Popen([*command, option, HOST], stderr=subprocess.DEVNULL)
            stack.callback(process.kill)
            processes[option] = process
        await asyncio.sleep(_WARM_UP_S)
        first_count = sum(len(mock.writes) for mock in mocks)
        for process in processes.values():
            process.cpu_percent()
        await asyncio.sleep(_MEASURED_S)
        write_count = sum(len(mock.writes) for mock in mocks) - first_count
        print(f"{write_count / _MEASURED_S:.0f} writes/s")
        for option, process in processes.items():
            memory_mb = process.memory_info().rss / 1e6
            print(f"{option}: {process.cpu_percent():.0f}% of a core, {memory_mb:.0f} MB")
        processes["--listen"].kill()
        kill_s = time.monotonic()
        await asyncio.sleep(3)
        # The first 0.1 s can still hold writes of the primary.
        takeover_s = max(
            min(time_s for time_s, _ in mock.writes if time_s > kill_s + 0.1) for mock in mocks
        )
        print(f"The standby had written to every controller after {takeover_s - kill_s:.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site_directory")
    parser.add_argument("count", type=int)
    asyncio.run(measure_adapters(**vars(parser.parse_args())))
