"""Typed results, as subscribers parse them from JSON."""

from typing import Literal

import msgspec


class DetectedObject(msgspec.Struct, frozen=True, gc=False):
    """A road user. x is metres east and y metres north of the intersection's centre."""

    id: int
    class_name: str = msgspec.field(name="class")
    score: float
    x_m: float
    y_m: float
    vx_m_s: float
    vy_m_s: float
    heading_rad: float
    length_m: float
    width_m: float
    covariance_m2: tuple[float, float, float]  # of the position: xx, xy, yy


class Hazard(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """A predicted collision between two objects of the same result."""

    a_id: int
    b_id: int
    kind: str
    score: float
    time_to_collision_s: float
    is_alarm: bool | None = None  # None in a result that version 0.1 saved


class PoleTokens(msgspec.Struct, frozen=True, gc=False):
    """The tokens of one pole that a result fused, and their rates in bytes."""

    pole: int
    indices: list[int]
    rates: list[int]


class Result(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """The outcome of one frame at one intersection. An abstain does not mean an empty road."""

    intersection: int
    frame: int
    capture_time_ms: int
    status: Literal["result", "abstain"]
    abstain_reason: str | None
    evidence_age_ms: int | None
    objects: list[DetectedObject]
    hazards: list[Hazard]
    tokens: list[PoleTokens]
    model_hash: str
    # Whether a token or slot limit may have hidden objects; None if version 0.1 saved the result.
    is_incomplete: bool | None = None


_decoder = msgspec.json.Decoder(Result)


def parse_result(data: bytes) -> Result:
    """Parse one result's JSON."""
    return _decoder.decode(data)
