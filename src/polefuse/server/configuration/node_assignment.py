"""The sectors that a data directory's stored configuration assigns to its node."""

from pathlib import Path
from typing import NamedTuple

import msgspec

from polefuse.config.site import Sector, Site
from polefuse.server.configuration.files import CONFIGURATION_FILE_NAME, StoredConfiguration


class NodeAssignment(NamedTuple):
    content: bytes  # of the configuration file
    sectors: list[Sector]  # with a current or a retiring replica on the node
    site: Site
    node: int


def read_assignment(data_path: Path) -> NodeAssignment | None:
    """Return the assignment in the data directory, or None if its file is missing or damaged."""
    try:
        content = (data_path / CONFIGURATION_FILE_NAME).read_bytes()
        stored = msgspec.json.decode(content, type=StoredConfiguration)
    except (OSError, ValueError):
        return None
    if not stored.is_intact:
        return None
    sectors = [
        sector
        for sector in stored.configuration.site.sectors
        if any(replica.node == stored.node for replica in sector.replicas + sector.retiring)
    ]
    return NodeAssignment(content, sectors, stored.configuration.site, stored.node)
