"""Disk space that a node holds back, so that it can be administered when the disk is full.

History stops growing before the disk is full, but another program can take the remainder.
"""

import os
import shutil
from pathlib import Path

from polefuse.logs import log_warning
from polefuse.storage.file_system import compute_headroom_bytes


class DiskReserve:
    """The file named reserve in directory."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "reserve"

    def allocate_space(self, size_bytes: int) -> None:
        """Grow the file to size_bytes if history could still grow afterwards."""
        usage = shutil.disk_usage(self._path.parent)
        headroom_bytes = compute_headroom_bytes(usage.total)
        # History would take the part of a released reserve that exceeds the headroom.
        missing_bytes = min(size_bytes, headroom_bytes) - self._get_size()
        if 0 < 2 * missing_bytes <= usage.free - headroom_bytes:
            with self._path.open("ab") as file:
                # A file system that compresses would allocate nothing for zeros.
                file.write(os.urandom(missing_bytes))

    def release_if_needed(self) -> None:
        """Delete the file if it is larger than the free space."""
        if shutil.disk_usage(self._path.parent).free < (size_bytes := self._get_size()):
            self._path.unlink()
            log_warning("disk_reserve_released", size_bytes=size_bytes)

    def _get_size(self) -> int:
        return self._path.stat().st_size if self._path.exists() else 0
