"""The pole agent and the encoder protocol."""

from polefuse.pole.detections import DetectionEncoder
from polefuse.pole.encoder import EncodedFrame, Encoder, EncoderOutput, NoView
from polefuse.pole.runner import run_pole
from polefuse.wire.field_of_view import FieldOfView

__all__ = [
    "DetectionEncoder",
    "EncodedFrame",
    "Encoder",
    "EncoderOutput",
    "FieldOfView",
    "NoView",
    "run_pole",
]
