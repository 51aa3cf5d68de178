"""Divides each frame's poles and budget among the plans that can grant it (P4).

The plan of frame g holds frame grants, for g, and window grants, for some of the eight frames after
g. Only its cohort, the rows congruent to g, can get window grants, each of at most the epoch's pole
share, and its window starts after the cohort's previous one. So the windows that cover a frame have
no pole in common and fit its budget together, whoever proposed them. Frame grants get the poles and
bytes that those windows leave; a window whose decision the proposer has not learned counts as fully
granted. Each radio sector of a shard has its own budget and pole share.
"""

import bisect
import itertools
from collections import deque
from collections.abc import Sequence
from typing import Final

import msgspec

from polefuse.constants import GRANT_WINDOW_FRAMES
from polefuse.replication.limits import WINDOW_LEAD_FRAMES
from polefuse.sector.budgets import RadioBudget
from polefuse.sector.frame_plan import NO_GRANTS, GrantSet, decode_grant_set
from polefuse.sector.settings import SectorSettings

_COHORTS: Final = range(GRANT_WINDOW_FRAMES)
# From a plan's frame to the last one that its window can cover.
LAST_WINDOW_OFFSET: Final = WINDOW_LEAD_FRAMES + GRANT_WINDOW_FRAMES - 1
# The windows of a cohort that cover its plan's frame or later ones.
_WINDOWS_PER_COHORT: Final = 2
assert WINDOW_LEAD_FRAMES <= GRANT_WINDOW_FRAMES


class Window(msgspec.Struct, frozen=True, gc=False):
    """The decided window grants of one cohort."""

    plan_frame: int
    frames: range
    grants: GrantSet
    content: bytes  # the encoded grants
    is_changed: bool  # from the cohort's previous window


def list_cohort_rows(frame: int, pole_count: int) -> range:
    """Return the pole rows that the plan of frame can give window grants."""
    return range(frame % GRANT_WINDOW_FRAMES, pole_count, GRANT_WINDOW_FRAMES)


def _list_own_rows(frame: int, budget: RadioBudget) -> range:
    """Return the part of list_cohort_rows that budget covers."""
    return budget.rows[(frame - budget.rows.start) % GRANT_WINDOW_FRAMES :: GRANT_WINDOW_FRAMES]


def select_window_rows(
    frame: int, settings: SectorSettings, rows: set[int], byte_limits: Sequence[int]
) -> list[int]:
    """Return those of rows whose byte_limits the plan of frame may grant for its window."""
    return [
        row
        for budget in settings.budgets
        for row in _list_own_rows(frame, budget)
        if row in rows and byte_limits[row] <= budget.pole_share_bytes
    ]


def sum_sector_bytes(
    settings: SectorSettings, rows: list[int], byte_limits: Sequence[int]
) -> list[int]:
    """Return the sum of the byte_limits of rows, which ascend, for each of settings.budgets."""
    ends = [bisect.bisect_left(rows, budget.rows.stop) for budget in settings.budgets]
    return [
        sum(map(byte_limits.__getitem__, rows[start:end]))
        for start, end in itertools.pairwise([0, *ends])
    ]


class GrantLedger:
    """The newest decided windows of each cohort."""

    def __init__(self) -> None:
        self._windows = [deque[Window](maxlen=_WINDOWS_PER_COHORT) for _ in _COHORTS]

    def choose_offsets(self, frame: int, has_reserve: bool) -> tuple[int, int]:
        """Return the start and the stop of the window of the plan of frame, from frame.

        With has_reserve, it lasts longer into a stall, but delays a change of plan by as much.
        """
        windows, latest_stop = self._windows[frame % len(_COHORTS)], 1 + LAST_WINDOW_OFFSET
        if windows and (previous := windows[-1]).plan_frame == frame - GRANT_WINDOW_FRAMES:
            stop_offset = latest_stop if has_reserve else 1 + GRANT_WINDOW_FRAMES
            return previous.frames.stop - frame, stop_offset
        return WINDOW_LEAD_FRAMES, latest_stop

    def add_window(self, frame: int, offsets: tuple[int, int], content: bytes) -> Window:
        """Record the window_offsets and the window_content of the decided plan of frame."""
        frames = range(frame + offsets[0], frame + offsets[1])
        if (windows := self._windows[frame % len(_COHORTS)]) and windows[-1].content == content:
            window = Window(frame, frames, windows[-1].grants, content, is_changed=False)
        else:
            grants = decode_grant_set(content) if content else NO_GRANTS
            window = Window(frame, frames, grants, content, is_changed=True)
        windows.append(window)
        return window

    def add_empty_window(self, frame: int) -> None:
        """Record that frame has no plan. Its window ends early, at every replica alike."""
        self.add_window(frame, (self.choose_offsets(frame, False)[0], 1 + GRANT_WINDOW_FRAMES), b"")

    def list_windows(self, frame: int) -> list[Window]:
        """Return the known windows that cover frame, which is not before the newest plan's."""
        return [item for windows in self._windows for item in windows if frame in item.frames]

    def list_unexpired_windows(self, frame: int) -> list[Window]:
        """Return the known windows that cover frame or a later one, the newest last."""
        windows = [item for items in self._windows for item in items if frame < item.frames.stop]
        return sorted(windows, key=lambda item: item.plan_frame)

    def select_frame_rows(
        self, frame: int, settings: SectorSettings, rows: set[int], byte_limits: Sequence[int]
    ) -> list[int]:
        """Return those of rows whose byte_limits the plan of frame may grant for frame itself."""
        rows, budgets = rows.copy(), settings.budgets
        windows = [
            next((item for item in items if frame in item.frames), None) for items in self._windows
        ]
        for cohort, window in enumerate(windows):
            pole_count = len(settings.pole_ids)
            taken_rows = window.grants.pole_rows if window else list_cohort_rows(cohort, pole_count)
            rows.difference_update(taken_rows)
        if not rows:
            return []
        selected_rows = []
        for index, budget in enumerate(budgets):
            spare_bytes = budget.compute_available_bytes(frame)
            for cohort, window in enumerate(windows):
                if window is None:
                    spare_bytes -= len(_list_own_rows(cohort, budget)) * budget.pole_share_bytes
                elif window.grants.pole_rows:
                    spare_bytes -= window.grants.sector_bytes[index]
            own_rows = sorted(rows.intersection(budget.rows))
            selected_rows += _select_affordable_rows(own_rows, byte_limits, spare_bytes)
        return selected_rows


def _select_affordable_rows(
    rows: list[int], byte_limits: Sequence[int], spare_bytes: int
) -> list[int]:
    if sum(map(byte_limits.__getitem__, rows)) <= spare_bytes:
        return rows
    selected_rows = []
    for row in rows:
        if byte_limits[row] <= spare_bytes:
            spare_bytes -= byte_limits[row]
            selected_rows.append(row)
    return selected_rows
