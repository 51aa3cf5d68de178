"""What a worker exchanges with the process that saves a map for it."""

from http import HTTPStatus
from typing import Final

import msgspec

from polefuse.config.site_file import SiteHeader

# Reads a MapRequest as one line of standard input, and writes a MapReply to standard output. It
# proposes nothing after the end of that input.
MAP_REQUEST_MODULE: Final = "polefuse.admin.map_request"


class MapRequest(msgspec.Struct, frozen=True):
    """Replaces the features of intersection with those of the GeoJSON text."""

    header: SiteHeader
    authorities_pem: str
    token: str
    intersection: int
    text: str
    expected_tag: str | None
    keeps_phases: bool = False  # Refuse features that leave a phase without its last zone.


class SavedMap(msgspec.Struct, frozen=True):
    """The revision that has the saved features, and their tag."""

    site_revision: int
    tag: str
    unused_properties: list[str]


class MapReply(msgspec.Struct, frozen=True):
    status: HTTPStatus = HTTPStatus.OK
    error: str = ""
    saved: SavedMap | None = None
    may_take_effect: bool = False  # despite the error
