"""Checks a bundle's tensors. The kernels check no index, and would spread a NaN silently."""

from collections.abc import Mapping
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.head import CLASS_NOISE_COUNT, FIELD_COUNT, GROUP_COUNT, RANGE_KNOT_COUNT
from polefuse.codec.quantizer import CELL_COUNT, MAX_COMPONENT_BITS
from polefuse.codec.readout import FLAG_COUNT, MODALITY_COUNT, SCORE_COUNT
from polefuse.constants import CLASS_COUNT
from polefuse.errors import InputError

Shape = tuple[int, ...]

_DTYPES: Final[dict[str, type[np.generic]]] = {  # by the last part of a name; others are float32
    "is_measured": np.bool_,
    **dict.fromkeys(("mode_by_prefix", "bit_counts"), np.uint8),
    **dict.fromkeys(("position_variance_m2", "retained_information"), np.float64),
    **dict.fromkeys(("modality_masks", "rates", "mode_codes", "mode_code_lengths"), np.int64),
    **dict.fromkeys(("mode_by_group_and_class", "group_by_mode"), np.int64),
}
_VARIANCE_NAMES: Final = (
    "tables.head.class_noise",
    "tables.quantizer.node_variances",
    "tables.field_variances",
    "rate_noise.position_variance_m2",
)
_MAX_MODE_CODE_BITS: Final = 16


def _count_rows(tensor: NDArray[Any]) -> int:
    return len(tensor) if tensor.ndim else 0


def _list_readout_shapes(
    tensors: Mapping[str, NDArray[Any]], name: str, width: int
) -> dict[str, Shape]:
    shapes: dict[str, Shape] = {
        "linear.weights": (SCORE_COUNT, width),
        "linear.bias": (SCORE_COUNT,),
        "modality_tolerance": (FLAG_COUNT,),
    }
    if tensors[f"{name}.splines"].size:
        shapes["splines"] = 2, width, CELL_COUNT + 1
    if hidden_count := _count_rows(tensors[f"{name}.hidden.bias"]):
        shapes["hidden.weights"], shapes["hidden.bias"] = (hidden_count, width), (hidden_count,)
        shapes["output.weights"] = SCORE_COUNT, hidden_count
        shapes["output.bias"] = (SCORE_COUNT,)
    return {f"{name}.{key}": shape for key, shape in shapes.items()}


def _list_shapes(tensors: Mapping[str, NDArray[Any]]) -> dict[str, Shape]:
    """Return the shapes of the tensors that the bundle's objective uses."""
    width = tensors["tables.head.readout.linear.weights"].shape[1]
    rate_count = max(1, _count_rows(tensors["tables.quantizer.rates"]))
    mode_count = max(1, _count_rows(tensors["tables.quantizer.mode_codes"]))
    code_bits = tensors["tables.quantizer.mode_code_lengths"].max(initial=0)
    shapes = _list_readout_shapes(tensors, "tables.head.readout", width)
    if component_count := _count_rows(tensors["tables.transform.bias"]):
        shapes |= _list_readout_shapes(tensors, "tables.component_readout", component_count)
        shapes["tables.transform.weights"] = component_count, width
        shapes["tables.transform.bias"] = (component_count,)
        shapes["tables.field_variances"] = rate_count, FIELD_COUNT
    else:
        component_count = FIELD_COUNT
        shapes["tables.mode_by_group_and_class"] = GROUP_COUNT, CLASS_COUNT
        shapes["tables.group_by_mode"] = (mode_count,)
    return shapes | {
        "tables.head.is_measured": (GROUP_COUNT, FIELD_COUNT),
        "tables.head.calibration": (GROUP_COUNT, SCORE_COUNT + 1, SCORE_COUNT),
        "tables.head.objectness_by_range": (GROUP_COUNT, RANGE_KNOT_COUNT),
        "tables.head.class_prior": (GROUP_COUNT, CLASS_COUNT),
        "tables.head.range_noise": (GROUP_COUNT, 2, 3),
        "tables.head.class_noise": (GROUP_COUNT, CLASS_COUNT, CLASS_NOISE_COUNT),
        "tables.head.modality_masks": (GROUP_COUNT,),
        "tables.quantizer.rates": (rate_count,),
        "tables.quantizer.mode_codes": (mode_count,),
        "tables.quantizer.mode_code_lengths": (mode_count,),
        "tables.quantizer.mode_by_prefix": (1 << int(np.clip(code_bits, 0, _MAX_MODE_CODE_BITS)),),
        "tables.quantizer.bit_counts": (mode_count, rate_count + 1, component_count),
        "tables.quantizer.cell_edges": (mode_count, component_count, CELL_COUNT + 1),
        "tables.quantizer.node_values": (mode_count, component_count, 2 * CELL_COUNT),
        "tables.quantizer.node_variances": (mode_count, component_count, 2 * CELL_COUNT),
        "rate_noise.position_variance_m2": (rate_count + 1,),
        "rate_noise.retained_information": (rate_count + 1,),
    }


