"""Flushing files and directory entries to stable storage."""

import errno
import fcntl
import os
import sys
from pathlib import Path
from typing import Final

# FAT and some network file systems have no hard links.
_NO_HARD_LINK_ERRORS: Final = (errno.EPERM, errno.EACCES, errno.ENOSYS, errno.ENOTSUP, errno.EMLINK)


def sync_file(descriptor: int) -> None:
    """Make the content and the size of the file durable, but not its directory entry."""
    if sys.platform == "darwin":
        # On macOS, fsync does not flush the drive's write cache.
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
    else:
        os.fdatasync(descriptor)


def sync_directory(directory: Path) -> None:
    """Make the entries of directory durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Create directory and its missing parents durably. mode applies only to directory."""
    directory = directory.absolute()
    missing_paths = [path for path in (directory, *directory.parents) if not path.exists()]
    directory.mkdir(mode, parents=True, exist_ok=True)
    for path in missing_paths:
        sync_directory(path.parent)


def publish_file(source: Path, target: Path) -> None:
    """Move source durably to target in the same file system, or raise FileExistsError."""
    with source.open("rb") as file:
        sync_file(file.fileno())
    try:
        target.hardlink_to(source)
    except OSError as error:
        if error.errno not in _NO_HARD_LINK_ERRORS:
            raise
        if os.path.lexists(target):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), str(target)) from None
        source.replace(target)
    source.unlink(missing_ok=True)
    sync_directory(target.parent)
