"""The CSV files of the log. A slow or full disk never delays a controller."""

import asyncio
import fcntl
import logging
import os
from collections import defaultdict
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Final, NoReturn

from polefuse.adapters.signal_log.records import Event, QueueLength, Record, RedLightEntry
from polefuse.config.files import replace_file
from polefuse.errors import InputError
from polefuse.maps.geometry import DetectorZone

_FLUSH_INTERVAL_S: Final = 1.0
_MAX_PENDING_COUNT: Final = 500_000
_BATCH_COUNT: Final = 2000
_PROBE_COUNT: Final = 20
_BLOCK_BYTES: Final = 8192
# By type: the directory, the length of the time's prefix that names a file, and the columns.
_TABLES: Final[dict[type, tuple[str, int, str]]] = {
    Event: ("events", 13, "TimeStamp,DeviceId,EventId,Parameter"),
    RedLightEntry: (
        "red_light_entries",
        10,
        "time,intersection,frame,object_id,class,leg,lane,movement,phase,red_s,speed_m_s",
    ),
    QueueLength: ("queues", 13, "time,intersection,leg,lane,length_m,vehicle_count,is_truncated"),
}
_DETECTORS_DIRECTORY: Final = "detectors"

_logger = logging.getLogger(__name__)


def _format_cell(value: object) -> str:
    if not isinstance(value, str):
        return "" if value is None else str(int(value) if isinstance(value, int) else value)
    if value.startswith(("=", "+", "-", "@", "\t", "\r")):  # A spreadsheet would evaluate it.
        value = f"'{value}"
    # The csv module quotes only the characters of its own line terminator.
    return '"{}"'.format(value.replace('"', '""')) if set(value) & set(',"\r\n') else value


def _format_rows(rows: Iterable[Sequence[object]]) -> bytes:
    return "".join(",".join(map(_format_cell, row)) + "\n" for row in rows).encode()


def _name_function(zone: DetectorZone) -> str:
    """Return the role by which the atspm package selects detectors."""
    rule = zone.properties
    # atspm counts each actuation of an Advance detector as one vehicle, so only pulses qualify.
    presence_function = "Advance_Call" if rule.needs_stop_line else "Presence"
    return rule.function or ("Advance" if rule.mode == "pulse" else presence_function)


def _find_last_row_end(descriptor: int, size: int) -> int:
    """A power failure can leave any number of zeros at the end of a file."""
    for stop in range(size, 0, -_BLOCK_BYTES):
        start = max(stop - _BLOCK_BYTES, 0)
        if length := os.pread(descriptor, stop - start, start).rfind(b"\n") + 1:
            return start + length
    return 0


def _append_rows(path: Path, header: str, content: bytes) -> None:
    """Append content, after removing the partial row that a crash or a full disk has left."""
    path.parent.mkdir(exist_ok=True)
    with path.open("a+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # Several processes may share the directory.
        size = _find_last_row_end(file.fileno(), file.seek(0, os.SEEK_END))
        file.truncate(size)
        content = content if size else f"{header}\n".encode() + content
        if file.write(content) < len(content):
            file.truncate(size)
            raise OSError(f"{path}: the disk is full")


class SignalLog:
    """Collects the records of all controllers, and writes them below directory.

    Attributes:
        dropped_count: The records that were lost while the disk did not accept them.
    """

    def __init__(self, directory: Path) -> None:
        try:
            (directory / _DETECTORS_DIRECTORY).mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise InputError(f"--log {directory}: {error.strerror}") from None
        self.dropped_count, self._directory, self._error = 0, directory, ""
        self._pending: list[tuple[int, Record]] = []  # with their intersections
        self._zones = defaultdict[int, dict[object, Sequence[DetectorZone]]](dict)
        self._detector_files: dict[int, bytes] = {}  # that are unwritten, by intersection
        self._flush: asyncio.Task[None] | None = None

    def add_record(self, intersection: int, record: Record) -> None:
        """Write record with the next flush."""
        if len(self._pending) < _MAX_PENDING_COUNT:
            self._pending.append((intersection, record))
        else:
            self.dropped_count += 1

    def set_zones(self, intersection: int, owner: object, zones: Sequence[DetectorZone]) -> None:
        """Describe the detectors of one of the controller files of intersection."""
        self._zones[intersection][owner] = zones
        rows = {
            (intersection, zone.phase, zone.properties.detector, _name_function(zone))
            for zones in self._zones[intersection].values()
            for zone in zones
            if zone.phase and zone.kind == "vehicle"
        }
        header = b"DeviceId,Phase,Parameter,Function\n"
        self._detector_files[intersection] = header + _format_rows(sorted(rows)) if rows else b""

    async def flush_forever(self) -> NoReturn:
        """Call flush_records periodically."""
        while True:
            await asyncio.sleep(_FLUSH_INTERVAL_S)
            await self.flush_records()

    async def flush_records(self) -> None:
        """Write the pending records. Those that the disk refuses stay pending."""
        if self._flush:
            await asyncio.shield(self._flush)
        self._flush = asyncio.create_task(self._flush_once())
        await asyncio.shield(self._flush)

    async def _flush_once(self) -> None:
        error = self._error
        while True:
            # Formatting holds the interpreter's lock, so a failing disk gets only a few records.
            count = _PROBE_COUNT if error else _BATCH_COUNT
            records, self._pending = self._pending[:count], self._pending[count:]
            files, self._detector_files = self._detector_files, {}
            is_last = len(records) < count
            error = await asyncio.to_thread(self._write_files, records, files)
            self._pending[:0], self._detector_files = records, files | self._detector_files
            if error or is_last:
                break
        if error != self._error:
            _logger.warning(
                "the log %s", f"is not written: {error}" if error else "is written again"
            )
        self._error = error

    def _write_files(self, records: list[tuple[int, Record]], files: dict[int, bytes]) -> str:
        """Remove what is written from records and files, and return the error, if any."""
        tables = defaultdict[tuple[type, str], list[tuple[str, int, Record]]](list)
        for intersection, record in sorted(records, key=lambda entry: entry[1].time_s):
            time = datetime.fromtimestamp(round(record.time_s, 1), UTC).replace(tzinfo=None)
            text = time.isoformat(timespec="milliseconds")
            tables[type(record), text[: _TABLES[type(record)][1]]].append(
                (text, intersection, record)
            )
        try:
            for intersection, content in list(files.items()):
                path = self._directory / _DETECTORS_DIRECTORY / f"{intersection}.csv"
                replace_file(path, content) if content else path.unlink(missing_ok=True)
                del files[intersection]
            for (record_type, name), entries in list(tables.items()):
                directory, _, header = _TABLES[record_type]
                # The atspm package expects times without a zone.
                suffix = "" if record_type is Event else "Z"
                rows = ((text + suffix, key, *record[1:]) for text, key, record in entries)
                _append_rows(
                    self._directory / directory / f"{name}.csv", header, _format_rows(rows)
                )
                del tables[record_type, name]
        except OSError as error:
            return error.strerror or str(error)
        finally:
            records[:] = [entry[1:] for entries in tables.values() for entry in entries]
        return ""
