"""The files of an archive, in a directory or in S3. Each appears whole and is never replaced."""

import contextlib
import os
import time
import uuid
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Final
from urllib.parse import parse_qsl, unquote, urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from polefuse.durability import create_directory, publish_file
from polefuse.errors import InputError

_STAGING_NAME: Final = ".staging"
_MAX_STAGING_AGE_S: Final = 3600
_S3_CONNECT_TIMEOUT_S, _S3_REQUEST_TIMEOUT_S = 3, 20
_S3_URL_PARAMETERS: Final = ("endpoint_override", "region", "scheme")
_ROW_GROUP_ROW_COUNT: Final = 1 << 20


class StoreError(InputError):
    """The store is full, unreachable or refuses access."""


class DamagedFileError(InputError):
    """A file of the archive cannot be decoded."""


class MissingFileError(DamagedFileError):
    """A file of the archive does not exist."""


def _connect_s3(url: str) -> tuple[Any, str]:
    """Return the file system and the root path of url."""
    parts, environment = urlsplit(url), os.environ
    options: dict[str, Any] = dict(parse_qsl(parts.query))
    if not parts.netloc or "@" in parts.netloc or options.keys() - set(_S3_URL_PARAMETERS):
        raise InputError(
            "an S3 archive is s3://BUCKET/PREFIX, without credentials, and with no parameters but "
            + ", ".join(_S3_URL_PARAMETERS)
        )
    defaults = {
        "endpoint_override": environment.get("AWS_ENDPOINT_URL_S3")
        or environment.get("AWS_ENDPOINT_URL"),
        "region": environment.get("AWS_REGION") or environment.get("AWS_DEFAULT_REGION"),
        "access_key": environment.get("AWS_ACCESS_KEY_ID"),
        "secret_key": environment.get("AWS_SECRET_ACCESS_KEY"),
        "session_token": environment.get("AWS_SESSION_TOKEN"),
    }
    if defaults["access_key"]:  # The SDK would still ask the EC2 metadata service for a region.
        environment.setdefault("AWS_EC2_METADATA_DISABLED", "true")
    try:
        file_system = fs.S3FileSystem(
            **defaults | options,
            connect_timeout=_S3_CONNECT_TIMEOUT_S,
            request_timeout=_S3_REQUEST_TIMEOUT_S,
            allow_delayed_open=True,
            background_writes=False,
        )
    except ValueError as error:
        raise InputError(f"{url}: {error}") from None
    return file_system, (parts.netloc + unquote(parts.path)).rstrip("/")


class Store:
    """location is a directory or an s3:// URL. Paths are relative to it."""

    def __init__(self, location: str) -> None:
        self._is_local = "://" not in location
        if self._is_local:
            self._file_system, self._root = fs.LocalFileSystem(), str(Path(location).absolute())
        elif location.startswith("s3://"):
            self._file_system, self._root = _connect_s3(location)
        else:
            raise InputError(f"an archive is a directory or an s3:// URL, got {location!r}")
        self.location = location.partition("?")[0].rstrip("/") if not self._is_local else location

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

    def has_file(self, path: str) -> bool:
        with self._convert_errors("look up", path) as full_path:
            return bool(self._file_system.get_file_info(full_path).is_file)

    def list_names(self, directory: str) -> list[str]:
        """Return the sorted names in directory, which need not exist."""
        with self._convert_errors("list", directory) as full_path:
            if self._is_local:  # Arrow would call stat for each entry.
                with contextlib.suppress(FileNotFoundError):
                    return sorted(entry.name for entry in os.scandir(full_path))
                return []
            selector = fs.FileSelector(full_path, allow_not_found=True)
            return sorted(item.base_name for item in self._file_system.get_file_info(selector))

    def read_bytes(self, path: str) -> bytes:
        with self._convert_errors("read", path) as full_path:
            if self._is_local:
                return Path(full_path).read_bytes()
            with self._file_system.open_input_stream(full_path) as file:
                return bytes(file.read())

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
            raise DamagedFileError(f"{self.describe_path(path)} is damaged: {cause}") from None
        return table

    def create_file(self, path: str, content: Any) -> None:
        """Make the bytes of content durable under path, unless that exists."""
        if self.has_file(path):
            return
        with self._convert_errors("write", path) as full_path:
            if not self._is_local:
                with self._file_system.open_output_stream(full_path) as file:
                    file.write(content)
                return
            staged_path = Path(self._root, _STAGING_NAME, uuid.uuid4().hex)
            create_directory(staged_path.parent)
            create_directory(Path(full_path).parent)
            try:
                staged_path.write_bytes(content)
                with contextlib.suppress(FileExistsError):
                    publish_file(staged_path, Path(full_path))
            finally:
                staged_path.unlink(missing_ok=True)

    def create_table(self, path: str, table: Any, **options: Any) -> None:
        """Call create_file with table as Parquet. options are those of pq.write_table."""
        sink = pa.BufferOutputStream()
        # Queries read many small files, which takes half as long again with zstd.
        defaults = {"compression": "snappy", "row_group_size": _ROW_GROUP_ROW_COUNT}
        pq.write_table(
            table, sink, store_schema=False, write_page_checksum=True, **defaults | options
        )
        self.create_file(path, sink.getvalue())

    def delete_file(self, path: str) -> None:
        with (
            self._convert_errors("delete", path) as full_path,
            contextlib.suppress(FileNotFoundError),
        ):
            self._file_system.delete_file(full_path)

    def delete_directory(self, path: str) -> None:
        with (
            self._convert_errors("delete", path) as full_path,
            contextlib.suppress(FileNotFoundError),
        ):
            self._file_system.delete_dir(full_path)

    def delete_staged_files(self) -> None:
        """Delete what killed processes were writing."""
        for name in self.list_names(_STAGING_NAME) if self._is_local else ():
            with contextlib.suppress(OSError):
                path = Path(self._root, _STAGING_NAME, name)
                if path.stat().st_mtime < time.time() - _MAX_STAGING_AGE_S:
                    path.unlink()
