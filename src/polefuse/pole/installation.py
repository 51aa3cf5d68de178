"""Watches a running pole's files for a new key and for new model bundles."""

import logging
from collections.abc import Iterable, Iterator
from pathlib import Path

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.bundle_archive import unpack_bundle
from polefuse.config.pole_file import PoleFile, load_pole_file
from polefuse.errors import InputError
from polefuse.pole.upload_builder import compile_pole_kernels

logger = logging.getLogger(__name__)


class Installation:
    """The key file at path, and the archives in `bundles` beside it or beside its directory.

    Its methods block. An invalid file is reported once per change, and has no effect.
    """

    def __init__(self, path: Path, pole_file: PoleFile, token_width: int) -> None:
        self._path, self._pole_file, self._token_width = path.absolute(), pole_file, token_width
        self._versions: dict[Path, tuple[int, int]] = {}

    def get_archive_path(self, bundle_hash: str, parent_index: int = 0) -> Path:
        """Return where an operator installs the bundle of bundle_hash."""
        directory = self._path.parent.parent if parent_index else self._path.parent
        return directory / "bundles" / f"{bundle_hash}.zip"

    def read_new_key(self) -> bytes | None:
        """Return the pole's key if it has changed since the previous call."""
        if not self._has_changed(self._path):
            return None
        try:
            pole_file = load_pole_file(self._path)
            if pole_file.pole != self._pole_file.pole:
                raise InputError(f"it is of pole {pole_file.pole}, not {self._pole_file.pole}")
        except InputError as error:
            logger.warning("ignoring the changed key file: %s", error)
            return None
        previous, self._pole_file = self._pole_file, pole_file
        return pole_file.key if pole_file.key != previous.key else None

    def load_new_bundles(self, bundle_hashes: Iterable[str]) -> Iterator[ModelBundle]:
        """Yield the bundles of bundle_hashes whose archives are new since the previous call."""
        paths = (self.get_archive_path(item, index) for item in bundle_hashes for index in (0, 1))
        for path in filter(self._has_changed, paths):
            try:
                bundle = unpack_bundle(path.read_bytes(), path.name)
                bundle.validate_tables()
                if bundle.token_width != self._token_width:
                    raise InputError(f"its token_width is not the encoder's, {self._token_width}")
                compile_pole_kernels(bundle)
            except Exception as error:  # The agent must keep running with its previous bundle.
                logger.warning("ignoring %s: %s", path, error)
            else:
                yield bundle

    def _has_changed(self, path: Path) -> bool:
        try:
            status = path.stat()
        except OSError:
            return False
        previous, self._versions[path] = (
            self._versions.get(path),
            (status.st_ctime_ns, status.st_size),
        )
        return previous != self._versions[path]
