"""A directory that stays the same one, whatever is later mounted or moved onto its path."""

import os
import weakref
from pathlib import Path

from polefuse.durability import create_directory


class ReplacedFilesError(Exception):
    """A path now leads to files that this process has not loaded, so only a restart may use them.

    It is no OSError, because a failed write is retried.
    """


class OpenDirectory:
    """The directory at path, which is created if necessary. Pass descriptor as dir_fd."""

    def __init__(self, path: Path) -> None:
        create_directory(path)
        self.path = str(path.absolute())
        self.descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        weakref.finalize(self, os.close, self.descriptor)
        self._status = os.fstat(self.descriptor)

    def verify_path(self) -> None:
        """Raise ReplacedFilesError unless path still leads to this directory."""
        try:
            is_same = os.path.samestat(os.stat(self.path), self._status)  # noqa: PTH116
        except FileNotFoundError:
            is_same = False
        if not is_same:
            raise ReplacedFilesError(
                f"{self.path} was mounted, unmounted, moved or deleted while it was in use"
            )
