"""The pole agent and the encoder protocol."""

from polefuse.pole.detections import DetectionEncoder
from polefuse.pole.encoder import EncodedFrame, Encoder, EncoderOutput, NoView
from polefuse.pole.runner import run_pole

__all__ = ["DetectionEncoder", "EncodedFrame", "Encoder", "EncoderOutput", "NoView", "run_pole"]
