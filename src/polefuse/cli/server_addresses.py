"""The options that give servers' addresses and zones."""

import re
from typing import Annotated, Final

import typer

from polefuse.config.shards import MAX_SECTORS_PER_SHARD
from polefuse.config.site import DEFAULT_PORT, MAX_PORT, ZoneLink, is_loopback_host
from polefuse.errors import InputError

ShardSizeOption = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=MAX_SECTORS_PER_SHARD,
        help="How many new sectors share replicas. More take less CPU time, and add latency.",
        show_default="by the site's size",
    ),
]
ServersOption = Annotated[
    str, typer.Option(metavar="HOST[:PORT],...", help="Three or more servers.")
]

_ADDRESS: Final = re.compile(
    r"(?:(?P<name>[\w.-]+)|\[(?P<ipv6>[0-9a-f:.]+)\])(?::(?P<port>\d{1,5}))?", re.ASCII
)


def parse_address(text: str, option: str, default_port: int = DEFAULT_PORT) -> tuple[str, int]:
    """Return the host and the first port in text, which is the value of option."""
    if not (match := _ADDRESS.fullmatch(text.strip().lower())):
        raise InputError(f"{option}: expected HOST, HOST:PORT or [IPV6]:PORT, got {text!r}")
    port = int(match["port"] or default_port)
    if not 1 <= port <= MAX_PORT:
        raise InputError(f"{option}: expected a port from 1 to {MAX_PORT}, got {text!r}")
    return match["name"] or match["ipv6"], port


def parse_server_addresses(servers: str) -> list[tuple[str, int]]:
    """Return the host and the first port of each comma-separated server."""
    addresses = [parse_address(text, "--servers") for text in servers.split(",")]
    loopback_hosts = [host for host, _ in addresses if is_loopback_host(host)]
    if 0 < len(loopback_hosts) < len(addresses):
        raise InputError(
            f"--servers: the other servers cannot reach the loopback host {loopback_hosts[0]}"
        )
    return addresses


def parse_zones(zones: str, server_count: int) -> list[str]:
    """Return the zone of each server, which is empty if zones is."""
    names = [name.strip() for name in zones.split(",")] if zones else [""] * server_count
    if len(names) != server_count:
        raise InputError(
            f"--zones: expected one zone for each of {server_count} servers, got {len(names)}"
        )
    return names


def parse_zone_links(round_trips: str, zones: list[str]) -> list[ZoneLink]:
    """Return the links in round_trips, which has the form ZONE:ZONE=MS,..."""
    links = []
    for text in filter(None, round_trips.replace(" ", "").split(",")):
        match = re.fullmatch(r"([^:=]+):([^:=]+)=([0-9]+(?:\.[0-9]+)?)", text)
        if not match or not {match[1], match[2]} <= set(zones):
            raise InputError(
                f"--round-trips-ms: expected ZONE:ZONE=MS with zones from --zones, got {text!r}"
            )
        links.append(ZoneLink((match[1], match[2]), float(match[3])))
    return links


def parse_shard(text: str) -> tuple[int, int]:
    """Return the remainder and the modulus that --shard I/N selects."""
    match = re.fullmatch(r"([0-9]{1,9})/([1-9][0-9]{0,8})", text)
    if not match or int(match[1]) > int(match[2]):
        raise InputError(f"--shard: expected I/N with I from 1 to N, such as 2/4, got {text!r}")
    return int(match[1]) % int(match[2]), int(match[2])
