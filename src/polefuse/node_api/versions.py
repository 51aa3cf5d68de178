"""The HTTP headers by which nodes and administrators recognize an incompatible node."""

from collections.abc import Mapping
from email.message import Message
from typing import Final

from polefuse import __version__
from polefuse.constants import PEER_PROTOCOL_VERSION

_RELEASE_HEADER: Final = "Polefuse-Version"
_PROTOCOL_HEADER: Final = "Polefuse-Peer-Protocol"
VERSION_HEADERS: Final = {
    _RELEASE_HEADER: __version__,
    _PROTOCOL_HEADER: str(PEER_PROTOCOL_VERSION),
}


def describe_incompatibility(headers: Mapping[str, str] | Message) -> str | None:
    """Return both versions if headers are those of a node with another peer protocol."""
    # The first release sent neither header.
    release, protocol = headers.get(_RELEASE_HEADER, "0.1.0"), headers.get(_PROTOCOL_HEADER, "1")
    if headers.get("Server") != "polefuse" or protocol == str(PEER_PROTOCOL_VERSION):
        return None
    return (
        f"it runs polefuse {release} with peer protocol {protocol}, but this is polefuse "
        f"{__version__} with peer protocol {PEER_PROTOCOL_VERSION}"
    )
