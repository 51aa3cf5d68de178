"""The sectors that a data directory's stored configuration assigns to its node."""

from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from polefuse.config.configuration import Configuration
from polefuse.config.site import Sector

CONFIGURATION_FILE_NAME: Final = "configuration.json"


class _StoredFields(msgspec.Struct):
    node: int
    configuration: Configuration


class NodeAssignment(NamedTuple):
    content: bytes  # of the configuration file
    sectors: list[Sector]  # with a current or a retiring replica on the node
    site_bundle: str


def read_assignment(data_path: Path) -> NodeAssignment | None:
    """Return the assignment in the data directory, or None if its file is missing or damaged."""
    try:
        content = (data_path / CONFIGURATION_FILE_NAME).read_bytes()
        stored = msgspec.json.decode(content, type=_StoredFields)
    except (OSError, ValueError):
        return None
    sectors = [
        sector
        for sector in stored.configuration.site.sectors
        if any(replica.node == stored.node for replica in sector.replicas + sector.retiring)
    ]
    return NodeAssignment(content, sectors, stored.configuration.site.bundle)
