"""The endpoints that stream and reread results."""

import asyncio
import functools
import socket
import struct
from collections.abc import Callable, Mapping
from http import HTTPStatus
from operator import attrgetter
from typing import Final

import msgspec
from aiohttp import HttpVersion11, web

from polefuse.config.topology import SectorRoute, SiteTime
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, REPLICA_COUNT
from polefuse.replication.interface import Permit, ReadAnswer, ReadStatus
from polefuse.replication.limits import LIVE_FRAMES
from polefuse.results.rendering import render_lines, render_result
from polefuse.results.row_records import BASIC_ROW_STREAM_TYPE, OUTCOME_STREAM_TYPE, ROW_STREAM_TYPE
from polefuse.results.row_stream import format_outcome_record
from polefuse.results.selection import select_intersections
from polefuse.sector.centres import find_centre_period, find_layout_period, group_intersections
from polefuse.server.api.authorization import SCOPE_KEY, require_scope
from polefuse.server.api.live_subscriber import LiveSubscriber
from polefuse.server.api.replay import Replay, is_after_removal
from polefuse.server.api.responses import ApiError, UnknownIdError, build_json_response
from polefuse.server.api.throttle import BackgroundThrottle
from polefuse.server.runtime.sector_driver import SectorDriver
from polefuse.storage.limits import MAX_FRAME
from polefuse.storage.values import Epoch

_EVENT_STREAM_HEADERS: Final = {
    "Content-Type": "text/event-stream",
    "Cache-Control": "no-store",
    "X-Accel-Buffering": "no",
}
# Linux would otherwise queue megabytes of stale results for a subscriber that stopped reading.
_LIVE_SEND_BUFFER_BYTES: Final = 64 << 10  # per intersection
_ROW_TO_OUTCOME_SIZE_RATIO: Final = 3
_MAX_INTEGER_DIGITS: Final = 30
_MAX_TRACE_COUNT: Final = 300
_READ_BATCH_FRAMES: Final = 64
READ_ERRORS: Final = {
    ReadStatus.NOT_YET: (HTTPStatus.NOT_FOUND, "is in the future"),
    ReadStatus.BEFORE_START: (HTTPStatus.NOT_FOUND, "is before the start of service"),
    ReadStatus.EXPIRED: (HTTPStatus.GONE, "has expired"),
    ReadStatus.LOST: (HTTPStatus.GONE, "is lost: no replica knows whether it had a result"),
    ReadStatus.UNKNOWN: (HTTPStatus.SERVICE_UNAVAILABLE, "is not known to this replica yet"),
}


def _parse_integer(name: str, text: str | None) -> int:
    """Return text as an integer, saturated to the range of frame numbers."""
    digits = (text or "").removeprefix("-")
    if not (text and digits.isascii() and digits.isdigit() and len(digits) <= _MAX_INTEGER_DIGITS):
        raise ApiError(HTTPStatus.BAD_REQUEST, f"{name} must be an integer, got {text!a:.50}")
    return max(-1, min(int(text), MAX_FRAME - 1))


def _build_read_error(
    status: ReadStatus, frame: int, stop_frame: int = 0, **fields: object
) -> ApiError:
    http_status, description = READ_ERRORS[status]
    if stop_frame and status is ReadStatus.LOST:
        message = f"frame {frame} {description}; the loss ends before frame {stop_frame}"
        return ApiError(http_status, message, next_frame=stop_frame, **fields)
    return ApiError(http_status, f"frame {frame} {description}", **fields)


def _build_history_error(driver: SectorDriver, answer: ReadAnswer, frame: int) -> ApiError:
    """Return the error for frame. It has a gap if waiting for that frame is of no use."""
    stop_frame = answer.stop_frame
    if answer.status is ReadStatus.EXPIRED:
        stop_frame = max(driver.get_replication_status().first_retained_frame, frame + 1)
    elif answer.status not in (ReadStatus.LOST, ReadStatus.BEFORE_START):
        return _build_read_error(answer.status, frame)
    gap = {"reason": answer.status.name.lower(), "first_frame": frame, "stop_frame": stop_frame}
    return _build_read_error(answer.status, frame, stop_frame, gap=gap)


def _select_binary_type(request: web.Request, offered: list[str]) -> str | None:
    """Return the first of the offered media types that request accepts, or None for text."""
    accept = request.headers.get("Accept", "")
    accepted = [text.partition(";")[0].strip() for text in accept.split(",")]
    media_type = next(filter(accepted.__contains__, offered), None)
    if media_type is None and accept.startswith("application/vnd.polefuse."):
        message = f"Accept is {accept:.200}, but this node sends {' or '.join(offered)}"
        raise ApiError(HTTPStatus.NOT_ACCEPTABLE, message)
    return media_type


