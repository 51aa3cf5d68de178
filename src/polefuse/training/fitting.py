"""The steps from labelled tokens to a bundle directory."""

from pathlib import Path
from typing import Final, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import (
    PARAMETER_SECTIONS,
    SHIPPED_DIRECTORY,
    RateNoise,
    read_parameters,
    write_bundle,
    write_parameters,
)
from polefuse.codec.head import UNUSED_GROUP, TokenFields, TokenHead, read_fields
from polefuse.codec.readout import Readout, compute_scores
from polefuse.codec.tables import CodecTables
from polefuse.errors import InputError
from polefuse.training.compact_fit import FieldImportance, fit_compact_codec
from polefuse.training.dense_fit import fit_dense_codec
from polefuse.training.head_fit import PRIOR_OBJECT_LOG_ODDS, calibrate_head
from polefuse.training.labels import LabelledTokens
from polefuse.training.noise_fit import fit_sensor_noise
from polefuse.training.quality import mark_located_objects, measure_rate_noise
from polefuse.training.readout_fit import DEFAULT_TRAINING_STEPS, fit_readout
from polefuse.training.targets import (
    CLASS_SCORES,
    GEOMETRY_BLOCKS,
    POSITION_SCORES,
    SIZE_SCORES,
    ScoreTargets,
    build_targets,
    infer_size_flags,
)

Objective = Literal["compact", "dense"]

# With n labels, fitting adds about token_width / n to the relative variance of a field.
MIN_LABELS_PER_TOKEN_VALUE: Final = 10
_GEOMETRY_LABEL_NAMES: Final = ("x_m and y_m", "heading_rad", "radial_speed_m_s", "bearing_rad")
_NUMERIC_LABELS: Final = (
    *zip(_GEOMETRY_LABEL_NAMES, GEOMETRY_BLOCKS, strict=True),
    ("length_m and width_m", SIZE_SCORES),
)
_MIN_EXPLAINED_FRACTION: Final = 0.25
_MIN_RECOGNIZED_FRACTION: Final = 0.9
_RATE_NOISE_TOKEN_COUNT: Final = 50_000


class FittedModel(NamedTuple):
    """A codec and token head that are not yet written to a bundle."""

    objective: Objective
    tables: CodecTables
    rate_noise: RateNoise
    object_log_odds: float


def _check_label_counts(tokens: NDArray[np.float32], targets: ScoreTargets) -> None:
    required_count = MIN_LABELS_PER_TOKEN_VALUE * tokens.shape[1]
    for name, block in (*_NUMERIC_LABELS, ("class", CLASS_SCORES)):
        is_labelled = targets.weights[:, block.start] > 0
        if block not in (POSITION_SCORES, CLASS_SCORES) and not is_labelled.any():
            continue
        if is_labelled.sum() < required_count:
            raise InputError(
                f"{is_labelled.sum()} fitted tokens of real objects have {name}; token width "
                f"{tokens.shape[1]} needs at least {required_count}"
            )
        if not np.ptp(tokens[is_labelled], axis=0).any():
            raise InputError(f"all tokens that have {name} are identical")


def _check_geometry(readout: Readout, tokens: NDArray[np.float32], targets: ScoreTargets) -> None:
    """Reject a geometric label that the tokens do not determine."""
    errors = compute_scores(readout, tokens) - targets.values
    for name, block in _NUMERIC_LABELS:
        rows = targets.weights[:, block.start] > 0
        if not rows.any():
            continue
        variance = targets.values[rows, block].var(axis=0, dtype=np.float64).mean()
        explained = 1 - np.square(errors[rows, block]).mean() / variance if variance else 0
        if explained < _MIN_EXPLAINED_FRACTION:
            raise InputError(
                f"the tokens explain {max(explained, 0):.0%} of the variance of {name}; check that "
                "tokens and labels are in the same order, that the label varies, and that it is "
                "null for tokens that do not measure it"
            )


def _check_groups(head: TokenHead, fields: TokenFields, targets: ScoreTargets) -> None:
    for group in np.flatnonzero(head.is_measured.any(axis=1)):
        fraction = np.mean(fields.groups[targets.groups == group] == group)
        if fraction < _MIN_RECOGNIZED_FRACTION:
            raise InputError(
                f"the tokens predict camera, radar, microphone and the presence of length_m for "
                f"only {fraction:.0%} of the rows like row {np.argmax(targets.groups == group)}; "
                "check that tokens and labels are in the same order, that tokens encode modality, "
                "and that length_m is given for exactly the tokens that measure a size"
            )


def fit_model(
    labels: LabelledTokens,
    objective: Objective,
    hidden_width: int | None = None,
    training_steps: int = DEFAULT_TRAINING_STEPS,
) -> FittedModel:
    """Fit a token head and a codec. The result is a deterministic function of the arguments."""
    tokens, targets = labels.tokens.astype(np.float32, order="C"), build_targets(labels)
    _check_label_counts(tokens, targets)
    readout = fit_readout(tokens, targets, hidden_width, training_steps)
    _check_geometry(readout, tokens, targets)
    targets = infer_size_flags(targets, readout, tokens)
    head = calibrate_head(readout, tokens, targets)
    fields = read_fields(head, readout, tokens)
    _check_groups(head, fields, targets)
    fields.groups[fields.groups != targets.groups] = UNUSED_GROUP
    fit_sensor_noise(head, fields, labels)

    if objective == "compact":
        tables = fit_compact_codec(head, fields, PRIOR_OBJECT_LOG_ODDS, FieldImportance())
    else:
        tables = fit_dense_codec(head, tokens, targets)
    sample = labels.select_rows(slice(None, None, -(-len(tokens) // _RATE_NOISE_TOKEN_COUNT)))
    rate_noise = measure_rate_noise(tables, sample.tokens[mark_located_objects(sample)])
    return FittedModel(objective, tables, rate_noise, PRIOR_OBJECT_LOG_ODDS)


def save_model(model: FittedModel, directory: Path) -> None:
    """Write model as a bundle.

    Fusion and planner parameters describe calibrated measurements, not tokens. Those already in
    directory are kept; missing ones are copied from the shipped bundle of the same objective.
    """
    if read_parameters(directory, "sensors"):
        raise InputError(f"{directory} holds a bundle for detections; choose another directory")
    write_bundle(directory, *model)
    for section in PARAMETER_SECTIONS:
        defaults = read_parameters(SHIPPED_DIRECTORY / model.objective, section)
        if defaults and not read_parameters(directory, section):
            write_parameters(directory, section, defaults)
