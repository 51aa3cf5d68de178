"""Structured logging: one JSON object per line on standard error."""

import contextlib
import logging
import os
import queue
import sys
import threading
from datetime import UTC, datetime
from typing import Final, NoReturn

import msgspec

_MAX_QUEUED_LINES: Final = 1000
_FLUSH_TIMEOUT_S: Final = 1.0
_logger = logging.getLogger("polefuse")


class _JsonFormatter(logging.Formatter):
    def __init__(self, context: dict[str, object]) -> None:
        super().__init__()
        self._context = context

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "event": record.getMessage(),
            **self._context,
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry, enc_hook=str).decode()


class BackgroundHandler(logging.Handler):
    """Writes from a thread and drops lines on overflow, so a stalled log file blocks no frame."""

    def __init__(self) -> None:
        super().__init__()
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._write_lines, name="log", daemon=True)
        self._thread.start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._lines.qsize() < _MAX_QUEUED_LINES:
            self._lines.put(self.format(record) + "\n")

    def close(self) -> None:
        self._lines.put(None)
        self._thread.join(_FLUSH_TIMEOUT_S)
        super().close()

    def _write_lines(self) -> None:
        while (line := self._lines.get()) is not None:
            with contextlib.suppress(OSError):
                os.write(sys.stderr.fileno(), line.encode())


def configure_logging(handler: logging.Handler, **context: object) -> None:
    """Send all log records to handler as JSON, each with the fields of context."""
    handler.setFormatter(_JsonFormatter(context))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    _logger.setLevel(logging.INFO)


def log_info(event: str, **fields: object) -> None:
    """Log a normal event."""
    _logger.info(event, extra={"fields": fields})


def log_warning(event: str, **fields: object) -> None:
    """Log a fault that the cluster tolerates."""
    _logger.warning(event, extra={"fields": fields})


def log_error(event: str, error: BaseException | None = None, **fields: object) -> None:
    """Log a fault that needs an operator, with the traceback of error."""
    _logger.error(event, exc_info=error, extra={"fields": fields})


def abort_worker(error: BaseException) -> NoReturn:
    """Log an unexpected exception and exit, so that the supervisor starts a new worker.

    A replica that was interrupted in the middle of a state change must not cast another vote.
    """
    log_error("worker_failed", error)
    logging.shutdown()
    os._exit(1)