def _format_frame(frame: int, outcome: bytes, ids: list[int] | None, is_binary: bool) -> bytes:
    """Return the part of a sector's history for frame, with only the intersections ids if set."""
    if not is_binary:
        return render_lines(outcome, frame, ids)
    packed = outcome if ids is None else select_intersections(outcome, ids)
    return format_outcome_record(frame, packed)


def _read_current_state(driver: SectorDriver) -> tuple[int, int]:
    """Return the group's time in ns and the newest decided frame, if that is a live one."""
    status = driver.get_replication_status()
    time_ns, frame = driver.read_wall_ns() - status.clock_offset_ns, status.newest_decided_frame
    if frame is None or abs(time_ns // FRAME_PERIOD_NS - frame) > LIVE_FRAMES:
        raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, "this replica has no recent decision")
    return time_ns, frame


def _set_reset_on_close(request: web.Request, is_enabled: bool) -> None:
    """HTTP/1.0 has no final chunk, so only a reset tells its clients of a truncated response."""
    transport = request.transport
    if request.version < HttpVersion11 and transport is not None and not transport.is_closing():
        linger = struct.pack("ii", is_enabled, 0)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)


async def _start_response(request: web.Request, response: web.StreamResponse) -> None:
    """Send the headers. Until _end_response, any end of the connection reads as an error."""
    _set_reset_on_close(request, True)
    await response.prepare(request)


def _end_response(request: web.Request, is_complete: bool) -> None:
    """Undo _start_response if is_complete, and otherwise close without the final chunk."""
    if is_complete:
        _set_reset_on_close(request, False)
    elif request.version < HttpVersion11 and request.transport is not None:
        request.transport.abort()
    else:
        request.protocol.force_close()


