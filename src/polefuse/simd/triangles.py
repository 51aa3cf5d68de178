"""Symmetric matrices, one per lane, whose lower triangles are stored by rows."""

from typing import Any

from numba import types
from numba.core import cgutils

from polefuse.simd.vectors import FLOAT_TYPE, LLVM_TYPES, define_intrinsic


@define_intrinsic
def add_outer_product(typing_context: Any, triangle: Any, values: Any, factor: Any) -> Any:
    """Add factor * values[i] * values[j] to each entry i, j. values is from allocate_rows.

    LLVM does not unroll the equivalent loops, which then take four times as long.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer_type = LLVM_TYPES[FLOAT_TYPE].as_pointer()
        target, source = (builder.bitcast(block, pointer_type) for block in arguments[:2])
        indices = map(cgutils.intp_t, range(values.word_count))
        vectors = [builder.load(builder.gep(source, [index])) for index in indices]
        for row, vector in enumerate(vectors):
            scaled = builder.fmul(vector, arguments[2])
            for other in vectors[: row + 1]:
                builder.store(
                    builder.fadd(builder.load(target), builder.fmul(scaled, other)), target
                )
                target = builder.gep(target, [cgutils.intp_t(1)])

    return types.none(triangle, values, FLOAT_TYPE), generate_code
