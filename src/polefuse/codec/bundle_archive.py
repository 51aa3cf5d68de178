"""A model bundle as one ZIP file, the form in which it travels to nodes and poles."""

import io
import zipfile
import zlib
from pathlib import Path
from typing import Final

from safetensors import SafetensorError

from polefuse.codec.bundle import (
    MANIFEST_NAME,
    PARAMETER_SECTIONS,
    TENSORS_NAME,
    ModelBundle,
    get_bundle_directory,
    read_bundle,
)
from polefuse.errors import InputError

MAX_BUNDLE_BYTES: Final = 32 << 20
_FILE_NAMES: Final = (MANIFEST_NAME, TENSORS_NAME, *(f"{name}.json" for name in PARAMETER_SECTIONS))
_ARCHIVE_ERRORS: Final = (
    zipfile.BadZipFile,
    zlib.error,
    SafetensorError,
    EOFError,
    OSError,
    RuntimeError,
    ValueError,
)


def pack_bundle(name_or_path: str | Path) -> bytes:
    """Return the archive of the bundle that load_bundle(name_or_path) loads."""
    directory, buffer = get_bundle_directory(name_or_path), io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name in _FILE_NAMES:
            if (path := directory / name).exists():
                archive.writestr(zipfile.ZipInfo(name), path.read_bytes(), zipfile.ZIP_DEFLATED)
    return buffer.getvalue()


def unpack_bundle(content: bytes, name: str = "archive") -> ModelBundle:
    """Return the bundle in the archive content. Raise InputError if it is damaged."""
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            archive.filename = name
            if (
                byte_count := sum(item.file_size for item in archive.infolist())
            ) > MAX_BUNDLE_BYTES:
                raise InputError(f"it holds {byte_count} bytes; the limit is {MAX_BUNDLE_BYTES}")
            return read_bundle(name, zipfile.Path(archive))
    except _ARCHIVE_ERRORS as error:
        raise InputError(f"{name} is not a valid bundle archive: {error}") from None
