import errno
import gc
import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

from polefuse import jit


def add_one(value):
    return value + 1


def count_cache_hits():
    """Call add_one as a new process would."""
    compiled = jit.kernel(add_one)
    assert (compiled(1), compiled(0.5)) == (2, 1.5)
    return compiled.stats.cache_hits.total()


@pytest.fixture(autouse=True)
def cache_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(jit, "_CACHE_DIRECTORY", tmp_path / "cache")
    return tmp_path / "cache"


@pytest.mark.parametrize(
    "damage_content",
    [
        lambda content: b"",
        lambda content: content[: len(content) // 2],
        lambda content: content[:1024] + bytes(1024) + content[2048:],
    ],
)
def test_damaged_entries_are_compiled_and_stored_again(cache_directory, damage_content):
    assert count_cache_hits() == 0
    for path in cache_directory.rglob("*.kernel"):
        path.write_bytes(damage_content(path.read_bytes()))
    assert [count_cache_hits(), count_cache_hits()] == [0, 2]


def test_kernel_runs_if_the_directory_cannot_be_created(cache_directory):
    cache_directory.touch()
    assert [count_cache_hits(), count_cache_hits()] == [0, 0]


def test_full_disk_leaves_no_partial_entry(cache_directory, monkeypatch):
    def fail_write(path, content):
        path.touch()
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(Path, "write_bytes", fail_write)
    assert count_cache_hits() == 0
    assert [path for path in cache_directory.rglob("*") if path.is_file()] == []


class Pair(NamedTuple):
    first: object
    second: object


def build_pair(count):
    if count < 0:
        raise ValueError("count is negative")
    return Pair(np.zeros(count), count)


def test_calls_keep_the_reference_counts_of_the_classes_of_their_results():
    for _ in range(2):  # compiled, and then loaded from the cache
        compiled = jit.kernel(build_pair)
        assert type(compiled(1)) is Pair
        gc.collect()
        reference_count = sys.getrefcount(Pair)
        for _ in range(100):
            assert type(compiled(2).first) is np.ndarray
            with pytest.raises(ValueError, match="count is negative"):
                compiled(-1)
        final_count = sys.getrefcount(Pair)
        assert final_count == reference_count
