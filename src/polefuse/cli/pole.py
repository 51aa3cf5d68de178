"""polefuse pole"""

import logging
import pkgutil
import signal
import sys
import threading
from pathlib import Path
from typing import Annotated, cast

import typer

from polefuse.cli.camera import require_camera_extra
from polefuse.config.pole_file import load_pole_file
from polefuse.errors import InputError
from polefuse.pole.detection_lines import split_lines
from polefuse.pole.detections import DetectionEncoder
from polefuse.pole.encoder import Encoder
from polefuse.pole.runner import load_pole_bundle, run_pole
from polefuse.pole.upload_builder import compile_pole_kernels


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


def _run_on_standard_input(path: Path, bundle: str | None) -> None:
    """Run the agent until the detector's output ends, which is an error."""
    pole_file, stop_event = load_pole_file(path), threading.Event()
    encoder = DetectionEncoder(load_pole_bundle(path, pole_file, bundle), pole_file.pole)

    def read_standard_input() -> None:
        # A thread that is blocked on sys.stdin itself would abort the interpreter's exit.
        try:
            with open(sys.stdin.fileno(), "rb", closefd=False) as lines:
                encoder.read_lines(split_lines(lines))
        finally:
            stop_event.set()

    threading.Thread(target=read_standard_input, daemon=True).start()
    run_pole(path, encoder, bundle=bundle, stop_event=stop_event)
    print("error: the detector's output on standard input has ended", file=sys.stderr)
    raise typer.Exit(1)


def _run_on_cameras(path: Path, camera_path: Path, bundle: str | None) -> None:
    """Run the agent until a thread of the camera pipeline fails, which is an error."""
    with require_camera_extra():
        from polefuse.camera.pipeline import CameraPipeline

    pole_file, stop_event = load_pole_file(path), threading.Event()
    encoder = DetectionEncoder(load_pole_bundle(path, pole_file, bundle), pole_file.pole)
    with CameraPipeline(camera_path, encoder).run_threads(stop_event):
        run_pole(path, encoder, bundle=bundle, stop_event=stop_event)
    print("error: the camera pipeline has failed", file=sys.stderr)
    raise typer.Exit(1)


def _prepare_agent(path: Path, camera_path: Path | None, bundle: str | None) -> None:
    pole_file = load_pole_file(path)
    compile_pole_kernels(model := load_pole_bundle(path, pole_file, bundle))
    if camera_path is not None:
        with require_camera_extra():
            from polefuse.camera.pipeline import CameraPipeline

        CameraPipeline(camera_path, DetectionEncoder(model, pole_file.pole))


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
            "one line of JSON per image. The agent exits with status 1 when that input ends.",
        ),
    ] = False,
    camera: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE.toml",
            help="Instead of --encoder, run a detector on the cameras that this file describes.",
        ),
    ] = None,
    bundle: Annotated[
        str | None, typer.Option(help="A bundle name or directory, instead of the key file's.")
    ] = None,
    prepare: Annotated[
        bool,
        typer.Option(
            "--prepare", help="Only check the files and compile the kernels, for an upgrade."
        ),
    ] = False,
) -> None:
    """Run the agent of one pole until SIGINT or SIGTERM."""
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("polefuse").setLevel(logging.INFO)
    if prepare:
        _prepare_agent(pole_file, camera, bundle)
        return
    if detections + (encoder is not None) + (camera is not None) != 1:
        raise InputError("expected exactly one of --camera, --detections and --encoder")
    load_pole_file(pole_file)  # reports a bad path before an encoder loads its weights
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if camera is not None:
            _run_on_cameras(pole_file, camera, bundle)
        elif encoder is None:
            _run_on_standard_input(pole_file, bundle)
        else:
            run_pole(pole_file, load_encoder(encoder), bundle=bundle)
    except KeyboardInterrupt:
        raise typer.Exit from None
