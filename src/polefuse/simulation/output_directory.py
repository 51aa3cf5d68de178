"""Creation of a run's output directory, without overwriting anything but an earlier run."""

import contextlib
import fcntl
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from polefuse.errors import InputError
from polefuse.simulation.scenario import Scenario

DEFAULT_PARENT_DIRECTORY = Path("runs")
CLUSTER_FILE_NAME = "cluster.json"

# The scenario as played. The file also marks the directory as a run's, and holds its lock.
_SCENARIO_FILE_NAME = "resolved-scenario.json"
_OUTPUT_NAMES = (
    CLUSTER_FILE_NAME,
    "archive",
    "nodes",
    "records",
    "report.html",
    "report.json",
    "site",
    "summaries",
)


def check_output_directory(path: Path | None) -> None:
    """Raise InputError if path is in use or holds other files of a run's names. Change nothing."""
    if path is None:
        return
    with _convert_os_errors(path):
        try:
            with (path / _SCENARIO_FILE_NAME).open("r+b") as scenario_file:
                _lock_directory(path, scenario_file)
        except FileNotFoundError:
            for existing in filter(Path.exists, (path / name for name in _OUTPUT_NAMES)):
                message = f"--output: {existing} exists and is not from an earlier run"
                raise InputError(message) from None


@contextlib.contextmanager
def open_output_directory(path: Path | None, scenario: Scenario) -> Iterator[Path]:
    """Lock path, or a new directory under runs/, and remove an earlier run's files from it."""
    check_output_directory(path)
    with contextlib.ExitStack() as stack:
        with _convert_os_errors(path):
            path = _create_directory(path)
            scenario_file = stack.enter_context((path / _SCENARIO_FILE_NAME).open("ab", 0))
            _lock_directory(path, scenario_file)
            _remove_outputs(path)
            scenario_file.truncate(0)
            scenario_file.write(msgspec.json.format(msgspec.json.encode(scenario)))
        yield path


@contextlib.contextmanager
def _convert_os_errors(path: Path | None) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"--output: {error.filename or path}: {error.strerror}") from None


def _create_directory(path: Path | None) -> Path:
    if path is None:
        DEFAULT_PARENT_DIRECTORY.mkdir(exist_ok=True)
        prefix = time.strftime("%Y%m%d-%H%M%S-")
        return Path(tempfile.mkdtemp(prefix=prefix, dir=DEFAULT_PARENT_DIRECTORY))
    path.mkdir(parents=True, exist_ok=True)
    return path


def _lock_directory(path: Path, scenario_file: BinaryIO) -> None:
    try:
        fcntl.flock(scenario_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise InputError(f"--output: {path} is in use by another run") from None


def _remove_outputs(path: Path) -> None:
    for output_path in (path / name for name in _OUTPUT_NAMES):
        if output_path.is_dir() and not output_path.is_symlink():
            shutil.rmtree(output_path)
        else:
            output_path.unlink(missing_ok=True)
