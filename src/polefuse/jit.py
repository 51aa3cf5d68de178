"""Numba compilation with a disk cache that is invalidated by changes to imported modules."""

import functools
import hashlib
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import platformdirs

from polefuse.kernel_cache import KernelCache

Function = TypeVar("Function", bound=Callable[..., Any])

_PACKAGE_DIRECTORY = Path(__file__).parent
_PACKAGE_IMPORT = re.compile(r"^from polefuse\.([\w.]+) import", re.MULTILINE)
_NUMBA_CONFIG: Any = numba.config
_CACHE_DIRECTORY = Path(_NUMBA_CONFIG.CACHE_DIR or platformdirs.user_cache_dir("polefuse"))
# Allows vectorized reductions and fused multiply-add, and preserves NaN and infinity.
_FASTMATH_FLAGS = {"reassoc", "contract", "arcp", "nsz", "afn"}
_OPTIONS: dict[str, Any] = {
    "error_model": "numpy",
    "fastmath": _FASTMATH_FLAGS,
    "no_cfunc_wrapper": True,
}


@functools.cache
def _list_imported_paths(source_path: Path) -> list[Path]:
    modules = _PACKAGE_IMPORT.findall(source_path.read_text(encoding="utf-8"))
    paths = (_PACKAGE_DIRECTORY / f"{module.replace('.', '/')}.py" for module in modules)
    return [path for path in paths if path.is_file()]


@functools.cache
def _hash_sources(source_path: Path) -> str:
    """Hash source_path and every polefuse module that it imports, transitively."""
    paths = [source_path]
    for path in paths:
        paths.extend(found for found in _list_imported_paths(path) if found not in paths)
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()[:16]


def _compile_function(function: Function, inline: str) -> Function:
    # The machine code contains callees and constants from other files, which the hash covers.
    source_hash = _hash_sources(Path(function.__code__.co_filename))
    dispatcher = numba.njit(nogil=True, inline=inline, **_OPTIONS)(function)
    dispatcher._cache = KernelCache(function, _CACHE_DIRECTORY / source_hash)
    return cast(Function, dispatcher)


def kernel(function: Function) -> Function:
    """Compile function with Numba on its first call. Array indices are not bounds-checked."""
    return _compile_function(function, inline="never")


def inline_kernel(function: Function) -> Function:
    """Compile function like kernel, and inline it into the kernels that call it."""
    return _compile_function(function, inline="always")


def internal_kernel(function: Function) -> Function:
    """Compile function for calls from other kernels only, which takes less time than kernel.

    It counts no references, so it can neither allocate nor return an array.
    """
    compile_function = numba.njit(no_cpython_wrapper=True, _nrt=False, forceinline=True, **_OPTIONS)
    return cast(Function, compile_function(function))
