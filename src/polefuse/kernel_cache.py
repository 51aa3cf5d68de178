"""A disk cache of compiled kernels whose failures cost only compilation time.

Numba's own cache raises if a file is truncated or cannot be written, and concurrent processes can
overwrite each other's index. Here each entry is one checksummed file, named by what it depends on.
"""

import contextlib
import fcntl
import functools
import hashlib
import io
import os
import pickle
import sys
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final

import llvmlite
import llvmlite.binding as llvm
import numba
import numpy as np
from numba.core.caching import NullCache
from numba.core.compiler import CompileResult
from numba.core.environment import Environment, lookup_environment
from numba.core.runtime import rtsys
from numba.core.serialize import dumps

_CHECKSUM_BYTES: Final = hashlib.sha256().digest_size
_TOOLCHAIN: Final = (
    sys.implementation.cache_tag,
    numba.__version__,
    llvmlite.__version__,
    np.__version__,
    bool(numba.config.BOUNDSCHECK),
)


def _rebuild_environment(module_name: str, constants: list[Any], name: str) -> Any:
    """Like Numba's, without importing the module, whose globals no machine code reads.

    Numba's implementation modules and SciPy, which they import, would take 25 MiB.
    """
    if (environment := lookup_environment(name)) is None:
        environment = Environment._memo[name] = Environment({"__name__": module_name})
        environment.consts[:], environment.env_name = constants, name
    return environment


class _EntryUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == (Environment.__module__, "_rebuild_env"):
            return _rebuild_environment
        return super().find_class(module, name)


class KernelCache(NullCache):  # type: ignore[misc]
    """The compiled forms of function. directory must be specific to the source that it uses."""

    def __init__(self, function: Callable[..., Any], directory: Path) -> None:
        self._function, self._directory = function, directory

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        """Return the CompileResult for signature, or None if it is absent or damaged."""
        # Cached machine code needs only the allocator's symbols, not the compiler's registries.
        rtsys.initialize(target_context)
        try:
            content = self._get_path(signature, target_context.codegen()).read_bytes()
        except OSError:
            return None
        checksum, payload = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
        if hashlib.sha256(payload).digest() != checksum:
            return None
        stored_signature, bitcode, state = _EntryUnpickler(io.BytesIO(payload)).load()
        if stored_signature != signature:  # types of equal names
            return None
        result = CompileResult._rebuild(target_context, *state)
        result.library._get_module_for_linking = functools.cache(
            lambda: llvm.parse_bitcode(zlib.decompress(bitcode))
        )
        return result

    def save_overload(self, signature: Any, result: Any) -> None:
        """Store result, unless it holds addresses of this process or cannot be written."""
        if result.library.has_dynamic_globals:
            return
        (name, kind, (machine_code, bitcode)), *state = result._reduce()
        # Numba parses a library's bitcode at each load, but needs only this symbol from it unless
        # another kernel is compiled that calls this one.
        symbol = f'define void @"{result.fndesc.llvm_cpython_wrapper_name}"() {{ ret void }}'
        library = name, kind, (machine_code, llvm.parse_assembly(symbol).as_bitcode())
        payload = dumps((signature, zlib.compress(bitcode), (library, *state)))
        path = self._get_path(signature, result.codegen)
        temporary_path = path.with_suffix(f".{os.getpid()}")
        with contextlib.suppress(OSError):
            try:
                path.parent.mkdir(parents=True, exist_ok=True)
                temporary_path.write_bytes(hashlib.sha256(payload).digest() + payload)
                temporary_path.replace(path)
            finally:
                temporary_path.unlink(missing_ok=True)

    def has_entry(self, signature: Any, target_context: Any) -> bool:
        return self._get_path(signature, target_context.codegen()).exists()

    @contextlib.contextmanager
    def lock_entry(self, signature: Any, target_context: Any) -> Iterator[None]:
        """Wait for another process that compiles this entry, and make later ones wait."""
        path = self._get_path(signature, target_context.codegen()).with_suffix(".lock")
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(OSError):
                path.parent.mkdir(parents=True, exist_ok=True)
                fcntl.flock(stack.enter_context(path.open("ab")), fcntl.LOCK_EX)
                stack.callback(path.unlink, missing_ok=True)
            yield

    def _get_path(self, signature: Any, code_generator: Any) -> Path:
        function = self._function
        key = (
            _TOOLCHAIN,
            code_generator.magic_tuple(),  # the processor and its features
            (function.__module__, function.__code__.co_firstlineno),
            dumps([cell.cell_contents for cell in function.__closure__ or ()]),
            signature,
        )
        digest = hashlib.sha256(repr(key).encode()).hexdigest()[:32]
        return self._directory / f"{function.__name__}-{digest}.kernel"
