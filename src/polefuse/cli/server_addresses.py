"""The --servers option of `polefuse init` and `polefuse simulate init`."""

import re
from typing import Annotated, Final

import typer

from polefuse.config.site import DEFAULT_PORT, MAX_PORT, is_loopback_host
from polefuse.errors import InputError

ServersOption = Annotated[
    str, typer.Option(metavar="HOST[:PORT],...", help="Three or more servers.")
]

_ADDRESS: Final = re.compile(
    r"(?:(?P<name>[\w.-]+)|\[(?P<ipv6>[0-9a-f:.]+)\])(?::(?P<port>\d{1,5}))?", re.ASCII
)


def _parse_address(text: str) -> tuple[str, int]:
    if not (match := _ADDRESS.fullmatch(text.strip().lower())):
        raise InputError(f"--servers: expected HOST, HOST:PORT or [IPV6]:PORT, got {text!r}")
    port = int(match["port"] or DEFAULT_PORT)
    if not 1 <= port <= MAX_PORT:
        raise InputError(f"--servers: expected a port from 1 to {MAX_PORT}, got {text!r}")
    return match["name"] or match["ipv6"], port


def parse_server_addresses(servers: str) -> list[tuple[str, int]]:
    """Return the host and the first port of each comma-separated server."""
    addresses = [_parse_address(text) for text in servers.split(",")]
    loopback_hosts = [host for host, _ in addresses if is_loopback_host(host)]
    if 0 < len(loopback_hosts) < len(addresses):
        raise InputError(
            f"--servers: the other servers cannot reach the loopback host {loopback_hosts[0]}"
        )
    return addresses
