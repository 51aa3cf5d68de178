"""The files of the sectors' maps on one node. Every node holds those of all sectors."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Final, NoReturn

from polefuse.config.site import Node, Site
from polefuse.logs import log_warning
from polefuse.maps.documents import compute_map_hash, read_sector_map, save_sector_map
from polefuse.maps.index import update_map_index
from polefuse.server.api.throttle import BackgroundThrottle
from polefuse.server.runtime.worker_configuration import WorkerConfiguration

_POLL_INTERVAL_S: Final = 0.5
_RETRY_INTERVAL_S: Final = 5.0
SECTOR_MAPS_PATH: Final = "/v1/admin/maps"


class MapFiles:
    """host_directory gets a copy of each file, for a configuration that outlives data_directory.

    Its methods block.
    """

    def __init__(self, data_directory: Path, host_directory: Path, site_directory: Path) -> None:
        self._data_directory, self._host_directory = data_directory, host_directory
        self._site_directory = site_directory

    def read_content(self, map_hash: str) -> bytes | None:
        """Return the content with map_hash, if one of the directories holds it intact."""
        directories = self._data_directory, self._host_directory, self._site_directory
        return next(filter(None, (read_sector_map(item, map_hash) for item in directories)), None)

    def save_content(self, content: bytes) -> None:
        """Raise OSError unless the data directory holds content."""
        save_sector_map(self._data_directory, content)
        with contextlib.suppress(OSError):
            save_sector_map(self._host_directory, content)

    def save_index(self, site: Site) -> None:
        """Raise OSError unless the data directory records the maps of site, or later ones."""
        update_map_index(self._data_directory, site)


class MapSynchronizer:
    """Finds the maps that the configuration names. fetch_body gets a path from a peer."""

    def __init__(
        self,
        files: MapFiles,
        get_configuration: Callable[[], WorkerConfiguration],
        fetch_body: Callable[[Node, str], Awaitable[bytes]],
        node_id: int,
    ) -> None:
        self.files, self._get_configuration = files, get_configuration
        self._fetch_body, self._node_id = fetch_body, node_id
        self._last_source: Node | None = None

    async def load_content(self, map_hash: str) -> bytes | None:
        """Return the content with map_hash from this node's disks, or else from a peer."""
        if content := await asyncio.to_thread(self.files.read_content, map_hash):
            return content
        nodes = [n for n in self._get_configuration().site.trusted_nodes if n.id != self._node_id]
        random.shuffle(nodes)
        for node in sorted(nodes, key=lambda node: node != self._last_source):
            content = await self._fetch_body(node, f"{SECTOR_MAPS_PATH}/{map_hash}")
            if await asyncio.to_thread(compute_map_hash, content) == map_hash:
                self._last_source = node
                await self._save_content(content)
                return content
        return None

    async def copy_forever(self, throttle: BackgroundThrottle) -> NoReturn:
        """Keep every map in the data directory, since a backup copies nothing else."""
        saved_hashes: set[str] = set()
        indexed_revision = 0
        while True:
            site, missing_sectors = self._get_configuration().site, []
            for sector, map_hash in site.map_hashes:
                if map_hash not in saved_hashes:
                    await throttle.acquire_new_slice()
                    content = await self.load_content(map_hash)
                    if content and await self._save_content(content):
                        saved_hashes.add(map_hash)
                    else:
                        missing_sectors.append(sector)
            if missing_sectors:
                log_warning("map_missing", sectors=missing_sectors[:10])
            elif site.revision != indexed_revision:
                with contextlib.suppress(OSError):  # The next iteration repeats it.
                    await asyncio.to_thread(self.files.save_index, site)
                    indexed_revision = site.revision
            await asyncio.sleep(_RETRY_INTERVAL_S if missing_sectors else _POLL_INTERVAL_S)

    async def _save_content(self, content: bytes) -> bool:
        try:
            await asyncio.to_thread(self.files.save_content, content)
        except OSError as error:
            log_warning("map_not_saved", error=error)
            return False
        return True
