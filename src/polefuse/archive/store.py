"""The files of an archive, in a directory or in S3. Each appears whole and changes atomically."""

import contextlib
import fcntl
import os
import re
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Final

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from polefuse.archive.s3 import S3Connection
from polefuse.durability import create_directory, publish_file, sync_directory, sync_file
from polefuse.errors import InputError

_STAGING_NAME: Final = ".staging"
_MAX_STAGING_AGE_S: Final = 3600
_MAX_UPDATE_ATTEMPT_COUNT: Final = 5
_ROW_GROUP_ROW_COUNT: Final = 1 << 20


class StoreError(InputError):
    """The store is full, unreachable or refuses access."""


class DamagedFileError(InputError):
    """A file of the archive cannot be decoded."""


class MissingFileError(DamagedFileError):
    """A file of the archive does not exist."""


class MissingColumnError(DamagedFileError):
    """A file of the archive lacks a column, as one of an earlier format may."""


def encode_table(table: Any, **options: Any) -> Any:
    """Return a buffer with table as Parquet. options are those of pq.write_table."""
    sink = pa.BufferOutputStream()
    # Queries read many small files, which takes half as long again with zstd.
    defaults = {"compression": "snappy", "row_group_size": _ROW_GROUP_ROW_COUNT}
    pq.write_table(table, sink, store_schema=False, write_page_checksum=True, **defaults | options)
    return sink.getvalue()


def _replace_local_file(source: Path, target: Path, previous: bytes) -> None:
    """Move source durably to target. Raise FileExistsError unless target has previous."""
    with source.open("rb") as file:
        sync_file(file.fileno())
    with target.open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if target.read_bytes() != previous:
            raise FileExistsError(target)
        source.replace(target)
    sync_directory(target.parent)


