"""Views and copies of contiguous memory. Copies are bounds-checked with NUMBA_BOUNDSCHECK=1."""

from typing import Any

from numba import types
from numba.core import cgutils
from numba.core.imputils import impl_ret_borrowed
from numba.extending import intrinsic


def _emit_address(
    context: Any, builder: Any, array_type: Any, array: Any, offset: Any, byte_count: Any
) -> Any:
    """Return the address of the byte_count bytes at offset in the memory of array."""
    if array_type.layout != "C":
        raise TypeError(f"expected a C-contiguous array, got {array_type}")
    fields = context.make_array(array_type)(context, builder, array)
    if context.enable_boundscheck:
        size = builder.mul(fields.nitems, fields.itemsize)
        is_outside = builder.or_(
            builder.icmp_unsigned(">", offset, size),
            builder.icmp_unsigned(">", byte_count, builder.sub(size, offset)),
        )
        with cgutils.if_unlikely(builder, is_outside):
            context.call_conv.return_user_exc(builder, IndexError, ("a byte is out of bounds",))
    return builder.gep(builder.bitcast(fields.data, cgutils.voidptr_t), [offset])


@intrinsic  # type: ignore[untyped-decorator]
def copy_memory(typing_context: Any, source: Any, target: Any, offset: Any) -> Any:
    """Copy the bytes of source to those of target from offset, and return the offset after them.

    The arrays may overlap. A loop would be compiled into hundreds of instructions at each use.
    """

    def emit_copy(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        fields = context.make_array(source)(context, builder, values[0])
        item_bytes = context.get_abi_sizeof(context.get_data_type(source.dtype))
        byte_count = builder.mul(fields.nitems, cgutils.intp_t(item_bytes))
        start = _emit_address(context, builder, source, values[0], cgutils.intp_t(0), byte_count)
        destination = _emit_address(context, builder, target, values[1], values[2], byte_count)
        cgutils.raw_memmove(builder, destination, start, byte_count, 1)
        return builder.add(values[2], byte_count)

    return types.intp(source, target, types.intp), emit_copy


@intrinsic  # type: ignore[untyped-decorator]
def view_buffer(typing_context: Any, buffer: Any, dtype: Any) -> Any:
    """Return np.frombuffer(buffer, dtype), which a kernel without allocation cannot call."""
    result = types.Array(dtype.dtype, 1, "C", readonly=not buffer.mutable)

    def emit_view(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        source = context.make_array(buffer)(context, builder, values[0])
        view = context.make_array(result)(context, builder)
        item_bytes = cgutils.intp_t(context.get_abi_sizeof(context.get_data_type(result.dtype)))
        count = builder.udiv(builder.mul(source.nitems, source.itemsize), item_bytes)
        data = builder.bitcast(source.data, view.data.type)
        context.populate_array(
            view,
            data=data,
            shape=[count],
            strides=[item_bytes],
            itemsize=item_bytes,
            meminfo=source.meminfo,
        )
        return impl_ret_borrowed(context, builder, result, view._getvalue())

    return result(buffer, dtype), emit_view
