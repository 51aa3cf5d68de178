"""How much of a server's CPU time a plan may cost."""

from enum import IntEnum


class PlanMode(IntEnum):
    """Modes by decreasing cost and accuracy: see the docstring of this package."""

    NORMAL = 0
    ECONOMY = 1  # standing grants, under which poles upload in alternate frames
    MINIMAL = 2  # the same, with one datagram per upload
