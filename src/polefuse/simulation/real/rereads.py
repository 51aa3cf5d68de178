"""Rereads of past results through the HTTP API."""

import asyncio
import contextlib
from http import HTTPStatus
from typing import NamedTuple

import aiohttp

from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.result_formats import RESULT_FORMATS
from polefuse.simulation.recording.results import NO_RESPONSE, RereadRecorder, compute_digest
from polefuse.simulation.sector_context import SectorContext

RETRY_INTERVAL_S = 0.25
_HISTORY_ATTEMPT_COUNT = 3


class Endpoint(NamedTuple):
    """A replica's API."""

    node: int
    base_url: str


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
        self._format = RESULT_FORMATS[context.scenario.subscribers.stream]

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
        headers = {"Accept": self._format.history_media_type}
        requested_ns, finished_count = self._context.read_time_ns(), 0
        with contextlib.suppress(*TRANSIENT_ERRORS):
            async with self._session.get(url, params=query, headers=headers) as response:
                request = endpoint.node, requested_ns, response.status
                if response.status != HTTPStatus.OK:
                    for intersection in self._context.layout.intersection_ids.tolist():
                        self._recorder.record_reread(intersection, frames[0], *request)
                    return int(response.status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE))
                chunks = response.content.iter_any()
                async for frame, digests in self._format.iterate_history(chunks):
                    for intersection, digest in digests.items():
                        self._recorder.record_reread(intersection, frame, *request, digest)
                    # The last frame may be partial, so it is requested once more. A response that
                    # is cut off again after that frame has reached lost frames.
                    finished_count = max(frame - frames.start, 1)
                return len(frames)
        return finished_count
