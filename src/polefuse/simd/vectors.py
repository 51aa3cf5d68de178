"""A Numba type for LANE_COUNT float32, int32 or bool values, and its operators.

Arithmetic, comparisons, abs, min, max and math.sqrt work lane by lane, and a scalar operand is
broadcast. LLVM maps each operation to the widest registers of the host.
"""

import functools
import math
import operator
from collections.abc import Callable
from typing import Any, Final, TypeAlias

import numba.extending
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.codegen import get_host_cpu_features
from numba.core.typing.templates import AbstractTemplate, infer_global

LANE_COUNT: Final = 16
IS_VECTOR_ONE_REGISTER: Final = "+avx512f" in get_host_cpu_features()

# A vector exists inside kernels only. Mask is a vector of bool.
Vector: TypeAlias = Any
Mask: TypeAlias = Any
# A scalar or a vector. Numba compiles a kernel once for each that it is called with.
Value: TypeAlias = Any


class VectorType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any) -> None:
        self.dtype = dtype
        super().__init__(f"Vector({dtype})")

    def unify(self, context: Any, other: Any) -> Any:
        """Let a variable start as a scalar and continue as a vector."""
        return promote_types(self, other)

    def can_convert_from(self, context: Any, other: Any) -> Any:
        return numba.core.typeconv.Conversion.safe if promote_types(self, other) == self else None


# In order of promotion.
MASK_TYPE, INTEGER_TYPE, FLOAT_TYPE = map(VectorType, (types.boolean, types.int32, types.float32))
LLVM_TYPES: Final = {
    MASK_TYPE: ir.VectorType(ir.IntType(1), LANE_COUNT),
    INTEGER_TYPE: ir.VectorType(ir.IntType(32), LANE_COUNT),
    FLOAT_TYPE: ir.VectorType(ir.FloatType(), LANE_COUNT),
}
_SCALAR_KINDS: Final = (types.Boolean, types.Integer, types.Float)


@numba.extending.register_model(VectorType)
class _VectorModel(numba.extending.models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector_type: VectorType) -> None:
        super().__init__(manager, vector_type, LLVM_TYPES[vector_type])


def define_intrinsic(definition: Callable[..., Any]) -> Callable[..., Any]:
    """Decorate a function that maps argument types to a signature and a code generator."""
    function: Callable[..., Any] = numba.extending.intrinsic(prefer_literal=True)(definition)
    return function


def promote_types(*operands: Any) -> Any:
    """Return the narrowest vector type for the scalar or vector operands, or None for others."""
    elements = [item.dtype if isinstance(item, VectorType) else item for item in operands]
    if not all(isinstance(element, _SCALAR_KINDS) for element in elements):
        return None
    return [
        vector_type
        for vector_type, kind in zip(LLVM_TYPES, _SCALAR_KINDS, strict=True)
        if any(isinstance(element, kind) for element in elements)
    ][-1]


def emit_call(builder: Any, name: str, return_type: Any, *arguments: Any) -> Any:
    """Call the LLVM intrinsic name."""
    function_type = ir.FunctionType(return_type, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments)


def emit_shuffle(builder: Any, first: Any, second: Any, lanes: list[int]) -> Any:
    """Select lanes from the concatenation of first and second."""
    indices = ir.Constant(ir.VectorType(ir.IntType(32), len(lanes)), lanes)
    return builder.shuffle_vector(first, second, indices)


def _emit_broadcast(context: Any, builder: Any, source: Any, target: Any, value: Any) -> Any:
    element = context.cast(builder, value, source, target.dtype)
    vector = builder.insert_element(LLVM_TYPES[target](None), element, cgutils.int32_t(0))
    return builder.shuffle_vector(vector, vector, LLVM_TYPES[INTEGER_TYPE](None))


