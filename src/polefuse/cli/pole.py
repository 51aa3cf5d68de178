"""polefuse pole"""

import logging
import pkgutil
import signal
import sys
import threading
from pathlib import Path
from typing import Annotated, cast

import typer

from polefuse.config.pole_file import load_pole_file
from polefuse.errors import InputError
from polefuse.pole.detections import DetectionEncoder
from polefuse.pole.encoder import Encoder
from polefuse.pole.runner import load_pole_bundle, run_pole


def load_encoder(reference: str) -> Encoder:
    """Return the encoder that reference names, calling it first if it is a class or a function."""
    module, _, attribute = reference.partition(":")
    if not all(part.isidentifier() for part in f"{module}.{attribute}".split(".")):
        raise InputError(f"--encoder must have the form MODULE:ATTRIBUTE, got {reference!r}")
    sys.path.insert(0, str(Path.cwd()))
    try:
        value = pkgutil.resolve_name(reference)
    except (ImportError, AttributeError) as error:
        raise InputError(f"--encoder {reference}: {error}") from None
    if isinstance(value, type) or (callable(value) and not hasattr(value, "encode_frame")):
        value = value()
    if not callable(getattr(value, "encode_frame", None)):
        raise InputError(
            f"--encoder {reference}: {type(value).__name__} has no encode_frame method"
        )
    return cast(Encoder, value)


def _start_detection_encoder(path: Path, bundle: str | None) -> Encoder:
    pole_file = load_pole_file(path)
    encoder = DetectionEncoder(load_pole_bundle(path, pole_file, bundle), pole_file.pole)

    def read_standard_input() -> None:
        # A thread that is blocked on sys.stdin itself would abort the interpreter's exit.
        with open(sys.stdin.fileno(), "rb", closefd=False) as lines:
            encoder.read_lines(lines)

    threading.Thread(target=read_standard_input, daemon=True).start()
    return encoder


def run_command(
    pole_file: Annotated[Path, typer.Argument(help="The pole's key file, from `polefuse init`.")],
    encoder: Annotated[
        str | None,
        typer.Option(
            metavar="MODULE:ATTRIBUTE",
            help="An Encoder, or a class or function that returns one when called without "
            "arguments. MODULE may be in the working directory.",
        ),
    ] = None,
    detections: Annotated[
        bool,
        typer.Option(
            "--detections",
            help="Instead of --encoder, read a detector's object lists from standard input, as "
            "one line of JSON per image.",
        ),
    ] = False,
    bundle: Annotated[
        str | None, typer.Option(help="A bundle name or directory, instead of the key file's.")
    ] = None,
) -> None:
    """Run the agent of one pole until SIGINT or SIGTERM."""
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("polefuse").setLevel(logging.INFO)
    if detections == (encoder is not None):
        raise InputError("expected exactly one of --encoder and --detections")
    load_pole_file(pole_file)  # reports a bad path before an encoder loads its weights
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        source = (
            _start_detection_encoder(pole_file, bundle)
            if encoder is None
            else load_encoder(encoder)
        )
        run_pole(pole_file, source, bundle=bundle)
    except KeyboardInterrupt:
        raise typer.Exit from None
