"""The position of the intersection's centre in each pole's hints."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.planner.hints import CENTRE_STEP_M, HINT_HEADER_BYTES, get_hint_headers
from polefuse.wire.plan import Plan

_CENTRE_BYTES: Final = 2  # at the end of HINT_HEADER


def write_centres(plan: Plan, centres_m: NDArray[np.complex128]) -> None:
    """Store centres_m [pole], in each pole's own coordinates, in the hints of plan."""
    steps = centres_m / CENTRE_STEP_M
    steps[np.abs(steps) > np.iinfo(np.int8).max] = 0
    headers = get_hint_headers(plan.hints)
    headers["centre_x"], headers["centre_y"] = np.rint(steps.real), np.rint(steps.imag)


def remove_centres(plan: Plan, is_legacy: NDArray[np.bool_]) -> Plan:
    """Return plan with the shorter header of LEGACY_POLE_PROTOCOL_VERSION for is_legacy [pole]."""
    rows = np.flatnonzero(is_legacy & (plan.hint_lengths > 0))
    if not len(rows):
        return plan
    hints, lengths = plan.hints.copy(), plan.hint_lengths.copy()
    hints[rows, HINT_HEADER_BYTES - _CENTRE_BYTES : -_CENTRE_BYTES] = hints[
        rows, HINT_HEADER_BYTES:
    ]
    lengths[rows] -= _CENTRE_BYTES
    return plan._replace(hints=hints, hint_lengths=lengths)