def _emit_conversion(context: Any, builder: Any, source: Any, target: Any, value: Any) -> Any:
    convert = {
        (MASK_TYPE, INTEGER_TYPE): builder.zext,
        (MASK_TYPE, FLOAT_TYPE): builder.uitofp,
        (INTEGER_TYPE, FLOAT_TYPE): builder.sitofp,
        (FLOAT_TYPE, INTEGER_TYPE): builder.fptosi,
    }[source, target]
    return convert(value, LLVM_TYPES[target])


def _register_operation(
    functions: list[Any],
    operand_count: int,
    narrowest_type: VectorType,
    emit: Callable[..., Any],
    result_type: VectorType | None = None,
) -> None:
    """Implement functions as emit(builder, is_float, *operands), after promoting the operands."""

    def resolve_types(self: Any, operands: Any, keywords: Any) -> Any:
        if len(operands) != operand_count or VectorType not in map(type, operands):
            return None
        common = promote_types(narrowest_type, *operands)
        return common and (result_type or common)(*[common] * operand_count)

    def generate_code(context: Any, builder: Any, signature: Any, operands: Any) -> Any:
        return emit(builder, signature.args[0] == FLOAT_TYPE, *operands)

    for function in functions:
        infer_global(function)(type("Template", (AbstractTemplate,), {"generic": resolve_types}))
        numba.extending.lower_builtin(function, *[VectorType] * operand_count)(generate_code)


def _register_arithmetic(name: str, narrowest_type: VectorType, instruction: str) -> None:
    def emit(builder: Any, is_float: bool, left: Any, right: Any) -> Any:
        return getattr(builder, "f" * is_float + instruction)(left, right)

    functions = [getattr(operator, f"__{prefix}{name}__") for prefix in ("", "i")]
    _register_operation(functions, 2, narrowest_type, emit)


def _register_comparison(function: Any, symbol: str, extremum: Any = None) -> None:
    def emit_comparison(builder: Any, is_float: bool, left: Any, right: Any) -> Any:
        return (builder.fcmp_ordered if is_float else builder.icmp_signed)(symbol, left, right)

    def emit_extremum(builder: Any, is_float: bool, left: Any, right: Any) -> Any:
        return builder.select(emit_comparison(builder, is_float, right, left), right, left)

    _register_operation([function], 2, INTEGER_TYPE, emit_comparison, MASK_TYPE)
    if extremum:
        _register_operation([extremum], 2, INTEGER_TYPE, emit_extremum)


def _register_float_function(function: Any, name: str) -> None:
    def emit(builder: Any, is_float: bool, value: Any) -> Any:
        return emit_call(builder, f"llvm.{name}.v{LANE_COUNT}f32", value.type, value)

    _register_operation([function], 1, FLOAT_TYPE, emit)


class _PowerTemplate(AbstractTemplate):  # type: ignore[misc]
    prefer_literal = True

    def generic(self, operands: Any, keywords: Any) -> Any:
        base, exponent = operands
        is_constant = isinstance(exponent, types.IntegerLiteral) and exponent.literal_value > 0
        return base(base, exponent) if isinstance(base, VectorType) and is_constant else None


def _emit_power(context: Any, builder: Any, signature: Any, operands: Any) -> Any:
    multiply = builder.fmul if signature.args[0] == FLOAT_TYPE else builder.mul
    return functools.reduce(multiply, [operands[0]] * signature.args[1].literal_value)


