"""Reads a sector's stored outcomes, from whichever replica has them."""

import math
import time
from collections.abc import AsyncGenerator, Sequence
from typing import Final

import msgspec

from polefuse.client.connection import (
    TRANSIENT_ERRORS,
    Connection,
    HistoryGap,
    RequestError,
    ServiceUnavailableError,
)
from polefuse.config.topology import SiteTime
from polefuse.results.row_records import OUTCOME_STREAM_TYPE
from polefuse.results.row_stream import iterate_outcomes

HistoryEvent = tuple[int, bytes] | HistoryGap
_HEADERS: Final = {"Accept": OUTCOME_STREAM_TYPE}
_GAP_WITNESS_COUNT: Final = 2
# A replica's rate, in frames per second of waiting for it, is measured over this much waiting.
_RATE_INTERVAL_S: Final = 1.0
# Below this rate, a replica is left for one that is untried, or was this many times faster.
_SLOW_RATE: Final = 200.0
_MIN_RATE_RATIO: Final = 2.0


async def fetch_site_time_s(
    connection: Connection, urls: Sequence[str], intersection: int
) -> float:
    """Return the Unix time with which the replicas at urls number the frames of intersection."""
    body = await connection.fetch_hedged(urls, f"/v1/intersections/{intersection}/time")
    return msgspec.json.decode(body, type=SiteTime).time_ms / 1000


class HistoryReader:
    """urls are the sector's replicas by priority.

    The last is asked first, since it is the least busy, and from then on the one that has answered,
    unless it is slow: a saturated server gives reads about 1% of its time.
    With is_whole_shard, the outcomes include the other sectors of the shard, so that the replica
    need not encode them again.
    """

    def __init__(
        self, connection: Connection, sector: int, urls: Sequence[str], is_whole_shard: bool = False
    ) -> None:
        self._connection, self._sector, self._urls = connection, sector, list(reversed(urls))
        self._query_suffix = "&whole_shard=true" * is_whole_shard
        self._failed_urls: set[str] = set()  # whose last request has failed
        self._rates = dict.fromkeys(self._urls, math.inf)
        # By URL, the frames since its latest rate and the wait for them.
        self._measurements: dict[str, tuple[int, float]] = {}

    def _choose_next_url(self, url: str, wait_s: float) -> str:
        """Record that a frame from url took wait_s, and return the URL for the next frame."""
        frame_count, total_s = self._measurements.pop(url, (0, 0.0))
        frame_count, total_s = frame_count + 1, total_s + wait_s
        if total_s < _RATE_INTERVAL_S:
            self._measurements[url] = frame_count, total_s
            return url
        rate = self._rates[url] = frame_count / total_s
        working_urls = (item for item in self._urls if item not in self._failed_urls)
        fastest_url = max(working_urls, key=self._rates.__getitem__)
        is_better = rate < _SLOW_RATE and self._rates[fastest_url] > _MIN_RATE_RATIO * rate
        return fastest_url if is_better else url

    async def iterate_events(
        self, first_frame: int, stop_frame: int
    ) -> AsyncGenerator[HistoryEvent, None]:
        """Yield each frame before stop_frame with its stored outcome, or the gap that contains it.

        A gap may extend past stop_frame. It is yielded only if two replicas report it and none
        serves its first frame. If no replica makes progress, this raises RequestError for a refusal
        by all, and otherwise ServiceUnavailableError.
        """
        frame, sector = first_frame, self._sector
        while frame < stop_frame:
            start_frame, gaps, errors = frame, list[HistoryGap](), list[Exception]()
            for url in self._urls:
                # More frames would expire during another timeout, and so on without end.
                expired_count = sum(gap.reason == "expired" for gap in gaps)
                if expired_count >= _GAP_WITNESS_COUNT and url in self._failed_urls:
                    continue
                self._failed_urls.discard(url)
                query = f"first_frame={frame}&last_frame={stop_frame - 1}{self._query_suffix}"
                next_url, wait_start_s = url, time.monotonic()
                try:
                    async with self._connection.open_stream(
                        f"{url}/v1/sectors/{sector}/history?{query}", _HEADERS
                    ) as content:
                        async for outcome in iterate_outcomes(content.iter_any()):
                            if outcome[0] != frame:
                                raise ServiceUnavailableError(f"{url} sent frame {outcome[0]}")
                            next_url = self._choose_next_url(url, time.monotonic() - wait_start_s)
                            yield outcome
                            frame, wait_start_s = frame + 1, time.monotonic()
                            if next_url != url:
                                break
                    errors.append(ServiceUnavailableError(f"{url} ended its response"))
                except RequestError as error:
                    errors.append(error)
                    gaps += [error.gap] if error.gap else []
                except TRANSIENT_ERRORS as error:
                    self._failed_urls.add(url)
                    cause = error or type(error).__name__
                    errors.append(ServiceUnavailableError(f"{url}: {cause}"))
                if frame > start_frame:
                    break
            self._urls.sort(key=self._failed_urls.__contains__)
            if frame > start_frame:
                self._urls.sort(key=next_url.__ne__)
            elif len(gaps) >= _GAP_WITNESS_COUNT:
                gap = min(gaps, key=lambda item: item.stop_frame)
                yield gap
                frame = max(gap.stop_frame, frame + 1)
            elif not gaps and all(isinstance(error, RequestError) for error in errors):
                raise errors[0]
            else:
                causes = "; ".join(map(str, errors))
                raise ServiceUnavailableError(
                    f"no replica of sector {sector} serves frame {frame}: {causes}"
                )
