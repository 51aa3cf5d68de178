"""What a machine can prove about the time, for a replica that has no peer or pole to ask."""

import ctypes
from pathlib import Path
from typing import Final

from polefuse.constants import SECOND_NS

_BOOT_ID_PATH: Final = Path("/proc/sys/kernel/random/boot_id")
_TIME_ERROR: Final = 5  # from adjtimex(2): the clock is not synchronized


class _Timex(ctypes.Structure):
    """struct timex of adjtimex(2). With modes 0, the call changes nothing."""

    _fields_ = (
        ("modes", ctypes.c_uint),
        ("offset_and_frequency", ctypes.c_long * 2),
        ("max_error_us", ctypes.c_long),
        ("tuning", ctypes.c_long * 5),
        ("time_s", ctypes.c_long),
        ("remainder", ctypes.c_long * 32),
    )


class HostClock:
    """A machine that proves nothing. boot_id is empty, or unique to one monotonic clock."""

    boot_id = ""

    def read_latest_unix_ns(self) -> int | None:
        """Return an upper bound on the true time, if there is one."""
        return None


class KernelClock(HostClock):
    """The boot ID of Linux, and the error bound that an NTP daemon maintains in it."""

    def __init__(self) -> None:
        self._adjtimex = ctypes.CDLL(None).adjtimex
        try:
            self.boot_id = _BOOT_ID_PATH.read_text().strip()
        except OSError:
            self.boot_id = ""

    def read_latest_unix_ns(self) -> int | None:
        """Return the kernel's time plus its maximum error; None unless it is synchronized."""
        state = _Timex()
        if not 0 <= self._adjtimex(ctypes.pointer(state)) < _TIME_ERROR:
            return None
        return int((state.time_s + 1) * SECOND_NS + state.max_error_us * 1000)
