"""Records which files in maps/ of a data directory are in use, for a restore.

An operator may have to delete the directory's configuration, and an epoch does not name its map.
"""

from pathlib import Path
from typing import Final

import msgspec

from polefuse.config.files import replace_file
from polefuse.config.revisions import get_settings_revision
from polefuse.config.site import Id, MapHash, Site
from polefuse.durability import create_directory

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


def update_map_index(directory: Path, site: Site, had_maps: bool = False) -> None:
    """Record the maps of site, which directory must hold, unless it has a later revision's.

    A site without maps gets an index only if directory has one, or with had_maps.
    """
    index, revision = read_map_index(directory), get_settings_revision(site)
    if revision > index.revision and (site.map_hashes or index.revision or had_maps):
        # A later site file can lack sectors if it is of another branch.
        absent_ids = index.map_hashes.keys() - {sector.id for sector in site.sectors}
        hashes = {key: index.map_hashes[key] for key in absent_ids} | dict(site.map_hashes)
        create_directory((directory / _INDEX_PATH).parent)
        replace_file(directory / _INDEX_PATH, msgspec.json.encode(MapIndex(revision, hashes)))
