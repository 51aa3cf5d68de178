"""Divides each frame's poles and budget among the plans that can grant it (P4).

The plan of frame g holds frame grants, for g, and window grants, for each of the
GRANT_WINDOW_FRAMES frames after g. Only its cohort, the rows congruent to g, can get window grants,
each of at most the epoch's pole share. So the windows that cover a frame have no pole in common and
fit its budget together, whoever proposed them. Frame grants get the poles and bytes that those
windows leave; a window whose decision the proposer has not learned counts as fully granted.
"""

from collections.abc import Sequence
from typing import Final

import msgspec

from polefuse.constants import GRANT_WINDOW_FRAMES
from polefuse.sector.frame_plan import NO_GRANTS, GrantSet, decode_grant_set
from polefuse.sector.settings import SectorSettings

_COHORTS: Final = range(GRANT_WINDOW_FRAMES)


class Window(msgspec.Struct, frozen=True, gc=False):
    """The decided window grants of one cohort."""

    frames: range
    grants: GrantSet
    content: bytes  # the encoded grants
    is_changed: bool  # from the cohort's previous window


def list_cohort_rows(frame: int, pole_count: int) -> range:
    """Return the pole rows that the plan of frame can give window grants."""
    return range(frame % GRANT_WINDOW_FRAMES, pole_count, GRANT_WINDOW_FRAMES)


def select_window_rows(
    frame: int, settings: SectorSettings, rows: set[int], byte_limits: Sequence[int]
) -> list[int]:
    """Return those of rows whose byte_limits the plan of frame may grant for its window."""
    cohort_rows = sorted(rows.intersection(list_cohort_rows(frame, len(settings.pole_ids))))
    return [row for row in cohort_rows if byte_limits[row] <= settings.pole_share_bytes]


class GrantLedger:
    """The newest decided window of each cohort."""

    def __init__(self) -> None:
        self._windows: list[Window | None] = [None for _ in _COHORTS]

    def add_window(self, frame: int, content: bytes) -> Window:
        """Record content, the window_content of the decided plan of frame."""
        frames, cohort = range(frame + 1, frame + 1 + GRANT_WINDOW_FRAMES), frame % len(_COHORTS)
        if (previous := self._windows[cohort]) and previous.content == content:
            window = Window(frames, previous.grants, content, is_changed=False)
        else:
            grants = decode_grant_set(content) if content else NO_GRANTS
            window = Window(frames, grants, content, is_changed=True)
        self._windows[cohort] = window
        return window

    def list_windows(self, frame: int) -> list[Window]:
        """Return the known windows that cover frame, which is after the newest decided plan."""
        return [window for window in self._windows if window and frame in window.frames]

    def select_frame_rows(
        self, frame: int, settings: SectorSettings, rows: set[int], byte_limits: Sequence[int]
    ) -> list[int]:
        """Return those of rows whose byte_limits the plan of frame may grant for frame itself."""
        rows, spare_bytes = rows.copy(), settings.compute_available_bytes(frame)
        for cohort, window in enumerate(self._windows):
            if window and frame in window.frames:
                rows.difference_update(window.grants.pole_rows)
                spare_bytes -= window.grants.total_bytes
            else:
                cohort_rows = list_cohort_rows(cohort, len(settings.pole_ids))
                rows.difference_update(cohort_rows)
                spare_bytes -= len(cohort_rows) * settings.pole_share_bytes
        if sum(map(byte_limits.__getitem__, rows)) <= spare_bytes:
            return sorted(rows)
        selected_rows = []
        for row in sorted(rows):
            if byte_limits[row] <= spare_bytes:
                spare_bytes -= byte_limits[row]
                selected_rows.append(row)
        return selected_rows
