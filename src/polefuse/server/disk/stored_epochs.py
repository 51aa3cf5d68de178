"""The settings that each replica's directory has decided, whether or not the site names it."""

from pathlib import Path
from typing import cast

from polefuse.config.configuration import SectorEpoch
from polefuse.config.site import Routing
from polefuse.maps.index import read_map_index
from polefuse.sector.settings import decode_settings
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.storage.saved_replica import SavedReplica


def read_stored_epochs(data_path: Path, site_identity: int) -> list[SectorEpoch]:
    """Return the newest epoch of each directory in data_path that holds its sector of the site."""
    directory, map_index, epochs = DataDirectory(data_path), read_map_index(data_path), []
    for path in directory.list_sector_paths():
        replica = SavedReplica(path, reads_format_1=True)
        configurations = [epoch.configuration for epoch in replica.epochs]
        is_foreign = replica.location and replica.location.site != site_identity
        if is_foreign or not (configurations and configurations[-1].payload):
            continue
        settings = decode_settings(configurations[-1])
        if path != directory.get_sector_path(settings.sector.id):
            continue
        node_ids = {node for item in configurations for node in item.members + item.destroyed_nodes}
        epochs.append(
            SectorEpoch(
                settings.revision,
                settings.sector,
                settings.retention_frames,
                frozenset(node_ids),
                map_index.map_hashes.get(settings.sector.id),
                map_index.revision,
                cast(Routing, settings.routing),
            )
        )
    return epochs
