"""Model bundles: a directory with a codec, a token head, and fusion and planner parameters."""

import functools
import hashlib
import json
import typing
from collections.abc import Mapping
from dataclasses import dataclass
from importlib.resources.abc import Traversable
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from polefuse.codec.migration import FORMAT_1_DEFAULTS, migrate_format_1
from polefuse.codec.table_checks import validate_tensors
from polefuse.codec.tables import CodecTables, TablesReference, create_reference
from polefuse.config.files import replace_file
from polefuse.durability import create_directory
from polefuse.errors import InputError

FORMAT_VERSION: Final = 2
SHIPPED_DIRECTORY: Final = Path(__file__).parent / "bundles"
SHIPPED_NAMES: Final = ("compact", "dense")  # fitted to the simulator's encoder
DETECTION_BUNDLE_NAME: Final = "detections"  # for lists of detections
BUILT_IN_NAMES: Final = (*SHIPPED_NAMES, DETECTION_BUNDLE_NAME)
PARAMETER_SECTIONS: Final = ("fusion", "planner", "sensors")
MANIFEST_NAME: Final = "bundle.json"
TENSORS_NAME: Final = "model.safetensors"
HASH_BYTES: Final = 16


class RateNoise(NamedTuple):
    """What quantization costs at each rate, averaged over the fitted tokens of real objects."""

    position_variance_m2: NDArray[np.float64]  # [rate], added per axis
    retained_information: NDArray[np.float64]  # [rate], precision relative to float16

    def fold_excess(self) -> NDArray[np.float64]:
        """Return retained_information in (0, 1]. A value over 1 means understated variances."""
        return np.asarray(np.minimum(self.retained_information, 1 / self.retained_information))


class _VersionedManifest(msgspec.Struct):
    format_version: int


class _Manifest(_VersionedManifest):
    objective: str
    object_log_odds: float
    tensors_sha256: str


@dataclass(frozen=True, eq=False)
class ModelBundle:
    """All that the service knows about an encoder's tokens."""

    name: str
    hash: str  # hexadecimal; covers the tensors, the manifest and the parameters
    objective: str
    token_width: int
    rates: NDArray[np.int64]  # [rate], bytes per token, ascending; the last is float16
    rate_noise: RateNoise
    object_log_odds: float  # add objectness_log_ratio for the log-odds of a real object
    tables: CodecTables
    fusion_parameters: Mapping[str, Any]
    planner_parameters: Mapping[str, Any]
    sensor_parameters: Mapping[str, Any]  # empty unless the tokens are detections

    @functools.cached_property
    def reference(self) -> TablesReference:
        """The first argument of the encoding and decoding kernels."""
        return create_reference(self.tables)

    def __getstate__(self) -> dict[str, Any]:
        # A reference holds addresses that are valid in this process only.
        return {name: value for name, value in vars(self).items() if name != "reference"}

    def validate_tables(self) -> None:
        """Raise InputError unless the kernels can use the tensors. Call it before reference."""
        tables = _flatten_tensors(self.tables, "tables")
        validate_tensors(tables | _flatten_tensors(self.rate_noise, "rate_noise"))

    def get_token_bits(self, tokens: NDArray[np.float16]) -> NDArray[np.uint16]:
        """Return the bit patterns of tokens [token, token_width]; Numba has no float16."""
        if tokens.ndim != 2 or tokens.shape[1] != self.token_width:
            raise InputError(
                f"tokens have shape {tokens.shape}, but bundle {self.name} has token_width "
                f"{self.token_width}"
            )
        return np.ascontiguousarray(tokens, np.float16).view(np.uint16)


def _flatten_tensors(value: Any, name: str) -> dict[str, NDArray[Any]]:
    """Return the arrays in nested NamedTuples under dotted names."""
    if isinstance(value, np.ndarray):
        return {name: np.ascontiguousarray(value)}
    members = (_flatten_tensors(item, f"{name}.{key}") for key, item in value._asdict().items())
    return {key: tensor for member in members for key, tensor in member.items()}


def _unflatten_tensors(value_type: Any, name: str, tensors: Mapping[str, NDArray[Any]]) -> Any:
    if not hasattr(value_type, "_fields"):
        if name not in tensors:
            raise InputError(f"{TENSORS_NAME} has no tensor {name}; fit the bundle again")
        return tensors[name].copy()
    members = typing.get_type_hints(value_type).items()
    return value_type(
        *(_unflatten_tensors(hint, f"{name}.{key}", tensors) for key, hint in members)
    )


def _write_file(path: Path, content: bytes) -> None:
    try:
        create_directory(path.parent)
        replace_file(path, content)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error