class ResultEndpoints:
    """Serves the shards in drivers, by shard ID. routes is by intersection ID."""

    def __init__(self, drivers: Mapping[int, SectorDriver], throttle: BackgroundThrottle) -> None:
        self._drivers = drivers
        self.throttle = throttle
        self.assigned_sectors: set[int] = set()
        self._routes: Mapping[int, SectorRoute] = {}
        # By radio sector ID. Live streams read these lists, so they are updated in place.
        self._selections: dict[int, tuple[SectorRoute, list[int]]] = {}
        # The route of each stream of a whole shard, which has no other sector yet.
        self._whole_streams: dict[LiveSubscriber, SectorRoute] = {}

    @property
    def routes(self) -> Mapping[int, SectorRoute]:
        return self._routes

    @routes.setter
    def routes(self, routes: Mapping[int, SectorRoute]) -> None:
        self._routes = routes
        self.update_streams()

    def update_streams(self) -> None:
        """Let the live streams of whole sectors follow routes and each driver's live_epoch.

        It scans the routes of the whole site, so it must not be called for every frame.
        """
        for route, selection in self._selections.values():
            selection[:] = self._list_intersections(route, self._get_live_epoch(route))
        for subscriber, route in self._whole_streams.items():
            self._exclude_joined_sectors(subscriber, route)

    def _exclude_joined_sectors(self, subscriber: LiveSubscriber, route: SectorRoute) -> None:
        if (selection := self._find_live_selection(route)) is None:
            return
        if subscriber.binary_type == OUTCOME_STREAM_TYPE:
            subscriber.transport.abort()  # Stored outcomes would include the joined sector.
        else:
            subscriber.intersections = selection

    def _get_live_epoch(self, route: SectorRoute) -> Epoch | None:
        driver = self._drivers.get(route.shard_id)
        return driver.live_epoch if driver else None

    def _list_intersections(self, route: SectorRoute, epoch: Epoch | None) -> list[int]:
        """Return the IDs that the sector of route has ever had. routes may be older than epoch."""
        ids = {key for key, item in self._routes.items() if item.sector == route.sector}
        if epoch:
            ids.update(group_intersections(epoch.configuration).get(route.sector, ()))
        return sorted(ids)

    def _is_shard_shared(self, route: SectorRoute, epoch: Epoch | None) -> bool:
        if epoch and len(group_intersections(epoch.configuration)) > 1:
            return True
        return any(item.shard == route.shard_id for item in self._routes.values())

    def _find_selection(self, route: SectorRoute, epoch: Epoch | None) -> list[int] | None:
        """Return the intersections of the sector of route; None if its shard has no others."""
        is_shared = self._is_shard_shared(route, epoch)
        return self._list_intersections(route, epoch) if is_shared else None

    def _find_live_selection(self, route: SectorRoute) -> list[int] | None:
        """Return _find_selection as a list that update_streams keeps current."""
        if route.sector not in self._selections:
            if (selection := self._find_selection(route, self._get_live_epoch(route))) is None:
                return None
            self._selections[route.sector] = route, selection
        return self._selections[route.sector][1]

    def _find_route(self, request: web.Request) -> tuple[int, SectorRoute]:
        intersection = _parse_integer("intersection", request.match_info["intersection"])
        if (route := self.routes.get(intersection)) is None:
            message = f"unknown intersection {request.match_info['intersection']}"
            raise UnknownIdError(message)
        return intersection, route

    def _find_driver(self, route: SectorRoute) -> SectorDriver:
        if (driver := self._drivers.get(route.shard_id)) is None:
            if route.shard_id in self.assigned_sectors:
                raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, f"sector {route.sector} is starting")
            message = f"sector {route.sector} is not served at this address"
            raise ApiError(HTTPStatus.MISDIRECTED_REQUEST, message, replicas=route.replicas)
        return driver

    async def put_permits(self, request: web.Request) -> web.Response:
        """Pass each permit, by sector ID, to this worker's replica. Answer with those passed."""
        try:
            permits = msgspec.json.decode(await request.read(), type=dict[int, Permit])
        except (msgspec.DecodeError, UnicodeError) as error:
            raise ApiError(HTTPStatus.BAD_REQUEST, str(error)) from None
        permits = {sector: item for sector, item in permits.items() if sector in self._drivers}
        for sector, permit in permits.items():
            self._drivers[sector].apply_permit(permit)
        return build_json_response(permits)

    async def get_route(self, request: web.Request) -> web.Response:
        """Answer with the sector and the replicas of an intersection."""
        route = self._find_route(request)[1]
        if driver := self._drivers.get(route.shard_id):
            route = msgspec.structs.replace(route, slow_node=driver.find_slow_member())
        return build_json_response(route)

    async def get_result(self, request: web.Request) -> web.Response:
        """Answer with one saved result. The caller has acquired a slice of throttle."""
        intersection, route = self._find_route(request)
        frame = _parse_integer("frame", request.match_info["frame"])
        driver = self._find_driver(route)
        if (outcome := driver.feed.get_recent_outcome(frame)) is None:
            answer = await self._read_outcomes(driver, frame, frame)
            if answer.status != ReadStatus.FOUND:
                raise _build_read_error(answer.status, frame, answer.stop_frame)
            outcome = answer.outcomes[0]
            await self.throttle.acquire_slice()
        if (result := render_result(outcome, frame, intersection)) is None:
            if route.is_removed or is_after_removal(driver, intersection, frame):
                message = f"intersection {intersection} was removed, and frame {frame} lacks it"
                raise ApiError(HTTPStatus.NOT_FOUND, message)
            raise _build_read_error(ReadStatus.BEFORE_START, frame)
        return build_json_response(result)

    async def _read_outcomes(self, driver: SectorDriver, frame: int, last_frame: int) -> ReadAnswer:
        """Read a batch from frame. If frame is lost, stop_frame is the first one that is not."""
        await self.throttle.acquire_slice()
        answer = await driver.read_outcomes(frame, min(_READ_BATCH_FRAMES, last_frame - frame + 1))
        following = answer
        while following.status is ReadStatus.LOST:
            answer = answer._replace(stop_frame=following.stop_frame)
            await self.throttle.acquire_slice()
            following = await driver.read_outcomes(answer.stop_frame, 1)
        return answer

    async def get_intersection_history(self, request: web.Request) -> web.StreamResponse:
        """Answer with one intersection's results for a range of frames, as JSON Lines."""
        intersection, route = self._find_route(request)
        return await self._send_history(request, self._find_driver(route), intersection)

    async def get_sector_history(self, request: web.Request) -> web.StreamResponse:
        """Answer with a whole sector's results for a range of frames, as JSON Lines."""
        return await self._send_history(request, self._find_sector_driver(request), None)

    async def get_trace(self, request: web.Request) -> web.Response:
        """Answer with this replica's traces of the listed frames, or of its notable ones."""
        trace = self._find_sector_driver(request).get_trace()
        if "frames" in request.query:
            frames = [_parse_integer("frames", text) for text in request.query["frames"].split(",")]
            if len(frames) > _MAX_TRACE_COUNT:
                message = f"frames may list {_MAX_TRACE_COUNT} frames, got {len(frames)}"
                raise ApiError(HTTPStatus.BAD_REQUEST, message)
        else:
            latency_ms = _parse_integer("min_latency_ms", request.query.get("min_latency_ms", "0"))
            frames = trace.find_notable_frames(latency_ms, _MAX_TRACE_COUNT // REPLICA_COUNT)
        return build_json_response(trace.list_traces(frames))

    async def get_centres(self, request: web.Request) -> web.Response:
        """Answer with the centres to which the results from first_frame on refer."""
        driver = self._find_sector_driver(request)
        frame = _parse_integer("first_frame", request.query.get("first_frame"))
        _, newest_frame = _read_current_state(driver)
        if (period := find_centre_period(driver.get_epoch, newest_frame, frame)) is None:
            message = f"this replica does not know the centres of frame {frame}"
            raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, message)
        return build_json_response(period)

    async def get_layout(self, request: web.Request) -> web.Response:
        """Answer with an intersection and its poles as they were in a frame."""
        intersection, route = self._find_route(request)
        frame = _parse_integer("frame", request.match_info["frame"])
        driver = self._find_driver(route)
        if driver.get_epoch(MAX_FRAME) is None:
            raise _build_read_error(ReadStatus.UNKNOWN, frame)
        period = find_layout_period(driver.get_epoch, driver.feed.newest_frame, frame, intersection)
        return build_json_response(period)

    async def get_time(self, request: web.Request) -> web.Response:
        """Answer with the time on which the intersection's replicas agree."""
        time_ns, _ = _read_current_state(self._find_driver(self._find_route(request)[1]))
        return build_json_response(SiteTime(time_ns / MILLISECOND_NS))

    def _find_sector_driver(self, request: web.Request) -> SectorDriver:
        return self._find_driver(self._find_sector_route(request))

    def _find_sector_route(self, request: web.Request) -> SectorRoute:
        sector = _parse_integer("sector", request.match_info["sector"])
        route = next((route for route in self.routes.values() if route.sector == sector), None)
        if route is None:
            raise UnknownIdError(f"unknown sector {request.match_info['sector']}")
        return route

    async def _send_history(
        self, request: web.Request, driver: SectorDriver, intersection: int | None
    ) -> web.StreamResponse:
        frame = _parse_integer("first_frame", request.query.get("first_frame"))
        last_frame = _parse_integer("last_frame", request.query.get("last_frame"))
        if last_frame < frame:
            message = f"last_frame {last_frame} is before first_frame {frame}"
            raise ApiError(HTTPStatus.BAD_REQUEST, message)
        if (await self._read_outcomes(driver, last_frame, last_frame)).status == ReadStatus.NOT_YET:
            raise _build_read_error(ReadStatus.NOT_YET, last_frame)
        response = web.StreamResponse(headers={"Content-Type": "application/x-ndjson"})
        is_binary = intersection is None and _select_binary_type(request, [OUTCOME_STREAM_TYPE])
        if is_binary:
            response.content_type = OUTCOME_STREAM_TYPE
        if (whole_shard := request.query.get("whole_shard", "false")) not in ("true", "false"):
            message = f"whole_shard must be true or false, got {whole_shard!a:.50}"
            raise ApiError(HTTPStatus.BAD_REQUEST, message)
        is_selected = intersection is None and whole_shard == "false"
        route = self._find_sector_route(request) if is_selected else None
        epoch, selection = None, self._find_selection(route, None) if route else None
        while frame <= last_frame:
            answer = await self._read_outcomes(driver, frame, last_frame)
            if answer.status != ReadStatus.FOUND:
                if not response.prepared:
                    raise _build_history_error(driver, answer, frame)
                break
            if not response.prepared:
                await _start_response(request, response)
            for outcome in answer.outcomes:
                await self.throttle.acquire_slice()
                if route and (frame_epoch := driver.get_epoch(frame)) != epoch:
                    epoch, selection = frame_epoch, self._find_selection(route, frame_epoch)
                if intersection is None:
                    await response.write(_format_frame(frame, outcome, selection, bool(is_binary)))
                elif result := render_result(outcome, frame, intersection):
                    await response.write(result + b"\n")
                frame += 1
        _end_response(request, frame > last_frame)
        return response

    async def stream_results(self, request: web.Request) -> web.StreamResponse:
        """Answer with Server-Sent Events: live, or every saved one after Last-Event-ID."""
        intersection, route = self._find_route(request)
        driver = self._find_driver(route)
        if last_event_id := request.headers.get("Last-Event-ID"):
            frame = _parse_integer("Last-Event-ID", last_event_id) + 1
            return await self._replay_results(request, driver, intersection, frame)
        if route.is_removed:
            raise ApiError(HTTPStatus.GONE, f"intersection {intersection} was removed")
        if "until" in request.query:
            raise ApiError(HTTPStatus.BAD_REQUEST, "until requires the Last-Event-ID header")
        return await self._stream_live(request, driver, [intersection])

    async def stream_sector_results(self, request: web.Request) -> web.StreamResponse:
        """Answer with one live stream of the listed intersections, or all that the token reads."""
        sector, scope = _parse_integer("sector", request.match_info["sector"]), request[SCOPE_KEY]

        def is_served(key: int, get_id: Callable[[SectorRoute], int], expected_id: int) -> bool:
            route = self.routes.get(key)
            return route is not None and get_id(route) == expected_id and not route.is_removed

        ids = sorted(key for key in map(int, scope) if is_served(key, attrgetter("sector"), sector))
        if "intersections" in request.query:
            texts = ",".join(request.query.getall("intersections")).split(",")
            ids = sorted({_parse_integer("intersections", text) for text in texts})
        require_scope(scope, list(map(str, ids)))
        driver = self._find_sector_driver(request)
        # A subscriber learns of a removal later than its other intersections need their results.
        removed_ids = {key for key in ids if key in self.routes and self.routes[key].is_removed}
        ids = [key for key in ids if key not in removed_ids] or ids
        sector_route = self._find_sector_route(request)
        shard = sector_route.shard_id
        for key in (key for key in ids if not is_served(key, attrgetter("shard_id"), shard)):
            message = f"sector {sector} has no intersection {key}"
            if key not in self.routes:
                raise UnknownIdError(message)
            raise ApiError(HTTPStatus.NOT_FOUND, message)
        if not ids and (selection := self._find_live_selection(sector_route)):
            return await self._stream_live(request, driver, selection)
        is_smaller = not ids or len(ids) * _ROW_TO_OUTCOME_SIZE_RATIO >= len(
            driver.intersection_ids
        )
        return await self._stream_live(request, driver, ids or None, is_smaller and not scope)

    async def _stream_live(
        self,
        request: web.Request,
        driver: SectorDriver,
        ids: list[int] | None,
        may_pack: bool = False,
    ) -> web.StreamResponse:
        """Stream the intersections ids. None stands for all, even those that are added later.

        With may_pack, a subscriber that accepts stored outcomes gets the whole shard's.
        """
        current_ids = ids or driver.intersection_ids
        response = web.StreamResponse(headers=_EVENT_STREAM_HEADERS)
        # A subscriber that asks for basic rows cannot decode the current stored outcomes.
        offered = [BASIC_ROW_STREAM_TYPE, *[OUTCOME_STREAM_TYPE] * may_pack, ROW_STREAM_TYPE]
        media_type = _select_binary_type(request, offered)
        if media_type:
            response.content_type = media_type
        await response.prepare(request)
        if (transport := request.transport) is None:
            return response
        connection = transport.get_extra_info("socket")
        connection.setsockopt(
            socket.SOL_SOCKET, socket.SO_SNDBUF, _LIVE_SEND_BUFFER_BYTES * len(current_ids)
        )
        is_chunked = request.version >= HttpVersion11
        subscriber = LiveSubscriber(transport, ids, is_chunked, media_type)
        driver.feed.add_subscriber(subscriber, current_ids, self.throttle.acquire_slice)
        if ids is None:
            route = self._whole_streams[subscriber] = self._find_sector_route(request)
            self._exclude_joined_sectors(subscriber, route)  # One may have joined during prepare.
        try:
            # The feed writes to the transport; aiohttp cancels this handler when that closes.
            await asyncio.Event().wait()
        finally:
            driver.feed.remove_subscriber(subscriber)
            self._whole_streams.pop(subscriber, None)
        return response

    async def _replay_results(
        self, request: web.Request, driver: SectorDriver, intersection: int, frame: int
    ) -> web.StreamResponse:
        last_frame = _parse_integer("until", request.query.get("until", str(MAX_FRAME)))
        if frame > last_frame:
            # A Server-Sent Events client reconnects after every stream that had status 200.
            return web.Response(status=HTTPStatus.NO_CONTENT)
        replay = Replay(
            driver,
            intersection,
            frame,
            last_frame,
            functools.partial(self._read_outcomes, driver),
            self.throttle.acquire_slice,
            lambda: intersection not in self.routes or self.routes[intersection].is_removed,
        )
        if (await replay.read_next_batch(frame)).status is ReadStatus.EXPIRED:
            raise _build_read_error(ReadStatus.EXPIRED, replay.frame)
        response = web.StreamResponse(headers=_EVENT_STREAM_HEADERS)
        await _start_response(request, response)
        _end_response(request, await replay.send_events(response))
        return response
