"""The two fitted networks: a recurrent one per slot, and a feed-forward one per hazard pair."""

import base64
import binascii
import math
from collections.abc import Mapping
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.errors import InputError
from polefuse.fusion.geometry import clip_magnitude, saturate_value
from polefuse.fusion.pair_features import PAIR_FEATURE_DTYPE, PAIR_OUTPUT_COUNT
from polefuse.fusion.slots import FEATURE_DTYPE, OUTPUT_DTYPE
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, allocate_rows, slice_columns, view_columns
from polefuse.simd.lanes import add_pair_products
from polefuse.simd.vectors import (
    IS_VECTOR_ONE_REGISTER,
    Vector,
    convert_to_floats,
    reinterpret_bits,
)

Matrix = NDArray[np.float32]

FEATURE_COUNT: Final = FEATURE_DTYPE.itemsize // 4
OUTPUT_COUNT: Final = OUTPUT_DTYPE.itemsize // 4
PAIR_FEATURE_COUNT: Final = PAIR_FEATURE_DTYPE.itemsize // 4
HIDDEN_WIDTH: Final = 64
MEMORY_WIDTH: Final = 32
PAIR_WIDTH: Final = 48
# This many independent sums hide the latency of a multiply-add, and fit in registers.
_TILE_WIDTH: Final = 8 if IS_VECTOR_ONE_REGISTER else 4
# Kernels multiply int16 values, two per lane, which takes half the time of float32. An input has
# this many steps per unit, and saturates at 32.
_INPUT_SCALE: Final = 1024
_MAX_INT16: Final = 2**15 - 1
# A float32 of this size has a resolution of 1, so its low bits hold a rounded integer.
_ROUNDING_OFFSET: Final = 1.5 * 2**23
_JOINED_WIDTH: Final = HIDDEN_WIDTH + MEMORY_WIDTH
_ACTIVATION_WIDTH: Final = max(HIDDEN_WIDTH, 2 * MEMORY_WIDTH)
_MAX_PAIR_COUNT: Final = (max(FEATURE_COUNT, PAIR_FEATURE_COUNT, _JOINED_WIDTH) + 1) // 2


class Networks(NamedTuple):
    """Each layer is [input + 1, output], with the bias in its last row."""

    slot_input: Matrix
    slot_memory: Matrix  # update gates, then candidate values
    slot_hidden: Matrix
    slot_output: Matrix
    pair_input: Matrix
    pair_hidden: Matrix
    pair_output: Matrix


LAYER_SHAPES: Final = {
    "slot_input": (FEATURE_COUNT + 1, HIDDEN_WIDTH),
    "slot_memory": (HIDDEN_WIDTH + MEMORY_WIDTH + 1, 2 * MEMORY_WIDTH),
    "slot_hidden": (HIDDEN_WIDTH + MEMORY_WIDTH + 1, HIDDEN_WIDTH),
    "slot_output": (HIDDEN_WIDTH + 1, OUTPUT_COUNT),
    "pair_input": (PAIR_FEATURE_COUNT + 1, PAIR_WIDTH),
    "pair_hidden": (PAIR_WIDTH + 1, PAIR_WIDTH),
    "pair_output": (PAIR_WIDTH + 1, PAIR_OUTPUT_COUNT),
}


def encode_networks(networks: Networks) -> dict[str, str]:
    """Return each layer as base64 of little-endian float16, for a bundle's JSON parameters."""
    return {
        name: base64.b64encode(np.asarray(layer, "<f2").tobytes()).decode("ascii")
        for name, layer in networks._asdict().items()
    }


def decode_networks(encoded: Mapping[str, Any] | None) -> Networks:
    """Invert encode_networks. None gives zero weights, which leave the filter uncorrected."""
    if encoded is None:
        return Networks(*(np.zeros(shape, np.float32) for shape in LAYER_SHAPES.values()))
    layers = []
    for name, shape in LAYER_SHAPES.items():
        message = f"the bundle's fusion network layer {name!r} is not {shape} finite float16 values"
        try:
            content = base64.b64decode(msgspec.convert(encoded, dict[str, str])[name])
            layers.append(np.frombuffer(content, "<f2").reshape(shape).astype(np.float32))
        except (KeyError, ValueError, binascii.Error, msgspec.ValidationError) as error:
            raise InputError(message) from error
        if not np.isfinite(layers[-1]).all():
            raise InputError(message)
    return Networks(*layers)


