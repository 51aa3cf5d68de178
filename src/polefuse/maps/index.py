"""Records which files in maps/ of a data directory are in use, for a restore.

An operator may have to delete the directory's configuration, and an epoch does not name its map.
"""

from pathlib import Path
from typing import Final

import msgspec

from polefuse.config.files import replace_file
from polefuse.config.site import Id, MapHash, Site

_INDEX_PATH: Final = "maps/index"


class MapIndex(msgspec.Struct, frozen=True):
    """The map of each sector at a site revision. A sector without an entry has no map."""

    revision: int
    map_hashes: dict[Id, MapHash]


def read_map_index(directory: Path) -> MapIndex:
    """Return the index of directory. If it is missing or damaged, its revision is 0."""
    try:
        return msgspec.json.decode((directory / _INDEX_PATH).read_bytes(), type=MapIndex)
    except (OSError, ValueError):
        return MapIndex(0, {})


def update_map_index(directory: Path, site: Site) -> None:
    """Record the maps of site, which directory must hold, unless it has a later revision's."""
    index = read_map_index(directory)
    if site.revision > index.revision and (site.map_hashes or index.revision):
        # A node change before a restore can raise the revision of a site file that lacks sectors.
        absent_ids = index.map_hashes.keys() - {sector.id for sector in site.sectors}
        hashes = {key: index.map_hashes[key] for key in absent_ids} | dict(site.map_hashes)
        replace_file(directory / _INDEX_PATH, msgspec.json.encode(MapIndex(site.revision, hashes)))
