"""The fixed-point rows of an outcome, which storage and the binary stream share."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[Any]  # structured array

# A flag is 0 for false, 1 for true, or this in an outcome whose format had no such field.
ABSENT_FLAG: Final = 2

RESULT_ROW: Final = np.dtype(
    [
        ("intersection", "<u4"),
        ("abstain_reason", "u1"),
        ("evidence_age_ms", "<i4"),
        ("object_count", "<u2"),
        ("hazard_count", "<u2"),
        ("pole_count", "<u2"),
        ("incomplete_flag", "u1"),
        ("has_coverage", "u1"),  # 0 in an abstain, and if the outcome's format had no such tables
        ("impairment_count", "u1"),
        ("rectangle_count", "<u2"),
        ("survey_status", "u1"),  # a SurveyStatus, if has_coverage
    ]
)
OBJECT_ROW: Final = np.dtype(
    [
        ("id", "<u4"),
        ("class_index", "u1"),
        ("score_permille", "<u2"),
        ("x_cm", "<i2"),
        ("y_cm", "<i2"),
        ("vx_cm_s", "<i2"),
        ("vy_cm_s", "<i2"),
        ("heading_centirad", "<i2"),
        ("length_dm", "u1"),
        ("width_dm", "u1"),
        ("sigma_x_steps", "u1"),
        ("sigma_y_steps", "u1"),
        ("correlation_steps", "i1"),
        ("extra_length_dm", "<u2"),  # beyond the maximum of length_dm
        ("duplicate_number", "<u2"),  # 0, or 1 + the index of another object of the same result
        ("alternative_class_number", "u1"),  # 0, or 1 + a class index
    ]
)
HAZARD_ROW: Final = np.dtype(
    [
        ("a_id", "<u4"),
        ("b_id", "<u4"),
        ("kind", "u1"),
        ("score_permille", "<u2"),
        ("time_to_collision_cs", "<u2"),
        ("alarm_flag", "u1"),
    ]
)
POLE_ROW: Final = np.dtype([("pole", "<u4"), ("token_count", "u1")])
# index_step is the token's index minus the previous index of the same pole, or minus 0.
TOKEN_ROW: Final = np.dtype([("index_step", "u1"), ("rate", "<u2")])
IMPAIRMENT_ROW: Final = np.dtype([("pole", "<u4"), ("reason", "u1")])
RECTANGLE_ROW: Final = np.dtype(
    [*((name, "<i2") for name in ("west_m", "south_m", "east_m", "north_m")), ("user_mask", "u1")]
)

ROW_DTYPES: Final = (
    RESULT_ROW,
    OBJECT_ROW,
    HAZARD_ROW,
    POLE_ROW,
    TOKEN_ROW,
    IMPAIRMENT_ROW,
    RECTANGLE_ROW,
)
Tables = tuple[Rows, Rows, Rows, Rows, Rows, Rows, Rows]  # in the order of ROW_DTYPES
# The columns that outcome format 4 appended to RESULT_ROW and OBJECT_ROW.
RESULT_EXTENSION: Final = ("has_coverage", "impairment_count", "rectangle_count", "survey_status")
OBJECT_EXTENSION: Final = ("extra_length_dm", "duplicate_number", "alternative_class_number")


class OutcomeRows(NamedTuple):
    """A sector's outcome in fixed point. Counts in a row delimit the rows that belong to it."""

    model_hash: str
    phase_ns: int
    results: Rows
    objects: Rows
    hazards: Rows
    poles: Rows
    tokens: Rows
    impairments: Rows
    rectangles: Rows

    @property
    def tables(self) -> Tables:
        """The tables in the order of ROW_DTYPES."""
        return self[2:]
