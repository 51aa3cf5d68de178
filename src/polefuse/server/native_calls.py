"""Calls from kernels to C functions whose arguments are all integers or pointers."""

import ctypes
from typing import Any

import llvmlite.binding
from numba import types


def declare_function(name: str, function: Any, argument_count: int) -> Any:
    """Make the ctypes function, which returns an int, callable from kernels.

    Cached machine code refers to it by name, so its address may differ in each process.
    """
    symbol = f"polefuse_{name}"
    llvmlite.binding.add_symbol(symbol, ctypes.cast(function, ctypes.c_void_p).value)
    signature = types.intc(*[types.intp] * argument_count)
    return types.ExternalFunction(symbol, signature)
