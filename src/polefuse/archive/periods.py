"""Local times and the periods that they delimit, as frames."""

import contextlib
import os
import re
from datetime import UTC, date, datetime, timedelta, tzinfo
from enum import StrEnum
from pathlib import Path
from typing import Final
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import numpy as np
from numpy.typing import NDArray

from polefuse.archive.layout import FRAME_MS, QUARTER_FRAMES
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.errors import InputError

_EPOCH: Final = datetime(1970, 1, 1, tzinfo=UTC)
_FRAME_PERIOD: Final = timedelta(milliseconds=FRAME_MS)
_DAY_OFFSETS: Final = {"today": 0, "yesterday": -1}
_YEARS: Final = range(1971, 2200)
# The month, the day or the hour of a time, if it has one digit.
_SHORT_FIELD_PATTERN: Final = re.compile(r"(?<=[-T ])[0-9](?![0-9])")
_LOCAL_ZONE_PATH: Final = "/etc/localtime"


class BinSize(StrEnum):
    QUARTER = "15min"
    HOUR = "hour"
    DAY = "day"
    TOTAL = "total"


def load_time_zone(name: str | None) -> tzinfo:
    """Return the IANA time zone name, or else this host's."""
    host_name = os.environ.get("TZ", "").removeprefix(":") or _LOCAL_ZONE_PATH
    try:
        if name or not host_name.startswith("/"):
            return ZoneInfo(name := name or host_name)
        with contextlib.suppress(FileNotFoundError), Path(host_name).open("rb") as file:
            return ZoneInfo.from_file(file, "this host's time zone")
        return UTC
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise InputError(
            f"unknown time zone {name!r:.60}; expected one such as America/Los_Angeles"
        ) from None


def convert_frame(frame: int, zone: tzinfo) -> datetime:
    """Return the local time at which frame starts."""
    return (_EPOCH + frame * _FRAME_PERIOD).astimezone(zone)


def parse_time(text: str, zone: tzinfo) -> int:
    """Return the frame of an ISO 8601 date or time, "today", "yesterday" or a frame number.

    As in a spreadsheet, a date may have slashes, and leading zeros are optional up to the hour.
    """
    if re.fullmatch("[0-9]{11}", text := text.strip()):
        return int(text)
    iso_text = _SHORT_FIELD_PATTERN.sub(r"0\g<0>", text.replace("/", "-"))
    try:
        if text in _DAY_OFFSETS:
            iso_text = str(datetime.now(zone).date() + timedelta(_DAY_OFFSETS[text]))
        time = datetime.fromisoformat(iso_text)
        if time.year not in _YEARS:
            raise ValueError
    except ValueError:
        raise InputError(
            f"{text!r:.60} is not a time such as 2027-01-08, 2027-01-08T14:00 or yesterday"
        ) from None
    if time.tzinfo is None:
        time, later = time.replace(tzinfo=zone), time.replace(tzinfo=zone, fold=1)
        if time.utcoffset() != later.utcoffset() and not _is_date(iso_text):
            if time.timestamp() > later.timestamp():
                raise InputError(f"{text} does not exist in {zone}, whose clocks skip it")
            raise InputError(
                f"{text} occurs twice in {zone}; give {time.isoformat()} or {later.isoformat()}"
            )
    return (time - _EPOCH) // _FRAME_PERIOD


def _is_date(text: str) -> bool:
    try:
        date.fromisoformat(text)
    except ValueError:
        return False
    return True


def divide_period(period: range, size: BinSize, zone: tzinfo) -> NDArray[np.int64]:
    """Return the edges of the bins that cover period. Only TOTAL is not aligned to local time."""
    if size is BinSize.TOTAL:
        return np.array([period.start, period.stop])
    # Every time zone's offset is a multiple of a quarter hour, and no day has 26 hours.
    margin = 1 if size is BinSize.QUARTER else 26 * 4
    quarters = np.arange(
        period.start // QUARTER_FRAMES - margin, period.stop // QUARTER_FRAMES + margin + 1
    )
    edges = quarters * QUARTER_FRAMES
    if size is not BinSize.QUARTER:
        times = [
            datetime.fromtimestamp(frame // FRAMES_PER_SECOND, zone) for frame in edges.tolist()
        ]
        if size is BinSize.HOUR:
            edges = edges[[time.minute == 0 for time in times]]
        else:
            edges = edges[1:][np.diff([time.toordinal() for time in times]) > 0]
    return edges[
        np.searchsorted(edges, period.start, "right") - 1 : np.searchsorted(edges, period.stop) + 1
    ]
