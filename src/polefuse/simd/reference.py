"""Passes many arrays to a kernel as one pointer.

Numba inspects every array of a NamedTuple argument on each call, which takes 20 to 60 us for a few
structured arrays when the caches are cold.
"""

from typing import Any

from numba import types
from numba.experimental import structref

from polefuse.jit import kernel


@structref.register
class _ReferenceType(types.StructRef):  # type: ignore[misc]
    pass


class Reference(structref.StructRefProxy):  # type: ignore[misc]
    """A NamedTuple of arrays behind one pointer."""

    value: Any  # readable inside kernels only
    # Each call of a kernel reads this twice. The base class's property is a Python function.
    _numba_type_ = structref.StructRefProxy._type


structref.define_proxy(Reference, _ReferenceType, ["value"])


@kernel
def create_reference(value: Any) -> Reference:
    """Return a reference that shares the arrays of value."""
    return Reference(value)
