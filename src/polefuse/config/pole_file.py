"""The file installed on one pole: its key, its schedule and its servers."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec

from polefuse.config.access import POLE_KEY_BYTES
from polefuse.config.files import decode_toml, quote_toml_string, read_file
from polefuse.config.site import HelloPeriod, Host, Id, PhaseMs, Pole, Port, Record, Sector, Site


class ReplicaAddress(Record, frozen=True):
    """The UDP address at which a node receives a sector's datagrams."""

    node: Id
    host: Host
    port: Port


class PoleFile(Record, frozen=True):
    """Everything that a pole agent needs. replicas are in priority order."""

    pole: Id
    name: str
    sector: Id
    phase_ms: PhaseMs
    hello_period: HelloPeriod
    bundle: str
    key_hex: Annotated[str, msgspec.Meta(pattern=rf"^[0-9a-fA-F]{{{2 * POLE_KEY_BYTES}}}\Z")]
    replicas: Annotated[tuple[ReplicaAddress, ...], msgspec.Meta(min_length=1)]
    format_version: Literal[1] = 1

    @property
    def key(self) -> bytes:
        return bytes.fromhex(self.key_hex)


def list_replica_addresses(site: Site, sector: Sector) -> tuple[ReplicaAddress, ...]:
    """Return the UDP addresses of sector's replicas, in priority order."""
    nodes = (site.get_node(replica.node) for replica in sector.replicas)
    return tuple(
        ReplicaAddress(node.id, node.host, node.get_pole_port(sector.shard_id)) for node in nodes
    )


def build_pole_file(site: Site, sector: Sector, pole: Pole, key: bytes) -> PoleFile:
    """Return the file of pole, which belongs to sector."""
    return PoleFile(
        pole=pole.id,
        name=pole.name,
        sector=sector.id,
        phase_ms=sector.phase_ms,
        hello_period=sector.hello_period,
        bundle=site.bundle,
        key_hex=key.hex(),
        replicas=list_replica_addresses(site, sector),
    )


def load_pole_file(path: Path) -> PoleFile:
    """Read a pole's key file."""
    return read_file(path, lambda text: decode_toml(text, PoleFile))


def format_pole_file(pole_file: PoleFile) -> str:
    """Return pole_file as TOML."""
    replicas = "".join(
        f"  {{ node = {item.node}, host = {quote_toml_string(item.host)}, port = {item.port} }},\n"
        for item in pole_file.replicas
    )
    return (
        "# Secret. Install this file on its pole only, for `polefuse pole`.\n"
        f"format_version = {pole_file.format_version}\npole = {pole_file.pole}\n"
        f"name = {quote_toml_string(pole_file.name)}\nsector = {pole_file.sector}\n"
        f"phase_ms = {pole_file.phase_ms}\nhello_period = {pole_file.hello_period}\n"
        f"bundle = {quote_toml_string(pole_file.bundle)}\n"
        f'key_hex = "{pole_file.key_hex}"\nreplicas = [\n{replicas}]\n'
    )
