"""`polefuse fit`: fit a model bundle to a recording, or to tokens and labels."""

import math
from pathlib import Path
from typing import Annotated, Final

import typer
from rich import box
from rich.console import Console
from rich.table import Column, Table

from polefuse.codec.bundle import MANIFEST_NAME, load_bundle
from polefuse.errors import InputError
from polefuse.training.fitting import Objective, fit_model, save_model
from polefuse.training.label_file import read_label_file
from polefuse.training.labels import LabelledTokens, concatenate_labelled_tokens
from polefuse.training.quality import RateQuality
from polefuse.training.readout_fit import DEFAULT_TRAINING_STEPS
from polefuse.training.validation import check_false_candidates, validate_model

_MAX_HIDDEN_WIDTH: Final = 1024


def _read_label_files(paths: list[Path]) -> LabelledTokens:
    batches = [read_label_file(path) for path in paths]
    expected_width = batches[0].tokens.shape[1]
    for path, batch in zip(paths, batches, strict=True):
        if batch.tokens.shape[1] != expected_width:
            raise InputError(
                f"{path} has token width {batch.tokens.shape[1]}; {paths[0]} has {expected_width}"
            )
    return concatenate_labelled_tokens(batches)


def _prepare_output_directory(directory: Path, overwrite: bool) -> None:
    if (directory / MANIFEST_NAME).exists() and not overwrite:
        raise InputError(f"{directory} already holds a bundle; pass --overwrite to replace it")
    try:
        directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot create --output {directory}: {error.strerror}") from error


def _format_error(error: float, variance_ratio: float) -> str:
    return "-" if math.isnan(error) else f"{error:.2f} ({variance_ratio:.2f})"


def _build_quality_table(qualities: list[RateQuality], token_count: int) -> Table:
    headers = (
        "Bytes",
        "Added m",
        "Position m",
        "Heading rad",
        "Speed m/s",
        "Size m",
        "Class",
        "Object",
    )
    table = Table(
        *(Column(header, justify="right") for header in headers),
        title=f"Errors on {token_count:,} held-out tokens",
        caption="Added: position error from quantization. In parentheses: squared error over "
        "reported variance; 1 is calibrated. Class, Object: log-loss in nats.",
        box=box.SIMPLE_HEAD,
    )
    for quality in qualities:
        table.add_row(
            str(quality.rate),
            f"{quality.added_position_error_m:.3f}",
            _format_error(quality.position_error_m, quality.position_variance_ratio),
            _format_error(quality.heading_error_rad, quality.heading_variance_ratio),
            _format_error(quality.speed_error_m_s, quality.speed_variance_ratio),
            _format_error(quality.size_error_m, quality.size_variance_ratio),
            f"{quality.class_log_loss:.3f}",
            f"{quality.objectness_log_loss:.3f}",
        )
    return table


def run_command(
    paths: Annotated[
        list[Path],
        typer.Argument(
            metavar="RECORDING | LABELS...",
            help="A recording directory, or Parquet files of tokens and labels.",
        ),
    ],
    output_directory: Annotated[Path, typer.Option("--output", help="Bundle directory to write.")],
    objective: Annotated[
        Objective,
        typer.Option(help="compact keeps what fusion needs; dense reconstructs every token value."),
    ] = "compact",
    hidden_width: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=_MAX_HIDDEN_WIDTH,
            help="Hidden units of the token head; 0 is linear.",
            show_default="detected from the tokens",
        ),
    ] = None,
    training_steps: Annotated[
        int, typer.Option(min=1, help="Gradient steps for the hidden layer.")
    ] = DEFAULT_TRAINING_STEPS,
    no_false_candidates: Annotated[
        bool,
        typer.Option(
            "--no-false-candidates", help="The encoder reports none, so the labels have none."
        ),
    ] = False,
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Replace a bundle in the output directory.")
    ] = False,
) -> None:
    """Fit a model bundle to a recording or to labelled tokens, and print its held-out errors."""
    if any(path.is_dir() for path in paths):
        options = objective, hidden_width, training_steps, no_false_candidates
        if len(paths) > 1 or options != ("compact", None, DEFAULT_TRAINING_STEPS, False):
            raise InputError(
                "a recording directory must be the only input, and takes only --output and "
                "--overwrite; the other options apply to label files"
            )
        # Label files need none of the simulator's modules.
        from polefuse.cli.fit_recording import fit_recording

        _prepare_output_directory(output_directory, overwrite)
        fit_recording(paths[0], output_directory)
    else:
        fitted, held_out = _read_label_files(paths).split_held_out()
        _prepare_output_directory(output_directory, overwrite)
        if not no_false_candidates:
            check_false_candidates(fitted)
        with Console(stderr=True).status(f"Fitting on {len(fitted.tokens):,} tokens"):
            model = fit_model(fitted, objective, hidden_width, training_steps)
            qualities = validate_model(model, fitted, held_out)
        save_model(model, output_directory)
        Console().print(_build_quality_table(qualities, len(held_out.tokens)))
    bundle = load_bundle(output_directory)
    print(
        f"Wrote {output_directory}: {objective}, token width {bundle.token_width}, "
        f"{len(bundle.tables.head.readout.hidden.bias)} hidden units, hash {bundle.hash}"
    )
