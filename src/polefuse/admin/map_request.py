"""The process in which a node carries out a PUT of a map, with the token of that request.

A worker has no time to validate geometry or to decode the whole site between its frames.
"""

import sys
import tempfile
from http import HTTPStatus
from pathlib import Path

import msgspec

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.admin.map_changes import StaleMapError, change_map
from polefuse.config.access import Role
from polefuse.config.site_directory import SiteDirectory
from polefuse.config.site_file import SiteHeader
from polefuse.errors import InputError
from polefuse.maps.documents import compute_map_hash
from polefuse.maps.geojson import MapReader
from polefuse.node_api.map_requests import MapReply, MapRequest, SavedMap


class _RequestDirectory(SiteDirectory):
    """A site directory at an empty path, with only what request provides."""

    def __init__(self, path: Path, request: MapRequest) -> None:
        super().__init__(path)
        self._request = request
        self.ca_path.write_text(request.authorities_pem)

    def load_header(self) -> SiteHeader:
        return self._request.header

    def load_token(self, role: Role) -> str:
        return self._request.token


def _save_map(directory: SiteDirectory, request: MapRequest) -> SavedMap:
    connection = SiteConnection(directory, lambda _: None)
    site = connection.site
    intersection = site.get_intersection(f"id:{request.intersection}")
    reader = MapReader(site.iterate_intersections(), intersection, site.range_m)
    reader.add_text("the map", request.text)
    change = reader.build_change()
    change_map(connection, change.arrays, expected_tag=request.expected_tag)
    tag = compute_map_hash(change.arrays[intersection.id])
    return SavedMap(connection.site.revision, tag, sorted(change.unused_keys))


def execute_request(request: MapRequest) -> MapReply:
    """Validate and save the map in request."""
    try:
        with tempfile.TemporaryDirectory() as path:
            return MapReply(saved=_save_map(_RequestDirectory(Path(path), request), request))
    except StaleMapError as error:
        return MapReply(HTTPStatus.PRECONDITION_FAILED, str(error))
    except InputError as error:
        return MapReply(HTTPStatus.BAD_REQUEST, str(error))
    except (ClusterError, OSError) as error:
        return MapReply(HTTPStatus.SERVICE_UNAVAILABLE, str(error))


if __name__ == "__main__":
    reply = execute_request(msgspec.json.decode(sys.stdin.buffer.read(), type=MapRequest))
    sys.stdout.buffer.write(msgspec.json.encode(reply))
