"""Numba compilation with a disk cache that is invalidated by changes to imported modules."""

import contextlib
import functools
import gc
import hashlib
import os
import re
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import platformdirs
from numba.core.compiler_lock import global_compiler_lock

from polefuse.kernel_cache import KernelCache
from polefuse.kernel_libraries import InternalKernelCompiler, KernelCompiler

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
_IS_CACHE_REQUIRED = ContextVar("is_cache_required", default=False)


class KernelNotCachedError(Exception):
    """A kernel would be compiled inside require_cached_kernels."""


@contextlib.contextmanager
def require_cached_kernels() -> Iterator[None]:
    """Make a kernel that the cache lacks raise KernelNotCachedError instead of compiling."""
    token = _IS_CACHE_REQUIRED.set(True)
    try:
        yield
    finally:
        _IS_CACHE_REQUIRED.reset(token)


def is_cache_writable() -> bool:
    """Create the cache directory if necessary, and return whether kernels can be stored in it."""
    with contextlib.suppress(OSError):
        _CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    return _CACHE_DIRECTORY.is_dir() and os.access(_CACHE_DIRECTORY, os.W_OK)


@contextlib.contextmanager
def _defer_garbage_collection() -> Iterator[None]:
    """The compiler allocates millions of long-lived objects, which each collection would visit."""
    thresholds = gc.get_threshold()
    gc.set_threshold(200_000, 50, 100)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


@functools.cache
def _scan_source(source_path: str) -> tuple[bytes, list[str]]:
    """Return the file's digest, and the paths of the polefuse modules that it imports."""
    source = Path(source_path).read_text(encoding="utf-8")
    modules = _PACKAGE_IMPORT.findall(source)
    paths = (_PACKAGE_DIRECTORY / f"{module.replace('.', '/')}.py" for module in modules)
    return hashlib.sha256(source.encode()).digest(), [str(path) for path in paths if path.is_file()]


@functools.cache
def _hash_sources(source_path: str) -> str:
    """Hash source_path and every polefuse module that it imports, transitively."""
    paths, digest = [source_path], hashlib.sha256()
    for path in paths:
        source_digest, imported_paths = _scan_source(path)
        digest.update(source_digest)
        paths.extend(found for found in imported_paths if found not in paths)
    return digest.hexdigest()[:16]


def _compile_function(function: Function, **options: Any) -> Function:
    # The machine code contains callees and constants from other files, which the hash covers.
    source_hash = _hash_sources(function.__code__.co_filename)
    options |= {"nogil": True, "pipeline_class": KernelCompiler}
    dispatcher = numba.njit(**options, **_OPTIONS)(function)
    cache = dispatcher._cache = KernelCache(function, _CACHE_DIRECTORY / source_hash)
    load_or_compile, context = dispatcher.compile, dispatcher.targetctx

    def compile_once(signature: Any) -> Any:
        if signature in dispatcher.overloads:
            return load_or_compile(signature)
        # Threads must take the compiler's lock before the entry's lock, or they can deadlock.
        with global_compiler_lock, _defer_garbage_collection():
            if cache.has_entry(signature, context):
                return load_or_compile(signature)
            if _IS_CACHE_REQUIRED.get():
                raise KernelNotCachedError(function.__qualname__)
            with cache.lock_entry(signature, context):
                return load_or_compile(signature)

    dispatcher.compile = compile_once
    return cast(Function, dispatcher)


def kernel(function: Function) -> Function:
    """Compile function with Numba on its first call. Array indices are not bounds-checked."""
    return _compile_function(function, inline="never")


def inline_kernel(function: Function) -> Function:
    """Compile function like kernel, and inline it into the kernels that call it."""
    return _compile_function(function, inline="always")


def nonallocating_kernel(function: Function) -> Function:
    """Compile function like kernel. It can neither allocate nor return an array.

    It counts no references, which saves an allocation per argument and atomic updates per slice.
    """
    return _compile_function(function, inline="never", _nrt=False)


def internal_kernel(function: Function) -> Function:
    """Compile function for calls from other kernels only, which takes less time than kernel.

    It counts no references, so it can neither allocate nor return an array.
    """
    options = {"no_cpython_wrapper": True, "_nrt": False, "forceinline": True}
    compile_function = numba.njit(pipeline_class=InternalKernelCompiler, **options, **_OPTIONS)
    return cast(Function, compile_function(function))
