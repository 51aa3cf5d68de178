"""Copies a node's data directory while the node writes to it."""

import contextlib
import io
import os
import shutil
from pathlib import Path
from typing import BinaryIO, Final, NamedTuple

from polefuse.config.files import SECRET_DIRECTORY_MODE, SECRET_MODE
from polefuse.durability import create_directory, sync_directory, sync_file
from polefuse.errors import InputError
from polefuse.replication.copy_detection import RESTORED_MARKER_NAME
from polefuse.replication.replica_directory import IDENTITY_FILE_NAME
from polefuse.replication.vote_log import VOTE_FILE_PREFIX
from polefuse.server.data_directory import DataDirectory

# In a backup, this file names the instance of the directory from which each sector was copied.
_SOURCE_FILE_NAME: Final = "backup-source"
_CONFIGURATION_FILE_NAME: Final = "configuration.json"
_PARTIAL_FILE_NAME: Final = "backup.partial"


class BackupSummary(NamedTuple):
    sector_count: int
    copied_bytes: int


def back_up_node(data_path: Path, output_path: Path) -> BackupSummary:
    """Make output_path a copy of data_path. An earlier backup there is brought up to date.

    The copy is usable after an interruption too, since each sector's vote log is replaced last.
    """
    source, output = data_path.resolve(), output_path.resolve()
    if source.is_relative_to(output) or output.is_relative_to(source):
        raise InputError(f"--output {output_path} overlaps the data directory {data_path}")
    try:
        sector_paths = DataDirectory(source).list_sector_paths()
        if not any(any(path.glob("*.index")) for path in sector_paths):
            raise InputError(f"{data_path} holds no saved results; is its volume mounted?")
        _check_output(output, sector_paths)
        create_directory(output, SECRET_DIRECTORY_MODE)
        DataDirectory(output).acquire_lock()
        copied_bytes = sum(_back_up_sector(path, output / path.name) for path in sector_paths)
        _copy_file(source / _CONFIGURATION_FILE_NAME, output)
        sync_directory(output)
    except OSError as error:
        raise InputError(f"{error.filename or output_path}: {error.strerror}") from None
    return BackupSummary(len(sector_paths), copied_bytes)


def _identify_source(sector_path: Path) -> bytes:
    path = sector_path / IDENTITY_FILE_NAME
    if not path.exists():
        raise InputError(f"{path} is missing; start the node once with this release")
    return b"%d %b" % (path.stat().st_ctime_ns, path.read_bytes())


def _check_output(output: Path, sector_paths: list[Path]) -> None:
    """Raise InputError if the backup could overwrite files that sector_paths do not continue."""
    names = {path.name for path in output.glob("*")} - {"lock", "lost+found"}
    if names and not DataDirectory(output).list_sector_paths():
        raise InputError(f"--output {output} is neither empty nor a backup")
    for sector_path in sector_paths:
        path, source = output / sector_path.name / _SOURCE_FILE_NAME, _identify_source(sector_path)
        if any(path.parent.glob("*.data")) and not (
            path.exists()
            and path.read_bytes() == source
            # A node that starts on a backup deletes this marker.
            and path.with_name(RESTORED_MARKER_NAME).exists()
        ):
            raise InputError(
                f"{path.parent} is not an unused backup of {sector_path}, which may have been "
                "rebuilt or restored since; choose a new --output"
            )


def _back_up_sector(source: Path, output: Path) -> int:
    """Copy one replica, and return the number of bytes copied."""
    create_directory(output)
    _write_file(output / RESTORED_MARKER_NAME, b"")
    _write_file(output / _SOURCE_FILE_NAME, _identify_source(source))
    # The vote log lists only indexed frames, and an index only written records. The files are read
    # in that order, and the vote log is written last, so that the copy has all that it lists.
    votes = _read_vote_files(source)
    index_paths = sorted(source.glob("*.index"))
    history_paths = [item for path in index_paths for item in (path, path.with_suffix(".data"))]
    copied_bytes = sum(_copy_file(path, output) for path in history_paths)
    sync_directory(output)
    for name, content in votes.items():
        _write_file(output / name, content)
    sync_directory(output)
    oldest_name = min((path.name for path in source.glob("history-*")), default="")
    for path in output.glob("history-*"):
        if path.name < oldest_name:  # expired
            path.unlink()
    return copied_bytes + sum(map(len, votes.values()))


def _read_vote_files(source: Path) -> dict[str, bytes]:
    """The node rewrites one file at a time, so the other holds a complete checkpoint."""
    while True:
        # A node that has just started deletes each file before it rewrites it.
        with contextlib.suppress(FileNotFoundError):
            return {path.name: path.read_bytes() for path in _list_vote_files(source)}


def _list_vote_files(source: Path) -> list[Path]:
    paths = [source / IDENTITY_FILE_NAME, *source.glob(f"{VOTE_FILE_PREFIX}*")]
    return [path for path in paths if path.exists()]


def _copy_file(path: Path, output: Path) -> int:
    """Copy path into output unless it is unchanged or has expired. Return the bytes copied."""
    target = output / path.name
    try:
        file = path.open("rb")
    except FileNotFoundError:
        return 0
    with file:
        status = os.fstat(file.fileno())
        previous = target.stat() if target.exists() else None
        version = (status.st_size, status.st_mtime_ns)
        if previous and (previous.st_size, previous.st_mtime_ns) == version:
            return 0
        _replace_file(target, file)
    os.utime(target, ns=(status.st_atime_ns, status.st_mtime_ns))
    return status.st_size


def _write_file(path: Path, content: bytes) -> None:
    _replace_file(path, io.BytesIO(content))


def _replace_file(path: Path, content: BinaryIO) -> None:
    partial_path = path.with_name(_PARTIAL_FILE_NAME)
    partial_path.touch(SECRET_MODE)
    with partial_path.open("wb") as file:
        shutil.copyfileobj(content, file)
        file.flush()
        sync_file(file.fileno())
    partial_path.replace(path)
