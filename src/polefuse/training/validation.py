"""The checks that decide whether a fitted model may become a bundle."""

from typing import Final

import numpy as np

from polefuse.errors import InputError
from polefuse.training.fitting import FittedModel
from polefuse.training.head_fit import MIN_LABEL_COUNT
from polefuse.training.labels import LabelledTokens
from polefuse.training.quality import (
    RateQuality,
    compare_measurements,
    measure_rate_quality,
    transcode_tokens,
)

_MAX_VARIANCE_RATIO: Final = 2.5
_MAX_LOG_LOSS_INCREASE: Final = 0.3  # nats, from the fitted rows to the held-out rows
_MAX_MODALITY_ERROR_FRACTION: Final = 0.1
_COMPARED_TOKEN_COUNT: Final = 50_000


def check_false_candidates(labels: LabelledTokens) -> None:
    """Reject labels from which the head cannot learn to tell a false candidate from an object."""
    false_count = np.count_nonzero((labels.is_object == 0) & labels.modalities.any(axis=1))
    if false_count < MIN_LABEL_COUNT:
        raise InputError(
            f"the labels have {false_count} false candidates (used tokens with is_object false), "
            f"and at least {MIN_LABEL_COUNT} are needed; without them every candidate would be "
            "published as an object. Label them, or pass --no-false-candidates if the encoder "
            "never reports any"
        )


def _list_problems(fitted: RateQuality, held_out: RateQuality) -> list[str]:
    ratios = {
        "position": held_out.position_variance_ratio,
        "heading": held_out.heading_variance_ratio,
        "radial speed": held_out.speed_variance_ratio,
        "size": held_out.size_variance_ratio,
    }
    problems = [
        f"the squared {name} error is {ratio:,.1f} times the reported variance"
        for name, ratio in ratios.items()
        if ratio > _MAX_VARIANCE_RATIO
    ]
    for name, before, after in (
        ("class", fitted.class_log_loss, held_out.class_log_loss),
        ("objectness", fitted.objectness_log_loss, held_out.objectness_log_loss),
    ):
        if after > before + _MAX_LOG_LOSS_INCREASE:
            problems.append(f"the {name} log-loss rises from {before:.2f} to {after:.2f}")
    if held_out.modality_error_fraction > _MAX_MODALITY_ERROR_FRACTION:
        problems.append(f"{held_out.modality_error_fraction:.0%} of the modalities are misread")
    return problems


def validate_model(
    model: FittedModel, fitted: LabelledTokens, held_out: LabelledTokens
) -> list[RateQuality]:
    """Return the quality of each rate on held_out, or raise if the model does not generalize."""
    qualities = measure_rate_quality(model.tables, model.object_log_odds, held_out)
    sample = fitted.select_rows(slice(None, None, -(-len(fitted.tokens) // _COMPARED_TOKEN_COUNT)))
    rate = qualities[-1].rate
    exact = transcode_tokens(model.tables, sample.tokens, rate)
    fitted_quality = compare_measurements(rate, exact, exact, model.object_log_odds, sample)
    if problems := _list_problems(fitted_quality, qualities[-1]):
        is_linear = not len(model.tables.head.readout.hidden.bias)
        raise InputError(
            f"the token head is overfitted and not calibrated: on held-out rows, "
            f"{'; '.join(problems)}. Label more rows from different frames"
            + ("" if is_linear else ", or lower --hidden-width or --training-steps")
        )
    return qualities