def _tile_layer(layer: Matrix) -> Matrix:
    padded = np.pad(layer, ((0, 0), (0, -layer.shape[1] % _TILE_WIDTH)))
    weights = np.pad(padded[:-1], ((0, (len(layer) - 1) % 2), (0, 0)))
    # The int16 weights of a column add up to less than 2 ** 16, so no int32 sum can overflow.
    magnitudes = np.maximum(abs(weights).max(axis=0), abs(weights).sum(axis=0) / 1.99)
    steps = np.maximum(magnitudes / _MAX_INT16, np.float32(1e-20))
    integers = np.rint(weights / steps).astype(np.int32)
    pairs = (integers[::2] & 0xFFFF | integers[1::2] << 16).view(np.float32)
    rows = np.vstack([pairs, steps / _INPUT_SCALE, padded[-1]])
    return rows.reshape(len(rows), -1, _TILE_WIDTH).transpose(1, 0, 2).copy()


def tile_networks(networks: Networks) -> Networks:
    """Return each layer as [tile, row, _TILE_WIDTH], the order in which kernels read it.

    The rows are the bits of the int16 weights of two inputs each, then a scale and the bias.
    """
    return Networks(*map(_tile_layer, networks))


@internal_kernel
def _round_input(value: Vector) -> Vector:
    value = clip_magnitude(value, _MAX_INT16 / _INPUT_SCALE)
    return reinterpret_bits(value * _INPUT_SCALE + _ROUNDING_OFFSET)


@internal_kernel
def _pack_inputs(values: Block, count: int, out: Block) -> None:
    """Write the first count values to out as pairs of int16."""
    for pair in range((count + 1) // 2):
        high = _round_input(values[min(2 * pair + 1, count - 1)])
        out[pair] = reinterpret_bits(_round_input(values[2 * pair]) & 0xFFFF | high << 16)


@internal_kernel
def _apply_layer(layer: Matrix, pairs: Block, floor: float, out: Block) -> None:
    """Write max(floor, inputs @ weights + bias) to out, in whole tiles."""
    pair_count = layer.shape[1] - 2
    for tile in range(len(layer)):
        sums = allocate_rows(_TILE_WIDTH)  # of int32
        for row in range(pair_count):
            for column in range(_TILE_WIDTH):
                weights = reinterpret_bits(convert_to_floats(layer[tile, row, column]))
                total, inputs = reinterpret_bits(sums[column]), reinterpret_bits(pairs[row])
                sums[column] = reinterpret_bits(add_pair_products(total, inputs, weights))
        for column in range(_TILE_WIDTH):
            value = reinterpret_bits(sums[column]) * layer[tile, pair_count, column]
            out[tile * _TILE_WIDTH + column] = max(
                value + layer[tile, pair_count + 1, column], floor
            )


@internal_kernel
def apply_slot_network(networks: Networks, features: Block, memory: Block, outputs: Block) -> None:
    """Fill outputs and update memory. networks is tiled, and blocks are from view_columns."""
    pairs = view_columns(allocate_rows(_MAX_PAIR_COUNT))
    activations = view_columns(allocate_rows(_ACTIVATION_WIDTH))
    memory_pairs = slice_columns(pairs, HIDDEN_WIDTH // 2)
    _pack_inputs(features, FEATURE_COUNT, pairs)
    _apply_layer(networks.slot_input, pairs, 0.0, activations)
    _pack_inputs(activations, HIDDEN_WIDTH, pairs)
    _pack_inputs(memory, MEMORY_WIDTH, memory_pairs)
    _apply_layer(networks.slot_memory, pairs, -math.inf, activations)
    for column in range(MEMORY_WIDTH):
        gate = 0.5 + 0.5 * saturate_value(activations[column], 1.0)
        candidate = saturate_value(activations[MEMORY_WIDTH + column], 1.0)
        memory[column] += gate * (candidate - memory[column])
    _pack_inputs(memory, MEMORY_WIDTH, memory_pairs)
    _apply_layer(networks.slot_hidden, pairs, 0.0, activations)
    _pack_inputs(activations, HIDDEN_WIDTH, pairs)
    _apply_layer(networks.slot_output, pairs, -math.inf, activations)
    for column in range(OUTPUT_COUNT):
        outputs[column] = activations[column]


@internal_kernel
def apply_pair_network(networks: Networks, features: Block, outputs: Block) -> None:
    """Fill outputs with corrections to the baseline log-odds. Blocks are from view_columns."""
    pairs = view_columns(allocate_rows(_MAX_PAIR_COUNT))
    activations = view_columns(allocate_rows(PAIR_WIDTH))
    _pack_inputs(features, PAIR_FEATURE_COUNT, pairs)
    _apply_layer(networks.pair_input, pairs, 0.0, activations)
    _pack_inputs(activations, PAIR_WIDTH, pairs)
    _apply_layer(networks.pair_hidden, pairs, 0.0, activations)
    _pack_inputs(activations, PAIR_WIDTH, pairs)
    _apply_layer(networks.pair_output, pairs, -math.inf, activations)
    for column in range(PAIR_OUTPUT_COUNT):
        outputs[column] = activations[column]
