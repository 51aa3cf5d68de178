"""Shared helpers for the tests of actuator."""

import asyncio

from benchmarks.controllers import HOST
from polefuse.adapters.controller_file import ControllerSettings, Zone

ZONES = [Zone("vehicle", 1, [(0, 0), (1, 0), (0, 1)])]


class Controller(asyncio.DatagramProtocol):
    """Serves requests in order, in service_s each. calls has the bit of each that it applied."""

    def connection_made(self, transport):
        self.transport, self.port = transport, transport.get_extra_info("sockname")[1]
        self.calls, self.writers, self.queue = [], [], asyncio.Queue()
        self.service_s = self.lost_request_count = self.lost_reply_count = 0
        self.server = asyncio.create_task(self.serve_requests())

    def datagram_received(self, data, address):
        self.lost_request_count -= 1
        if self.lost_request_count < 0:
            self.queue.put_nowait((data, address))

    async def serve_requests(self):
        while True:
            data, address = await self.queue.get()
            await asyncio.sleep(self.service_s)
            self.calls.append(data[-1])
            self.writers.append(b"standby" in data)
            self.lost_reply_count -= 1
            if self.lost_reply_count < 0:
                self.transport.sendto(data.replace(b"\xa3", b"\xa2", 1), address)


async def start_controller(host=HOST, port=0):
    loop = asyncio.get_running_loop()
    return (await loop.create_datagram_endpoint(Controller, (host, port)))[1]


def build_settings(controller, host=HOST, community="primary"):
    return ControllerSettings(0, host, community, ZONES, controller.port, fail_safe_s=10)
