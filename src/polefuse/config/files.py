"""Reading and atomic writing of configuration files."""

import os
import re
import ssl
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Final, TypeVar

import msgspec
import tomli

from polefuse.durability import sync_directory, sync_file
from polefuse.errors import InputError

Value = TypeVar("Value")

PUBLIC_MODE: Final = 0o644
SECRET_MODE: Final = 0o600
SECRET_DIRECTORY_MODE: Final = 0o700
_TOML_ESCAPED: Final = re.compile(r'["\\\x00-\x1f\x7f]')


def quote_toml_string(text: str) -> str:
    """Return text as a TOML basic string."""

    def escape_character(match: re.Match[str]) -> str:
        return f"\\{match[0]}" if match[0] in '"\\' else f"\\u{ord(match[0]):04x}"

    return f'"{_TOML_ESCAPED.sub(escape_character, text)}"'


def decode_toml(text: str, document_type: type[Value]) -> Value:
    """Return the TOML document text as document_type. Raise InputError if it is invalid."""
    try:
        # Unlike tomllib, tomli is compiled, and limits the parts of a dotted key.
        return msgspec.convert(tomli.loads(text), document_type)
    except tomli.TOMLDecodeError as error:
        raise InputError(f"not valid TOML: {error}") from None
    except (ValueError, msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"{error}{'' if text.strip() else '; the file is empty'}") from None


def read_file(path: Path, parse: Callable[[str], Value], open_hint: str = "") -> Value:
    """Return parse(text of path); any failure is an InputError that names path."""
    try:
        return parse(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}{open_hint}") from None
    except UnicodeDecodeError as error:
        raise InputError(
            f"{path}: byte {error.start} is not valid UTF-8; expected a text file in that encoding"
        ) from None
    except (ValueError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from None


def parse_token(text: str) -> str:
    """Return the bearer token in text. The error does not repeat text, which may be secret."""
    if not re.fullmatch(r"[!-~]+", token := text.strip()):
        raise InputError("expected one token of printable ASCII characters without spaces")
    return token


def load_client_tls(ca_path: Path | str) -> ssl.SSLContext:
    """Return a client context that trusts only the certificates in ca_path."""
    try:
        return ssl.create_default_context(cafile=ca_path)
    except ssl.SSLError:
        raise InputError(f"{ca_path}: expected CA certificates in PEM format") from None
    except OSError as error:
        raise InputError(f"{ca_path}: {error.strerror}") from None


def create_file(path: Path, text: str, mode: int = PUBLIC_MODE) -> None:
    """Write and flush a new file that has mode from its creation. Its entry is not flushed."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(text.encode())
        file.flush()
        sync_file(file.fileno())


def replace_file(path: Path, content: str | bytes, mode: int = PUBLIC_MODE) -> None:
    """Replace path durably; a crash leaves either the previous or the new content."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    temporary_path = Path(temporary_name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            file.write(content.encode() if isinstance(content, str) else content)
            file.flush()
            sync_file(descriptor)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)
