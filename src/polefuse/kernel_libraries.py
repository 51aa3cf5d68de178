"""Numba pipelines that omit LLVM work whose result is never used. See journal/compilation-time.md.

Numba optimizes every function and generates its machine code, and then does both again for each
caller into which it inlines the function.
"""

from typing import Any, Final

import llvmlite.binding as llvm
from llvmlite import ir
from numba.core import cgutils
from numba.core.codegen import JITCodeLibrary
from numba.core.compiler import Compiler
from numba.core.pythonapi import PythonAPI

_ENVIRONMENT_PREFIX: Final = "_ZN08NumbaEnv"
_emit_unpickling: Final = PythonAPI.unserialize


def _emit_cached_unpickling(api: Any, pickled: Any) -> Any:
    """Like _emit_unpickling, but keep the object in a static variable after the first call.

    Numba calls a Python function to look up the class of every array that a kernel returns.
    """
    if not isinstance(pickled, ir.GlobalVariable):
        return _emit_unpickling(api, pickled)
    builder, name = api.builder, f"{pickled.name}.object"
    if (variable := builder.module.globals.get(name)) is None:
        variable = cgutils.add_global_variable(builder.module, api.pyobj, name)
        variable.linkage, variable.initializer = "internal", api.get_null_object()
    with cgutils.if_unlikely(builder, cgutils.is_null(builder, builder.load(variable))):
        builder.store(_emit_unpickling(api, pickled), variable)
    api.incref(builder.load(variable))  # It ignores the null pointer of a failure.
    return builder.load(variable)


PythonAPI.unserialize = _emit_cached_unpickling


class _KernelLibrary(JITCodeLibrary):  # type: ignore[misc]
    def _optimize_functions(self, module: Any) -> None:
        """Like the base class, which also builds a pass manager for each mere declaration."""
        module.data_layout = self._codegen._data_layout
        for function in module.functions:
            if not function.is_declaration:
                pass_manager, pass_builder = self._codegen._function_pass_manager()
                pass_manager.run(function, pass_builder)


class _InternalLibrary(_KernelLibrary):
    """Holds LLVM code for its callers to link, and no machine code."""

    def _optimize_final_module(self) -> None:
        """The calling kernel's module passes cover this code."""

    def _finalize_final_module(self) -> None:
        self._finalize_dynamic_globals()
        # Numba stores a pointer in each function's environment variable, which must be loaded.
        module = llvm.parse_assembly(str(self._codegen._create_empty_module(self.name)))
        definitions = (
            f'@"{variable.name}" = common global ptr null\n'
            for variable in self._final_module.global_variables
            if variable.name.startswith(_ENVIRONMENT_PREFIX)
            and not self._codegen._engine.is_symbol_defined(variable.name)
        )
        module.link_in(llvm.parse_assembly("".join(definitions)))
        self._codegen._add_module(module)
        self._codegen._engine.finalize_object()
        self._finalized = True


class KernelCompiler(Compiler):  # type: ignore[misc]
    """The pipeline of a function that Python can call."""

    library_class = _KernelLibrary

    def compile_extra(self, function: Any) -> Any:
        codegen = self.state.targetctx.codegen()
        self.state.library = self.library_class(codegen, function.__qualname__)
        self.state.library.enable_object_caching()
        return super().compile_extra(function)


class InternalKernelCompiler(KernelCompiler):
    """The pipeline of a function that only kernels call."""

    library_class = _InternalLibrary