def _register_operators() -> None:
    infer_global(operator.pow)(_PowerTemplate)
    numba.extending.lower_builtin(operator.pow, VectorType, types.IntegerLiteral)(_emit_power)
    for scalar_kind in _SCALAR_KINDS:
        numba.extending.lower_cast(scalar_kind, VectorType)(_emit_broadcast)
    numba.extending.lower_cast(VectorType, VectorType)(_emit_conversion)
    for name in ("add", "sub", "mul"):
        _register_arithmetic(name, INTEGER_TYPE, name)
    _register_arithmetic("truediv", FLOAT_TYPE, "div")
    _register_arithmetic("lshift", INTEGER_TYPE, "shl")
    _register_arithmetic("rshift", INTEGER_TYPE, "lshr")  # shifts zeros in, unlike Python
    for name, instruction in (("and", "and_"), ("or", "or_"), ("xor", "xor")):
        _register_arithmetic(name, MASK_TYPE, instruction)
    _register_comparison(operator.lt, "<", min)
    _register_comparison(operator.gt, ">", max)
    for name, symbol in (("le", "<="), ("ge", ">="), ("eq", "=="), ("ne", "!=")):
        _register_comparison(getattr(operator, name), symbol)
    for function, name in ((abs, "fabs"), (math.sqrt, "sqrt"), (math.floor, "floor")):
        _register_float_function(function, name)
    _register_operation([operator.neg], 1, FLOAT_TYPE, lambda builder, _, x: builder.fneg(x))
    _register_operation([operator.invert], 1, MASK_TYPE, lambda builder, _, x: builder.not_(x))


_register_operators()


@define_intrinsic
def select_lanes(typing_context: Any, mask: Any, if_true: Any, if_false: Any) -> Any:
    """Return if_true where mask is set and if_false elsewhere. Three scalars give a scalar."""
    if VectorType in map(type, (mask, if_true, if_false)):
        mask, result = MASK_TYPE, promote_types(if_true, if_false)
    else:
        mask = types.boolean
        result = typing_context.unify_types(types.unliteral(if_true), types.unliteral(if_false))
    return result(mask, result, result), lambda _, builder, __, values: builder.select(*values)


@define_intrinsic
def convert_to_floats(typing_context: Any, value: Any) -> Any:
    """Return a scalar or a vector as a float32 vector."""
    return FLOAT_TYPE(FLOAT_TYPE), lambda _, builder, __, values: values[0]


@define_intrinsic
def convert_to_int32(typing_context: Any, value: Any) -> Any:
    """Truncate a scalar or a vector to int32. A wider integer wraps around."""
    result = INTEGER_TYPE if isinstance(value, VectorType) else types.int32

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return context.cast(builder, values[0], value, result)

    return result(value), generate_code


@define_intrinsic
def reinterpret_bits(typing_context: Any, vector: Any) -> Any:
    """Return the bits of a float32 vector as int32, or those of an int32 vector as float32."""
    result = {FLOAT_TYPE: INTEGER_TYPE, INTEGER_TYPE: FLOAT_TYPE}[vector]
    llvm_type = LLVM_TYPES[result]
    return result(vector), lambda _, builder, __, values: builder.bitcast(values[0], llvm_type)


@define_intrinsic
def get_lane_indices(typing_context: Any) -> Any:
    """Return the vector 0, 1, ..., LANE_COUNT - 1."""
    return INTEGER_TYPE(), lambda *_: LLVM_TYPES[INTEGER_TYPE](list(range(LANE_COUNT)))


@define_intrinsic
def sum_lanes(typing_context: Any, vector: Any) -> Any:
    """Return the sum of all lanes."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        name, zero = f"llvm.vector.reduce.fadd.v{LANE_COUNT}f32", ir.FloatType()(0)
        return emit_call(builder, name, zero.type, zero, values[0])

    return types.float32(FLOAT_TYPE), generate_code


@define_intrinsic
def pack_mask(typing_context: Any, mask: Any) -> Any:
    """Return an integer whose bit i is lane i of mask."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.zext(builder.bitcast(values[0], ir.IntType(LANE_COUNT)), ir.IntType(64))

    return types.int64(MASK_TYPE), generate_code


@define_intrinsic
def find_lowest_bit(typing_context: Any, bits: Any) -> Any:
    """Return the index of the lowest set bit of an int64, or 64 if it is 0."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.cttz(values[0], cgutils.false_bit)

    return types.int64(types.int64), generate_code
