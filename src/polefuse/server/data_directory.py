"""The directory in which a node keeps its sectors' logs and the configuration in use."""

import fcntl
import os
import time
from pathlib import Path
from typing import Final, Literal

import msgspec

from polefuse.config.configuration import Configuration, merge_configurations, validate_founders
from polefuse.config.files import read_file, replace_file
from polefuse.config.site import Record
from polefuse.durability import create_directory
from polefuse.errors import InputError
from polefuse.server.logs import log_error, log_warning

# The workers of a killed predecessor hold the lock until they have exited.
_LOCK_TIMEOUT_S: Final = 3.0
_LOCK_RETRY_INTERVAL_S: Final = 0.01


class _StoredConfiguration(Record, frozen=True):
    node: int
    configuration: Configuration
    format_version: Literal[1] = 1


class DataDirectory:
    """The data directory of the node with ID node."""

    def __init__(self, path: Path, node: int) -> None:
        self.path = path
        self._node = node
        self._configuration_path = path / "configuration.json"

    def get_sector_path(self, sector: int) -> Path:
        """Return the directory of sector's replica."""
        return self.path / f"sector-{sector}"

    def acquire_lock(self) -> None:
        """Create the directory and lock it until this process and its children have exited."""
        try:
            create_directory(self.path)
            descriptor = os.open(self.path / "lock", os.O_RDWR | os.O_CREAT, 0o600)
        except OSError as error:
            raise InputError(f"data directory {self.path}: {error.strerror}") from None
        deadline_s = time.monotonic() + _LOCK_TIMEOUT_S
        while time.monotonic() < deadline_s:
            try:
                return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                time.sleep(_LOCK_RETRY_INTERVAL_S)
        os.close(descriptor)
        raise InputError(f"data directory {self.path} is in use by another node process")

    def restore_configuration(self, installed: Configuration) -> Configuration:
        """Return and save the newer of installed and the configuration last in use."""
        configuration = installed
        if self._configuration_path.exists() and (stored := self._load_configuration(installed)):
            try:
                configuration = merge_configurations(stored, installed)
            except InputError as error:
                log_warning("site_edit_ignored", error=error, remedy="run `polefuse site apply`")
                configuration = stored
            if configuration == stored:
                return stored
        validate_founders(configuration.site)
        try:
            self.save_configuration(configuration)
        except OSError as error:
            # A node with a full disk must still start and serve reads.
            log_error("configuration_not_saved", error)
        return configuration

    def _load_configuration(self, installed: Configuration) -> Configuration | None:
        decoder = msgspec.json.Decoder(_StoredConfiguration)
        try:
            stored = read_file(self._configuration_path, decoder.decode)
        except InputError as error:
            # The other nodes hold the same configuration, and it is fetched from them.
            log_warning("configuration_unreadable", error=error)
            return None
        site = stored.configuration.site
        if (stored.node, site.created_at) != (self._node, installed.site.created_at):
            raise InputError(
                f"data directory {self.path} belongs to node {stored.node} of site {site.name!r}, "
                f"created at {site.created_at.isoformat()}"
            )
        return stored.configuration

    def save_configuration(self, configuration: Configuration) -> None:
        """Replace the stored configuration durably."""
        stored = _StoredConfiguration(self._node, configuration)
        replace_file(self._configuration_path, msgspec.json.encode(stored).decode())
