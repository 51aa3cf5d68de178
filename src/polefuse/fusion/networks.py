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
from polefuse.fusion.geometry import saturate_value
from polefuse.fusion.pair_features import PAIR_FEATURE_DTYPE, PAIR_OUTPUT_COUNT
from polefuse.fusion.slots import FEATURE_DTYPE, OUTPUT_DTYPE
from polefuse.jit import internal_kernel
from polefuse.simd.blocks import Block, allocate_rows, view_columns
from polefuse.simd.vectors import IS_VECTOR_ONE_REGISTER

Matrix = NDArray[np.float32]

FEATURE_COUNT: Final = FEATURE_DTYPE.itemsize // 4
OUTPUT_COUNT: Final = OUTPUT_DTYPE.itemsize // 4
PAIR_FEATURE_COUNT: Final = PAIR_FEATURE_DTYPE.itemsize // 4
HIDDEN_WIDTH: Final = 64
MEMORY_WIDTH: Final = 32
PAIR_WIDTH: Final = 48
# This many independent sums hide the latency of a multiply-add, and fit in registers.
_TILE_WIDTH: Final = 8 if IS_VECTOR_ONE_REGISTER else 4
_JOINED_WIDTH: Final = HIDDEN_WIDTH + MEMORY_WIDTH
_ACTIVATION_WIDTH: Final = max(HIDDEN_WIDTH, 2 * MEMORY_WIDTH)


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


def tile_networks(networks: Networks) -> Networks:
    """Return each layer as [tile, input + 1, _TILE_WIDTH], the order in which kernels read it."""
    layers = []
    for layer in networks:
        padded = np.pad(layer, ((0, 0), (0, -layer.shape[1] % _TILE_WIDTH)))
        layers.append(padded.reshape(len(layer), -1, _TILE_WIDTH).transpose(1, 0, 2).copy())
    return Networks(*layers)


@internal_kernel
def _apply_layer(layer: Matrix, inputs: Block, floor: float, out: Block) -> None:
    """Write max(floor, inputs @ weights + bias) to out, in whole tiles."""
    input_count = layer.shape[1] - 1
    for tile in range(len(layer)):
        sums = allocate_rows(_TILE_WIDTH)
        for row in range(input_count):
            for column in range(_TILE_WIDTH):
                sums[column] += inputs[row] * layer[tile, row, column]
        for column in range(_TILE_WIDTH):
            value = sums[column] + layer[tile, input_count, column]
            out[tile * _TILE_WIDTH + column] = max(value, floor)


@internal_kernel
def apply_slot_network(networks: Networks, features: Block, memory: Block, outputs: Block) -> None:
    """Fill outputs and update memory. networks is tiled, and blocks are from view_columns."""
    joined = view_columns(allocate_rows(_JOINED_WIDTH))
    activations = view_columns(allocate_rows(_ACTIVATION_WIDTH))
    _apply_layer(networks.slot_input, features, 0.0, joined)
    for column in range(MEMORY_WIDTH):
        joined[HIDDEN_WIDTH + column] = memory[column]
    _apply_layer(networks.slot_memory, joined, -math.inf, activations)
    for column in range(MEMORY_WIDTH):
        gate = 0.5 + 0.5 * saturate_value(activations[column], 1.0)
        candidate = saturate_value(activations[MEMORY_WIDTH + column], 1.0)
        memory[column] += gate * (candidate - memory[column])
        joined[HIDDEN_WIDTH + column] = memory[column]
    _apply_layer(networks.slot_hidden, joined, 0.0, activations)
    _apply_layer(networks.slot_output, activations, -math.inf, joined)
    for column in range(OUTPUT_COUNT):
        outputs[column] = joined[column]


@internal_kernel
def apply_pair_network(networks: Networks, features: Block, outputs: Block) -> None:
    """Fill outputs with corrections to the baseline log-odds. Blocks are from view_columns."""
    first = view_columns(allocate_rows(PAIR_WIDTH))
    second = view_columns(allocate_rows(PAIR_WIDTH))
    _apply_layer(networks.pair_input, features, 0.0, first)
    _apply_layer(networks.pair_hidden, first, 0.0, second)
    _apply_layer(networks.pair_output, second, -math.inf, first)
    for column in range(PAIR_OUTPUT_COUNT):
        outputs[column] = first[column]
