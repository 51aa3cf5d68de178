"""Reads a sector's stored outcomes, from whichever replica has them."""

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


async def fetch_site_time_s(
    connection: Connection, urls: Sequence[str], intersection: int
) -> float:
    """Return the Unix time with which the replicas at urls number the frames of intersection."""
    body = await connection.fetch_hedged(urls, f"/v1/intersections/{intersection}/time")
    return msgspec.json.decode(body, type=SiteTime).time_ms / 1000


class HistoryReader:
    """urls are the sector's replicas by priority.

    The last is asked first, since it is the least busy, and from then on the one that has answered.
    With is_whole_shard, the outcomes include the other sectors of the shard, so that the replica
    need not encode them again.
    """

    def __init__(
        self, connection: Connection, sector: int, urls: Sequence[str], is_whole_shard: bool = False
    ) -> None:
        self._connection, self._sector, self._urls = connection, sector, list(reversed(urls))
        self._query_suffix = "&whole_shard=true" * is_whole_shard
        self._failed_urls: set[str] = set()  # whose last request has failed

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
                try:
                    async with self._connection.open_stream(
                        f"{url}/v1/sectors/{sector}/history?{query}", _HEADERS
                    ) as content:
                        async for outcome in iterate_outcomes(content.iter_any()):
                            if outcome[0] != frame:
                                raise ServiceUnavailableError(f"{url} sent frame {outcome[0]}")
                            yield outcome
                            frame += 1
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
                self._urls.sort(key=url.__ne__)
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
