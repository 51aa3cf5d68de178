"""The process in which a node carries out a PUT of a map, with the token of that request.

A worker has no time to validate geometry or to decode the whole site between its frames.
"""

import select
import sys
import tempfile
from collections.abc import Callable, Mapping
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
from polefuse.maps.removals import describe_unserved_phases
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


class _UnservedPhaseError(InputError):
    """The features leave a phase without a zone, and the request does not allow that."""


class _MapSave:
    """is_cancelled returns whether the client no longer waits for the answer to request."""

    def __init__(self, request: MapRequest, is_cancelled: Callable[[], bool]) -> None:
        self.is_proposed = False
        self._request, self._is_cancelled = request, is_cancelled

    def save_map(self, directory: SiteDirectory) -> SavedMap:
        request, connection = self._request, SiteConnection(directory, lambda _: None)
        site, key = connection.site, request.intersection
        intersection = site.get_intersection(f"id:{key}")
        reader = MapReader(site.iterate_intersections(), intersection, site.range_m)
        reader.add_text("the map", request.text)
        arrays, unused_keys = reader.build_change()

        def verify_change(current: Mapping[int, bytes]) -> None:
            if request.keeps_phases and (
                phrases := describe_unserved_phases(intersection, current[key], arrays[key])
            ):
                raise _UnservedPhaseError(f"this removes {', '.join(phrases)}")
            if self._is_cancelled():
                raise ClusterError("the request was cancelled")
            self.is_proposed = True

        tags = {} if request.expected_tag is None else {key: request.expected_tag}
        change_map(connection, arrays, expected_tags=tags, verify_change=verify_change)
        return SavedMap(
            connection.site.revision, compute_map_hash(arrays[key]), sorted(unused_keys)
        )


def execute_request(request: MapRequest, is_cancelled: Callable[[], bool]) -> MapReply:
    """Validate and save the map in request. Nothing is proposed once is_cancelled returns True."""
    save = _MapSave(request, is_cancelled)
    try:
        with tempfile.TemporaryDirectory() as path:
            return MapReply(saved=save.save_map(_RequestDirectory(Path(path), request)))
    except StaleMapError as error:
        return MapReply(HTTPStatus.PRECONDITION_FAILED, str(error))
    except _UnservedPhaseError as error:
        return MapReply(HTTPStatus.CONFLICT, str(error))
    except InputError as error:
        return MapReply(HTTPStatus.BAD_REQUEST, str(error))
    except (ClusterError, OSError) as error:
        return MapReply(HTTPStatus.SERVICE_UNAVAILABLE, str(error), None, save.is_proposed)


def _has_input_ended() -> bool:
    return bool(select.select([sys.stdin], [], [], 0)[0])


if __name__ == "__main__":
    line = sys.stdin.buffer.readline()
    if line.endswith(b"\n"):
        reply = execute_request(msgspec.json.decode(line, type=MapRequest), _has_input_ended)
        sys.stdout.buffer.write(msgspec.json.encode(reply))
