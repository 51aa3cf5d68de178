"""The formats of a release keep their fingerprints, and its archive gives the same counts."""

import json
from pathlib import Path

import pytest

from tests.support.archives import extract_archive
from tests.support.fork_server import COMMAND, run_process

DIRECTORY = Path(__file__).parent


@pytest.fixture(params=["0.4.0", "0.4.1"])
def release_directory(request, tmp_path):
    extract_archive(DIRECTORY / f"release-{request.param}.tar.xz", tmp_path)
    return tmp_path


def test_released_format_is_not_recorded_again(release_directory):
    released = json.loads((release_directory / "formats.json").read_text())
    assert released.items() <= json.loads((DIRECTORY.parent / "formats.json").read_text()).items()


def test_released_archive_gives_the_same_counts(release_directory):
    options = release_directory / "archive", "--bin=total", "--time-zone=UTC"
    expected = (release_directory / "counts.csv").read_text()
    assert run_process([*COMMAND, "counts", *options]).stdout.splitlines() == expected.splitlines()
