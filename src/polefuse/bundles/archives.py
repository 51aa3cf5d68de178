"""The bundle archives in a site directory or a data directory."""

import contextlib
from pathlib import Path

from polefuse.config.site_directory import get_bundle_path
from polefuse.errors import InputError


def read_bundle_archive(directory: Path, bundle_hash: str) -> bytes | None:
    """Return the archive of a bundle if the site or data directory holds it intact."""
    # Imported here because a site without rollouts needs no Numba for its commands.
    from polefuse.codec.bundle_archive import unpack_bundle

    with contextlib.suppress(OSError, InputError):
        content = get_bundle_path(directory, bundle_hash).read_bytes()
        if unpack_bundle(content).hash == bundle_hash:
            return content
    return None
