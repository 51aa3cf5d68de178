"""Calls from kernels to C functions."""

import ctypes
from typing import Any

import llvmlite.binding
from numba import types
from numba.extending import intrinsic


def declare_function(name: str, function: Any, argument_count: int) -> Any:
    """Make the ctypes function, from integers or pointers to an int, callable from kernels.

    Cached machine code refers to it by name, so its address may differ in each process.
    """
    symbol = f"polefuse_{name}"
    llvmlite.binding.add_symbol(symbol, ctypes.cast(function, ctypes.c_void_p).value)
    signature = types.intc(*[types.intp] * argument_count)
    return types.ExternalFunction(symbol, signature)


@intrinsic  # type: ignore[untyped-decorator]
def load_pointer(typing_context: Any, address: Any) -> Any:
    """Return the pointer that is stored at the integer address."""

    def emit_load(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(builder.inttoptr(arguments[0], arguments[0].type.as_pointer()))

    return types.intp(types.intp), emit_load
