"""Importing optional dependencies."""

from collections.abc import Iterator
from contextlib import contextmanager

from polefuse.errors import InputError


@contextmanager
def require_extra(extra: str, project: str = ".") -> Iterator[None]:
    """Turn a failed import into one line that says how to install extra of project."""
    try:
        yield
    except ModuleNotFoundError as error:
        command = f'pip install "{project}[{extra}]"'
        raise InputError(
            f"{error.name} is not installed; in a clone of polefuse, run: {command}"
        ) from None
