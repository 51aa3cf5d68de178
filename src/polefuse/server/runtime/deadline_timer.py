"""A timer for the event loop that is set to an absolute time, with nanosecond resolution."""

import asyncio
import ctypes
import os
import struct
import time
from collections.abc import Callable
from typing import Final

from polefuse.constants import SECOND_NS

_LIBC: Final = ctypes.PyDLL(None, use_errno=True)
_set_time: Final = _LIBC.timerfd_settime
_ABSOLUTE_TIME: Final = 1
_pack_times: Final = struct.Struct("@4l").pack  # struct itimerspec: an interval, then a time


class DeadlineTimer:
    """A timerfd(2). The loop's own timers count whole milliseconds, and allocate when set.

    Once the deadline has passed, each pass of the loop calls handle_expiry until set_deadline.
    """

    def __init__(self, handle_expiry: Callable[[], None]) -> None:
        self._descriptor = _LIBC.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create failed")
        asyncio.get_running_loop().add_reader(self._descriptor, handle_expiry)

    def set_deadline(self, monotonic_ns: int) -> None:
        """Replace the deadline by monotonic_ns, which must be positive."""
        times = _pack_times(0, 0, monotonic_ns // SECOND_NS, monotonic_ns % SECOND_NS)
        _set_time(self._descriptor, _ABSOLUTE_TIME, times, None)