class Store:
    """location is a directory or an s3:// URL. Paths are relative to it.

    Attributes:
        has_sector_paths: Whether the archive was started before shards. Its paths then say "sector"
            for "shard", which this class hides. New files follow them, as partitions must agree.
    """

    def __init__(self, location: str) -> None:
        self._s3: S3Connection | None = None
        self._is_local, self.has_sector_paths = "://" not in location, False
        if self._is_local:
            self._file_system, self._root = fs.LocalFileSystem(), str(Path(location).absolute())
        elif location.startswith("s3://"):
            self._s3 = S3Connection(location)
            self._file_system, self._root = self._s3.file_system, self._s3.root
        else:
            raise InputError(f"an archive is a directory or an s3:// URL, got {location!r}")
        self.location = location.partition("?")[0].rstrip("/") if not self._is_local else location

    def _list_spellings(self, path: str) -> list[str]:
        """Return the stored paths that path may have, the preferred one first."""
        if not self.has_sector_paths:
            return [path]
        return list(dict.fromkeys([re.sub(r"/shard(?=[=-])", "/sector", path), path]))

    def _resolve_path(self, path: str) -> str:
        paths = self._list_spellings(path)
        return next(filter(self._is_file, paths), paths[0]) if len(paths) > 1 else path

    def has_shard_path(self, path: str) -> bool:
        """Return whether the file of path is stored, or would be, with "shard" in its path."""
        return self._resolve_path(path) == path

    def describe_path(self, path: str) -> str:
        """Return path as the user knows it."""
        return f"{self.location.rstrip('/')}/{path}"

    @contextlib.contextmanager
    def _convert_errors(self, action: str, path: str) -> Iterator[str]:
        try:
            yield f"{self._root}/{path}".rstrip("/")
        except OSError as error:
            if action == "read" and isinstance(error, FileNotFoundError):
                raise MissingFileError(f"{self.describe_path(path)} is missing") from None
            cause = os.strerror(error.errno) if error.errno else error
            raise StoreError(f"cannot {action} {self.describe_path(path)}: {cause}") from None

    def _is_file(self, path: str) -> bool:
        with self._convert_errors("look up", path) as full_path:
            return bool(self._file_system.get_file_info(full_path).is_file)

    def has_file(self, path: str) -> bool:
        return any(map(self._is_file, self._list_spellings(path)))

    def list_stored_names(self, directory: str) -> list[str]:
        """Like list_names, but whatever has_sector_paths is, and in any order."""
        with self._convert_errors("list", directory) as full_path:
            if self._is_local:  # Arrow would call stat for each entry.
                with contextlib.suppress(FileNotFoundError):
                    return [entry.name for entry in os.scandir(full_path)]
                return []
            selector = fs.FileSelector(full_path, allow_not_found=True)
            return [item.base_name for item in self._file_system.get_file_info(selector)]

    def list_names(self, directory: str) -> list[str]:
        """Return the sorted names in directory, which need not exist."""
        if not self.has_sector_paths:
            return sorted(self.list_stored_names(directory))
        listings = map(self.list_stored_names, self._list_spellings(directory))
        return sorted({re.sub("^sector", "shard", name) for names in listings for name in names})

    def read_bytes(self, path: str) -> bytes:
        with self._convert_errors("read", path := self._resolve_path(path)) as full_path:
            if self._is_local:
                return Path(full_path).read_bytes()
            with self._file_system.open_input_stream(full_path) as file:
                try:
                    return bytes(file.read())
                except OSError:  # Arrow reports an object that was deleted since as any failure.
                    if self._is_file(path):
                        raise
                    raise FileNotFoundError(path) from None

    def read_table(self, path: str, columns: Sequence[str], encoded: Sequence[str] = ()) -> Any:
        """Return the verified columns of a Parquet file. Those in encoded are dictionary arrays."""
        source = pa.BufferReader(self.read_bytes(path))
        try:
            file = pq.ParquetFile(source, read_dictionary=encoded, page_checksum_verification=True)
            table = file.read(columns, use_threads=False).select(columns)
            if table.num_rows != file.metadata.num_rows:
                raise ValueError(f"it has {table.num_rows} of {file.metadata.num_rows} rows")
        except (OSError, ValueError, KeyError, pa.ArrowException) as error:
            cause = str(error).strip().partition("\n")[0]
            name = self.describe_path(self._resolve_path(path))
            error_type = MissingColumnError if isinstance(error, KeyError) else DamagedFileError
            raise error_type(f"{name} is damaged: {cause}") from None
        return table

    def _write_file(self, path: str, content: Any, previous: bytes | None) -> bool:
        """Write content durably if path has previous, or for None is absent. Return whether."""
        with (
            self._convert_errors("write", self._resolve_path(path)) as full_path,
            contextlib.ExitStack() as stack,
        ):
            if not self._s3:
                staged_path = Path(self._root, _STAGING_NAME, uuid.uuid4().hex)
                create_directory(staged_path.parent)
                create_directory(Path(full_path).parent)
                stack.callback(staged_path.unlink, missing_ok=True)
                staged_path.write_bytes(content)
            try:
                if self._s3:
                    self._s3.put_object(full_path, bytes(content), previous)
                elif previous is None:
                    publish_file(staged_path, Path(full_path))
                else:
                    _replace_local_file(staged_path, Path(full_path), previous)
            except (FileExistsError, BlockingIOError):
                return False
            except FileNotFoundError:
                if previous is None:
                    raise
                return False
        return True

    def create_file(self, path: str, content: Any) -> bool:
        """Make the bytes of content durable under path, unless that exists. Return whether."""
        return not self.has_file(path) and self._write_file(path, content, None)

    def replace_file(self, path: str, content: Any, previous: bytes) -> bool:
        """Make the bytes of content durable under path, if that has previous. Return whether."""
        return self._write_file(path, content, previous)

    def update_file(
        self, path: str, content: Any, merge_content: Callable[[bytes], Any] | None = None
    ) -> None:
        """Write content or, if path exists, what merge_content returns for its bytes."""
        for _ in range(_MAX_UPDATE_ATTEMPT_COUNT):
            if self.create_file(path, content):
                return
            with contextlib.suppress(MissingFileError):
                previous = self.read_bytes(path)
                merged = bytes(merge_content(previous) if merge_content else content)
                if merged == previous or self.replace_file(path, merged, previous):
                    return
        raise StoreError(f"cannot write {self.describe_path(path)}: another process changes it")

    def create_table(self, path: str, table: Any, **options: Any) -> None:
        """Write table as Parquet unless path has a whole file. options are as in encode_table."""
        content = encode_table(table, **options)

        def keep_whole_file(previous: bytes) -> Any:
            with contextlib.suppress(DamagedFileError):
                self.read_table(path, table.schema.names)
                return previous
            return content

        self.update_file(path, content, keep_whole_file)

    def _delete_path(self, path: str, delete: Callable[[str], None]) -> None:
        for spelling in self._list_spellings(path)[::-1]:
            with (
                self._convert_errors("delete", spelling) as full_path,
                contextlib.suppress(FileNotFoundError),
            ):
                delete(full_path)

    def delete_file(self, path: str) -> None:
        self._delete_path(path, self._file_system.delete_file)

    def delete_directory(self, path: str) -> None:
        self._delete_path(path, self._file_system.delete_dir)

    def delete_staged_files(self) -> None:
        """Delete what killed processes were writing. Its age is by the file system's own clock."""
        directory = Path(self._root, _STAGING_NAME)
        for name in self.list_names(_STAGING_NAME) if self._is_local else ():
            with contextlib.suppress(OSError):
                os.utime(directory)
                age_s = directory.stat().st_mtime - (directory / name).stat().st_mtime
                if age_s > _MAX_STAGING_AGE_S:
                    (directory / name).unlink()
