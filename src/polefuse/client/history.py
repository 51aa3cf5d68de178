"""Reads a sector's stored outcomes, from whichever replica has them."""

from collections.abc import AsyncGenerator, Sequence
from typing import Final

from polefuse.client.connection import (
    TRANSIENT_ERRORS,
    Connection,
    HistoryGap,
    RequestError,
    ServiceUnavailableError,
)
from polefuse.results.row_records import OUTCOME_STREAM_TYPE
from polefuse.results.row_stream import iterate_outcomes

_HEADERS: Final = {"Accept": OUTCOME_STREAM_TYPE}
_GAP_WITNESS_COUNT: Final = 2


async def iterate_history(
    connection: Connection, sector: int, urls: Sequence[str], first_frame: int, stop_frame: int
) -> AsyncGenerator[tuple[int, bytes] | HistoryGap, None]:
    """Yield each frame before stop_frame with its stored outcome, or the gap that contains it.

    urls are the sector's replicas by priority; the last is asked first, since it is the least
    busy. A gap may extend past stop_frame. It is yielded only if two replicas report it and none
    serves its first frame. If no replica makes progress, this raises RequestError for a refusal
    by all, and otherwise ServiceUnavailableError.
    """
    frame, urls = first_frame, list(reversed(urls))
    while frame < stop_frame:
        start_frame, gaps, errors = frame, [], list[Exception]()
        for url in urls:
            query = f"first_frame={frame}&last_frame={stop_frame - 1}"
            try:
                async with connection.open_stream(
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
                errors.append(ServiceUnavailableError(f"{url}: {error or type(error).__name__}"))
            if frame > start_frame:
                break
        if frame > start_frame:
            continue
        if len(gaps) >= _GAP_WITNESS_COUNT:
            gap = min(gaps, key=lambda item: item.stop_frame)
            yield gap
            frame = max(gap.stop_frame, frame + 1)
        elif not gaps and all(isinstance(error, RequestError) for error in errors):
            raise errors[0]
        else:
            raise ServiceUnavailableError(
                f"no replica of sector {sector} serves frame {frame}: {'; '.join(map(str, errors))}"
            )
