"""Repeats the actions of an archiver that fail, and counts their errors."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Final, TypeVar

from polefuse.archive.layout import ForeignArchiveError
from polefuse.archive.store import DamagedFileError, StoreError
from polefuse.client import RequestError, ServiceUnavailableError
from polefuse.logs import log_error, log_info, log_warning

Value = TypeVar("Value")

SITE_ERRORS: Final = (RequestError, ServiceUnavailableError)
_MIN_INTERVAL_S, _MAX_INTERVAL_S = 0.25, 5.0
_REFUSED_STATUSES: Final = (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)


class Retrier:
    """error_counts is by cause. A shard of None stands for the whole site."""

    def __init__(self) -> None:
        self.error_counts = Counter(site=0, store=0, internal=0)
        self._causes: dict[int | None, str] = {}  # by shard, the one that was logged last

    def record_error(self, shard: int | None, error: Exception) -> None:
        """Count error and log a new cause. Raise it if the token or the archive is refused."""
        is_refusal = isinstance(error, RequestError) and error.http_status in _REFUSED_STATUSES
        if is_refusal or isinstance(error, ForeignArchiveError):
            raise error
        is_store_error = isinstance(error, StoreError | DamagedFileError)
        cause = (
            "site" if isinstance(error, SITE_ERRORS) else "store" if is_store_error else "internal"
        )
        self.error_counts[cause] += 1
        if self._causes.get(shard) == cause:
            return
        if cause == "site":
            log_warning("site_unavailable", shard=shard, cause=str(error))
        elif is_store_error:
            log_error("store_unavailable", shard=shard, cause=str(error))
        else:
            log_error("archiving_failed", error, shard=shard)
        self._causes[shard] = cause

    async def retry_action(
        self, shard: int | None, action: Callable[[], Awaitable[Value]]
    ) -> Value:
        """Return the first result of action, or raise what record_error raises."""
        interval_s = _MIN_INTERVAL_S
        while True:
            try:
                value = await action()
            except Exception as error:
                self.record_error(shard, error)
                await asyncio.sleep(interval_s)
                interval_s = min(2 * interval_s, _MAX_INTERVAL_S)
                continue
            if self._causes.pop(shard, None):
                log_info("archiving_resumed", shard=shard)
            return value
