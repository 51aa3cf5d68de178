"""Rereads of past results through the HTTP API."""

import asyncio
import contextlib
from collections.abc import AsyncIterable, AsyncIterator
from http import HTTPStatus
from typing import NamedTuple

import aiohttp
import msgspec

from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.recording.results import NO_RESPONSE, RereadRecorder, compute_digest
from polefuse.simulation.sector_context import SectorContext

RETRY_INTERVAL_S = 0.25
_HISTORY_ATTEMPT_COUNT = 3


class Endpoint(NamedTuple):
    """A replica's API."""

    node: int
    base_url: str


class _ResultKey(msgspec.Struct):
    intersection: int
    frame: int


_decode_key = msgspec.json.Decoder(_ResultKey).decode


async def _iterate_line_digests(
    chunks: AsyncIterable[bytes],
) -> AsyncIterator[tuple[int, dict[int, str]]]:
    """Yield frames with digests by intersection, from a history in JSON Lines."""
    remainder = b""
    async for chunk in chunks:
        *lines, remainder = (remainder + chunk).split(b"\n")
        for line in lines:
            key = _decode_key(line)
            yield key.frame, {key.intersection: compute_digest(line)}


class Rereader:
    """Rereads results of one sector, and passes each answer to recorder."""

    def __init__(
        self,
        context: SectorContext,
        session: aiohttp.ClientSession,
        fault_board: FaultBoard,
        recorder: RereadRecorder,
    ) -> None:
        self._context = context
        self._session = session
        self._fault_board = fault_board
        self._recorder = recorder

    async def reread_result(self, endpoint: Endpoint, intersection: int, frame: int) -> None:
        url = f"{endpoint.base_url}/v1/intersections/{intersection}/results/{frame}"
        requested_ns, http_status, digest = self._context.read_time_ns(), NO_RESPONSE, None
        with contextlib.suppress(*TRANSIENT_ERRORS):
            async with self._session.get(url) as response:
                if response.status == HTTPStatus.OK:
                    digest = compute_digest(await response.read())
                http_status = response.status
        self._recorder.record_reread(
            intersection, frame, endpoint.node, requested_ns, http_status, digest
        )

    async def reread_history(self, endpoint: Endpoint) -> None:
        """Reread every recorded frame, resuming after each interruption."""
        frames, failure_count = self._context.recorded_frames, 0
        while frames and failure_count < _HISTORY_ATTEMPT_COUNT:
            if self._fault_board.get_faults(endpoint.node).is_paused:
                return
            await asyncio.sleep(failure_count * RETRY_INTERVAL_S)
            finished_count = await self._reread_frames(endpoint, frames)
            failure_count = 0 if finished_count else failure_count + 1
            frames = frames[finished_count:]

    async def _reread_frames(self, endpoint: Endpoint, frames: range) -> int:
        """Request frames in bulk, and return how many of them need no further request."""
        url = f"{endpoint.base_url}/v1/sectors/{self._context.sector.id}/history"
        query = {"first_frame": frames[0], "last_frame": frames[-1]}
        requested_ns, finished_count = self._context.read_time_ns(), 0
        with contextlib.suppress(*TRANSIENT_ERRORS):
            async with self._session.get(url, params=query) as response:
                request = endpoint.node, requested_ns, response.status
                if response.status != HTTPStatus.OK:
                    for intersection in self._context.layout.intersection_ids.tolist():
                        self._recorder.record_reread(intersection, frames[0], *request)
                    return int(response.status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE))
                async for frame, digests in _iterate_line_digests(response.content.iter_any()):
                    for intersection, digest in digests.items():
                        self._recorder.record_reread(intersection, frame, *request, digest)
                    finished_count = frame - frames.start
                return len(frames)
        return finished_count