def _require(is_met: bool | np.bool_, name: str, expectation: str) -> None:
    if not is_met:
        raise InputError(f"tensor {name} must {expectation}; fit the bundle again")


def _validate_values(tensors: Mapping[str, NDArray[Any]]) -> None:
    mode_count = len(tensors["tables.quantizer.mode_codes"])
    for name, stop in {
        "tables.head.modality_masks": 1 << MODALITY_COUNT,
        "tables.quantizer.mode_codes": len(tensors["tables.quantizer.mode_by_prefix"]),
        "tables.quantizer.mode_code_lengths": _MAX_MODE_CODE_BITS + 1,
        "tables.quantizer.mode_by_prefix": mode_count,
        "tables.quantizer.bit_counts": MAX_COMPONENT_BITS + 1,
        "tables.mode_by_group_and_class": mode_count,
        "tables.group_by_mode": GROUP_COUNT,
    }.items():
        values = tensors[name]
        _require(((values >= 0) & (values < stop)).all(), name, f"be from 0 to {stop - 1}")
    for name in _VARIANCE_NAMES:
        _require((tensors[name] >= 0).all(), name, "not be negative")
    name = "rate_noise.retained_information"
    _require((tensors[name] > 0).all(), name, "be positive")
    name = "tables.quantizer.cell_edges"
    _require((np.diff(tensors[name]) > 0).all(), name, "ascend")
    rates = tensors[name := "tables.quantizer.rates"]
    _require((np.diff(rates, prepend=0) > 0).all(), name, "be positive and ascend")
    counts = tensors[name := "tables.quantizer.bit_counts"].astype(np.int64)
    is_cumulative = not counts[:, 0].any() and (np.diff(counts, axis=1) >= 0).all()
    _require(is_cumulative, name, "start at 0 and not fall with the rate")
    code_bits = counts[:, 1:].sum(axis=2) + tensors["tables.quantizer.mode_code_lengths"][:, None]
    _require((code_bits <= 8 * rates).all(), name, "fit the rates")


def validate_tensors(tensors: Mapping[str, NDArray[Any]]) -> None:
    """Raise InputError unless the kernels can use tensors, which has a bundle's dotted names."""
    shapes = _list_shapes(tensors)
    for name, tensor in tensors.items():
        dtype = np.dtype(_DTYPES.get(name.rpartition(".")[2], np.float32))
        _require(tensor.dtype == dtype, name, f"have dtype {dtype}, not {tensor.dtype}")
        if name in shapes:
            shape = shapes[name]
            _require(tensor.shape == shape, name, f"have shape {shape}, not {tensor.shape}")
        else:  # It is unused, but the kernels are compiled for its number of axes.
            ndim = 1 if name.endswith(("bias", "tolerance", "by_mode")) else 2 + ("splines" in name)
            _require(tensor.ndim == ndim, name, f"have {ndim} axes, not {tensor.ndim}")
        _require(np.isfinite(tensor).all(), name, "be finite")
    _validate_values(tensors)