def _write_json(path: Path, value: Any) -> None:
    builtins = msgspec.to_builtins(value, enc_hook=lambda array: array.tolist())
    _write_file(path, (json.dumps(builtins, indent=2, allow_nan=False) + "\n").encode())


def _read_json(path: Traversable, value_type: Any) -> Any:
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def write_bundle(
    directory: Path,
    objective: str,
    tables: CodecTables,
    rate_noise: RateNoise,
    object_log_odds: float,
) -> None:
    """Write a codec and token head to directory. Its parameter files are not modified."""
    tensors = _flatten_tensors(tables, "tables") | _flatten_tensors(rate_noise, "rate_noise")
    content = safetensors.numpy.save(tensors)
    checksum = hashlib.sha256(content).hexdigest()
    _write_file(directory / TENSORS_NAME, content)
    manifest = _Manifest(FORMAT_VERSION, objective, object_log_odds, checksum)
    _write_json(directory / MANIFEST_NAME, manifest)


def write_parameters(directory: Path, section: str, parameters: Mapping[str, Any]) -> None:
    """Replace one of the PARAMETER_SECTIONS of the bundle in directory."""
    if section not in PARAMETER_SECTIONS:
        raise ValueError(f"section must be one of {PARAMETER_SECTIONS}, got {section!r}")
    _write_json(directory / f"{section}.json", dict(parameters))


def read_parameters(directory: Traversable, section: str) -> dict[str, Any]:
    """Return the parameters of section; without a file there are none, and defaults apply."""
    path = directory / f"{section}.json"
    parameters: dict[str, Any] = _read_json(path, dict[str, Any]) if path.is_file() else {}
    return parameters


def read_bundle(name: str, directory: Traversable) -> ModelBundle:
    """Return the bundle in directory, which may be the root of an archive."""
    manifest_path, tensors_path = directory / MANIFEST_NAME, directory / TENSORS_NAME
    version = _read_json(manifest_path, _VersionedManifest).format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise InputError(
            f"{manifest_path}: format_version is {version}, expected 1 to {FORMAT_VERSION}"
        )
    manifest = _read_json(manifest_path, _Manifest)
    content = tensors_path.read_bytes()
    if hashlib.sha256(content).hexdigest() != manifest.tensors_sha256:
        raise InputError(f"{tensors_path} does not match tensors_sha256 in {MANIFEST_NAME}")
    tensors = safetensors.numpy.load(content) | (FORMAT_1_DEFAULTS if version == 1 else {})
    tables: CodecTables = _unflatten_tensors(CodecTables, "tables", tensors)
    if version == 1:
        tables = migrate_format_1(tables)
    parameters = {section: read_parameters(directory, section) for section in PARAMETER_SECTIONS}
    if not parameters["sensors"]:
        del parameters["sensors"]  # the hash of format 1 does not cover this section
    # Hashing the parsed values makes the hash independent of whitespace and line endings.
    identity = msgspec.json.encode([manifest, parameters], order="sorted")
    if (weights := tables.head.readout.linear.weights).ndim != 2:
        raise InputError(f"{tensors_path}: tables.head.readout.linear.weights must be a matrix")
    token_width = weights.shape[1]
    return ModelBundle(
        name=name,
        hash=hashlib.sha256(identity).digest()[:HASH_BYTES].hex(),
        objective=manifest.objective,
        token_width=token_width,
        rates=np.append(tables.quantizer.rates, 2 * token_width),
        rate_noise=_unflatten_tensors(RateNoise, "rate_noise", tensors),
        object_log_odds=manifest.object_log_odds,
        tables=tables,
        fusion_parameters=parameters["fusion"],
        planner_parameters=parameters["planner"],
        sensor_parameters=parameters.get("sensors", {}),
    )


def get_bundle_directory(name_or_path: str | Path) -> Path:
    """Return the directory of a shipped bundle, or else name_or_path itself."""
    return (
        SHIPPED_DIRECTORY / name_or_path if name_or_path in BUILT_IN_NAMES else Path(name_or_path)
    )


def load_bundle(name_or_path: str | Path) -> ModelBundle:
    """Load one of BUILT_IN_NAMES, or the bundle in a directory."""
    name = str(name_or_path)
    try:
        bundle = read_bundle(name, get_bundle_directory(name_or_path))
    except OSError as error:
        raise InputError(
            f"bundle {name!r} is not {', '.join(BUILT_IN_NAMES)} or a directory written by "
            f"`polefuse fit`: {error.filename}: {error.strerror}"
        ) from error
    bundle.validate_tables()
    return bundle
