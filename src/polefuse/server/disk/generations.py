"""The generation of each replica's directory, which only `polefuse site restore` changes.

The file is in the replica's directory, so that it moves with the results. A directory without one
is of the initial generation.
"""

from pathlib import Path
from typing import Final

from polefuse.config.files import replace_file
from polefuse.config.site import describe_generation
from polefuse.errors import InputError
from polefuse.storage.file_system import LocalFileSystem
from polefuse.storage.history_files import find_file_frames
from polefuse.storage.replica_directory import read_history_id
from polefuse.storage.values import NO_HISTORY
from polefuse.storage.vote_log import VOTE_FILE_NAMES

GENERATION_FILE_NAME: Final = "generation"


def read_generation(sector_path: Path) -> str:
    """Return the generation that the directory names."""
    try:
        return (sector_path / GENERATION_FILE_NAME).read_text("ascii", "replace").strip()
    except FileNotFoundError:
        return ""


def write_generation(sector_path: Path, generation: str) -> None:
    """Make the directory one of generation, durably."""
    if read_generation(sector_path) != generation:
        replace_file(sector_path / GENERATION_FILE_NAME, f"{generation}\n")


def has_history(sector_path: Path) -> bool:
    """Return whether the directory holds a result, or votes that belong to a history."""
    if any(find_file_frames(path.name) for path in sector_path.iterdir()):
        return True
    names = [name for name in VOTE_FILE_NAMES if (sector_path / name).exists()]
    file_system = LocalFileSystem(sector_path)
    return any(read_history_id(file_system, name) != NO_HISTORY for name in names)


def claim_sector_directory(sector_path: Path, generation: str) -> None:
    """Prepare the directory for a replica. Raise InputError if it has another generation's data."""
    if (found := read_generation(sector_path)) != generation:
        if has_history(sector_path):
            raise InputError(
                f"{sector_path} is of {describe_generation(found)}, not of "
                f"{describe_generation(generation)}; move it out of the data directory"
            )
        write_generation(sector_path, generation)
