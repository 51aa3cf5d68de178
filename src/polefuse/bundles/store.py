"""The model bundles that a node holds."""

import contextlib
from pathlib import Path

from polefuse.bundles.archives import read_bundle_archive
from polefuse.bundles.checks import validate_bundle
from polefuse.codec.bundle import ModelBundle, load_bundle
from polefuse.codec.bundle_archive import pack_bundle, unpack_bundle
from polefuse.config.files import replace_file
from polefuse.config.site_directory import get_bundle_path
from polefuse.durability import create_directory
from polefuse.errors import InputError
from polefuse.logs import log_warning


class BundleStore:
    """The site's bundle, and the archives of rollouts in data_directory or site_directory.

    host_directory gets a copy of each archive, for a configuration that outlives data_directory.

    Attributes:
        loaded: By hash. Sector replicas read it; a bundle is never removed from it.
        problems: By hash, why a bundle that an earlier release accepted is not in loaded.
    """

    def __init__(
        self,
        site_bundle: str,
        data_directory: Path,
        site_directory: Path,
        host_directory: Path | None = None,
    ) -> None:
        self.site_bundle = load_bundle(site_bundle)
        self.loaded: dict[str, ModelBundle] = {self.site_bundle.hash: self.site_bundle}
        self.problems: dict[str, str] = {}
        self._archives = {self.site_bundle.hash: pack_bundle(site_bundle)}
        self._saved_hashes: set[str] = set()
        self._data_directory, self._site_directory = data_directory, site_directory
        self._host_directories = [host_directory] if host_directory else []

    def __contains__(self, bundle_hash: str) -> bool:
        return bundle_hash in self.loaded or bundle_hash in self.problems

    def load_archive(self, bundle_hash: str) -> bytes | None:
        """Make the bundle available in loaded and return its archive, if a disk holds it intact.

        The data directory then holds it too, since a backup copies nothing else.
        """
        for directory in (self._data_directory, self._site_directory, *self._host_directories):
            if bundle_hash not in self._archives:
                with contextlib.suppress(OSError, InputError):
                    self._unpack_archive(get_bundle_path(directory, bundle_hash).read_bytes())
        if bundle_hash in self._archives and bundle_hash not in self._saved_hashes:
            self._save_archive(bundle_hash)
        return self._archives.get(bundle_hash)

    def add_archive(self, content: bytes, *, is_decided: bool = False) -> str:
        """Load and save the archive content, and return its hash. Raise InputError if invalid.

        With is_decided, a sector already names it, so invalid parameters only go to problems.
        """
        if not is_decided:
            validate_bundle(unpack_bundle(content))
        bundle_hash = self._unpack_archive(content)
        self._save_archive(bundle_hash)
        return bundle_hash

    def _save_archive(self, bundle_hash: str) -> None:
        for directory in self._host_directories:
            self._write_archive(directory, bundle_hash)
        if self._write_archive(self._data_directory, bundle_hash):
            self._saved_hashes.add(bundle_hash)

    def _write_archive(self, directory: Path, bundle_hash: str) -> bool:
        path = get_bundle_path(directory, bundle_hash)
        try:
            create_directory(path.parent)
            if read_bundle_archive(directory, bundle_hash) is None:
                replace_file(path, self._archives[bundle_hash])
        except OSError as error:
            log_warning("bundle_not_saved", bundle=bundle_hash, error=error)
            return False
        return True

    def _unpack_archive(self, content: bytes) -> str:
        bundle = unpack_bundle(content)
        try:
            validate_bundle(bundle)
        except InputError as error:
            log_warning("bundle_invalid", bundle=bundle.hash, error=error)
            self.problems[bundle.hash] = str(error)
        else:
            _ = bundle.reference  # cached here, so that no frame waits for it
            self.loaded.setdefault(bundle.hash, bundle)
        self._archives[bundle.hash] = content
        return bundle.hash
