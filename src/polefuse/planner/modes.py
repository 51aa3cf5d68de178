"""How much of a server's CPU time a plan may cost."""

from enum import IntEnum


class PlanMode(IntEnum):
    """Each mode is cheaper and less accurate than the one before: see docs/planner.md."""

    NORMAL = 0
    ECONOMY = 1  # standing grants, under which poles upload in alternate frames
    MINIMAL = 2  # the same, with one datagram per upload
