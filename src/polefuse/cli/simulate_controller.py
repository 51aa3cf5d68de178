"""polefuse simulate-controller"""

import asyncio
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Any

import typer

from polefuse.cli.client_options import (
    IntersectionArgument,
    SiteOption,
    TokenFileOption,
    UrlsOption,
    resolve_intersection,
    run_with_client,
)
from polefuse.client import Client
from polefuse.client.maps import fetch_intersection_map
from polefuse.config.site import MAX_PORT
from polefuse.constants import FRAME_PERIOD_S
from polefuse.errors import InputError
from polefuse.simulation.signals.controller import SimulatedController
from polefuse.simulation.signals.timing import TimingPlan

_HOST = "127.0.0.1"


class _Agent(asyncio.DatagramProtocol):
    def __init__(self, controller: SimulatedController) -> None:
        self._controller = controller

    def connection_made(self, transport: Any) -> None:
        self._transport = transport

    def datagram_received(self, data: bytes, addr: Any) -> None:
        if response := self._controller.answer_datagram(data, time.time()):
            self._transport.sendto(response, addr)


def _describe_state(controller: SimulatedController) -> str:
    signal = controller.signal
    reason = f" after {signal.termination.name.lower()}" if signal.termination else ""
    requests = [row.strategy for row in controller.priority.rows if row.is_open]
    return (
        f"phases {'+'.join(map(str, signal.phases))} {signal.interval.name.lower()}{reason}; "
        f"priority requests for strategies {requests}"
    )


def run_command(
    intersection: IntersectionArgument,
    port: Annotated[int, typer.Option(min=1, max=MAX_PORT, help=f"UDP port on {_HOST}.")] = 1161,
    community: Annotated[str, typer.Option(help="For reading and writing.")] = "private",
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Run an actuated signal with the stages 2+6 and 4+8, and print each change.

    The detectors of the intersection's map call their phases. Strategy N serves phase N.
    """

    async def run_controller(client: Client) -> None:
        key = await resolve_intersection(client, intersection)
        zones = (await fetch_intersection_map(client.connection, key)).zones
        controller, state = SimulatedController(TimingPlan(), zones, community, time.time()), ""
        try:
            await asyncio.get_running_loop().create_datagram_endpoint(
                lambda: _Agent(controller), (_HOST, port)
            )
        except OSError as error:
            raise InputError(f"cannot listen on {_HOST}:{port}: {error.strerror}") from None
        while True:
            controller.advance_time(time.time())
            if state != (state := _describe_state(controller)):
                print(datetime.now(UTC).isoformat(timespec="milliseconds"), state, flush=True)
            await asyncio.sleep(FRAME_PERIOD_S)

    run_with_client(site_directory, urls, token_file, run_controller)
