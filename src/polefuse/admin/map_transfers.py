"""Copies the files of the sectors' maps between a site directory and the nodes."""

import contextlib
from collections.abc import Collection, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Final

from polefuse.admin.cluster_client import ClusterClient, ClusterError
from polefuse.config.site import Node, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import REPLICA_COUNT
from polefuse.errors import InputError
from polefuse.maps.documents import (
    decode_sector_map,
    get_map_path,
    read_sector_map,
    save_sector_map,
)

# Each upload waits for three servers, which answer slowly at peak. A city has hundreds of them.
_CONCURRENT_UPLOAD_COUNT: Final = 8


def _order_nodes(site: Site, sector: int, nodes: Iterable[Node]) -> list[Node]:
    """Return nodes with the sector's members first, which are the first to hold its map."""
    member_ids = next(item.node_ids for item in site.sectors if item.id == sector)
    return sorted(nodes, key=lambda node: node.id not in member_ids)


class MapTransfers:
    """Transfers between directory and nodes, which are the running ones of site."""

    def __init__(
        self, directory: SiteDirectory, client: ClusterClient, site: Site, nodes: Collection[Node]
    ) -> None:
        self._path, self._client, self._site, self._nodes = directory.path, client, site, nodes

    def find_content(self, sector: int, map_hash: str) -> bytes | None:
        """Return the sector's map with map_hash from the directory, or else from a node."""
        return read_sector_map(self._path, map_hash) or self._client.find_sector_map(
            _order_nodes(self._site, sector, self._nodes), map_hash
        )

    def load_arrays(self, sector: int, map_hash: str | None) -> dict[int, bytes]:
        """Return the encoded features of the sector's map by intersection ID."""
        if map_hash is None:
            return {}
        if (content := self.find_content(sector, map_hash)) is None:
            raise ClusterError(
                f"no running node has the map of sector {sector}, so nothing was changed; start "
                "the other nodes or, if it is lost, run `polefuse map set --replace-all`"
            )
        return decode_sector_map(content)

    def upload_content(self, sector: int, content: bytes) -> None:
        """Raise ClusterError unless two nodes have saved content. The others fetch it later."""
        nodes, holder_count, error = _order_nodes(self._site, sector, self._nodes), 0, ""
        for start in range(0, len(nodes), REPLICA_COUNT):
            targets = nodes[start : start + REPLICA_COUNT]
            failures = self._client.push_sector_map(targets, content)
            if (holder_count := holder_count + len(targets) - len(failures)) >= 2:
                return
            error = next((failure.message for failure in failures.values()), error)
        raise ClusterError(
            f"fewer than two nodes saved the map ({error or 'too few run'}); nothing was changed"
        )

    def upload_contents(self, contents: Mapping[int, bytes]) -> None:
        """Like upload_content, for each of contents, which is by sector ID."""
        with ThreadPoolExecutor(_CONCURRENT_UPLOAD_COUNT) as executor:
            list(executor.map(self.upload_content, contents, contents.values()))

    def save_content(self, content: bytes) -> None:
        """Write content to the directory."""
        try:
            save_sector_map(self._path, content)
        except OSError as error:
            raise InputError(f"{self._path / 'maps'}: {error.strerror}") from None

    def upload_new_maps(self, current: Site) -> None:
        """Let the nodes hold each map that the site names and current does not."""
        contents = {}
        for sector, map_hash in sorted(set(self._site.map_hashes) - set(current.map_hashes)):
            if (content := self.find_content(sector, map_hash)) is None:
                raise InputError(
                    f"map_hashes names {map_hash}, which neither this directory nor a running node "
                    "has; use `polefuse map set`"
                )
            contents[sector] = content
        self.upload_contents(contents)

    def upload_saved_maps(self) -> None:
        """Send the directory's maps, since restored nodes may hold only earlier ones."""
        for sector, map_hash in self._site.map_hashes:
            if content := read_sector_map(self._path, map_hash):
                with contextlib.suppress(ClusterError):
                    self.upload_content(sector, content)

    def download_maps(self) -> Iterator[str]:
        """Save the maps that the directory lacks, and yield a message for each unavailable one."""
        for sector, map_hash in list_absent_maps(SiteDirectory(self._path), self._site):
            if content := self.find_content(sector, map_hash):
                self.save_content(content)
            else:
                yield f"Neither this directory nor a running node has the map of sector {sector}"


def list_absent_maps(directory: SiteDirectory, site: Site) -> list[tuple[int, str]]:
    """Return the entries of site.map_hashes for which directory has no file."""
    return [item for item in site.map_hashes if not get_map_path(directory.path, item[1]).exists()]
