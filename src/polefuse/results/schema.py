"""Typed results, as subscribers parse them from JSON."""

from typing import Literal

import msgspec

from polefuse.results.coverage import WHOLE_AREA_M, Rectangle


class DetectedObject(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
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
    duplicate_of: int | None = None  # the ID of a listed object that may be the same road user
    alternative_class: str | None = None  # that it may have instead, or whose road user it may hide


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


class ImpairedPole(msgspec.Struct, frozen=True, gc=False):
    """A pole of the intersection that a result lacks or doubts."""

    pole: int
    reason: str


class UnobservedArea(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """Where a result may lack road users, as rectangles: west, south, east and north in metres."""

    vehicles: list[Rectangle]  # including cyclists
    pedestrians: list[Rectangle]
    # All poles work, and some have declared no field of view: they may see into the rectangles.
    is_provisional: bool = False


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
    # Whether a fault may hide objects; None if version 0.1 saved the result.
    is_incomplete: bool | None = None
    # These are None in an abstain, and in a result that version 0.3 or earlier saved.
    impaired_poles: list[ImpairedPole] | None = None
    unobserved_area_m: UnobservedArea | None = None
    survey_status: str | None = None  # the name of a SurveyStatus

    def get_unobserved_area(self) -> UnobservedArea:
        """Return where objects may be missing, also for an abstain or an older result."""
        if self.unobserved_area_m is not None:
            return self.unobserved_area_m
        rectangles = [WHOLE_AREA_M] if self.status != "result" or self.is_incomplete else []
        return UnobservedArea(rectangles, rectangles)


_decoder = msgspec.json.Decoder(Result)


def parse_result(data: bytes) -> Result:
    """Parse one result's JSON."""
    return _decoder.decode(data)
