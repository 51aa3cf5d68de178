"""Keeps an intersection's map current, and a copy for a start while no node answers."""

import asyncio
import contextlib
import hashlib
import itertools
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, NoReturn

import msgspec
import platformdirs
from msgspec.structs import replace

from polefuse.adapters.controller_file import ControllerSettings
from polefuse.client import Client, RequestError
from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.config.files import replace_file
from polefuse.config.site import Intersection
from polefuse.config.topology import Centre, LayoutPeriod
from polefuse.errors import InputError
from polefuse.maps.documents import IntersectionDocument, MapContext
from polefuse.maps.geometry import IntersectionMap, build_intersection_map

_POLL_INTERVAL_S: Final = 3.0
_RETRY_INTERVAL_S: Final = 1.0
_CENTRE_INTERVAL_S: Final = 0.3
# Replicas know the centres of EPOCH_HORIZON_FRAMES ahead, which is more than this.
_CENTRE_LEAD_FRAMES: Final = 10
_READ_ERRORS: Final = (RequestError, InputError, msgspec.DecodeError, *TRANSIENT_ERRORS)
_decode_document: Final = msgspec.json.Decoder(IntersectionDocument).decode
# One thread keeps the order of the revisions, and a stalled disk from filling the default executor.
_copy_writer: Final = ThreadPoolExecutor(1, "map-copies")


class _Header(msgspec.Struct):
    polefuse: MapContext


def _get_centre(item: MapContext | Intersection) -> Centre:
    return Centre(item.latitude, item.longitude)


def _get_copy_path(settings: ControllerSettings) -> Path:
    """Raise RuntimeError if the user has no home directory."""
    directory = os.environ.get("STATE_DIRECTORY") or platformdirs.user_state_dir("polefuse")
    name = hashlib.sha256(repr(settings.keys).encode()).hexdigest()[:32]
    return Path(directory, "controller-maps", f"{name}.json")


def _save_copy(path: Path, content: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    replace_file(path, content)


class MapFollower:
    """Passes each new map to set_map. report gets a message whose subject is the controller.

    Results get a moved centre later than the map does, so the map is projected with theirs.

    Attributes:
        is_valid: False while the newest map is unusable, so that no result may end a call.
    """

    def __init__(
        self,
        settings: ControllerSettings,
        set_map: Callable[[IntersectionMap, MapContext], None],
        report: Callable[[str], None],
    ) -> None:
        self._result_frame: int | None = None
        self._next_centre: tuple[int, Centre] | None = None  # with its first frame
        self.is_valid = True
        self._settings, self._set_map, self._report = settings, set_map, report
        self._context: MapContext | None = None  # of the newest answer
        self._document: IntersectionDocument | None = None
        self._result_centre: Centre | None = None

    def set_result_frame(self, frame: int) -> None:
        """Call this before each result is used. It applies a centre that starts with that frame."""
        self._result_frame = frame
        if self._context and self._next_centre and frame >= self._next_centre[0]:
            previous = self._result_centre or _get_centre(self._context)
            self._result_centre, self._next_centre = self._next_centre[1], None
            if self._result_centre != previous:
                self._project_document()

    def load_copy(self) -> None:
        """Use the map of an earlier process, without which no detector could call yet."""
        with contextlib.suppress(OSError, RuntimeError, ValueError, msgspec.DecodeError):
            self._document = _decode_document(_get_copy_path(self._settings).read_bytes())
            self._project_document()

    async def follow_map(self, client: Client, intersection: int) -> NoReturn:
        """Poll all replicas of intersection, since one that is cut off has an old map."""
        connection, problem = client.connection, ""
        path, urls = f"/v1/intersections/{intersection}/map", list[str]()

        async def poll_replica(index: int, url: str) -> Exception | None:
            if self._context and not problem:  # In turn, they show a new centre before it applies.
                await asyncio.sleep(index * _POLL_INTERVAL_S / len(urls))
            try:
                await self._adopt_document(await connection.fetch_hedged([url], path))
            except _READ_ERRORS as error:
                return error
            return None

        while True:
            start_s, errors = time.monotonic(), list[Exception | None]()
            try:
                urls = urls or await connection.find_replicas(intersection)
                errors = await asyncio.gather(*itertools.starmap(poll_replica, enumerate(urls)))
            except _READ_ERRORS as error:
                errors = [error]
            if all(errors) and not problem:
                self._report(f"cannot read its map, and keeps any earlier one: {errors[0]}")
            problem = str(errors[0]) if all(errors) else ""
            if any(errors):  # The replicas may have moved.
                with contextlib.suppress(*_READ_ERRORS):
                    urls = await connection.find_replicas(intersection)
            interval_s = _RETRY_INTERVAL_S if problem else _POLL_INTERVAL_S
            await asyncio.sleep(start_s + interval_s - time.monotonic())

    async def follow_centre(self, client: Client, intersection: int) -> NoReturn:
        """Ask for the centre of the next results until it is that of the map."""
        connection, asked_frame = client.connection, None
        while True:
            await asyncio.sleep(_CENTRE_INTERVAL_S)
            context, frame = self._context, self._result_frame
            if context is None or frame is None or frame == asked_frame:
                continue
            if self._result_centre == _get_centre(context):
                continue
            with contextlib.suppress(*_READ_ERRORS):
                asked_frame, urls = frame, await connection.find_replicas(intersection)
                lead_frames = _CENTRE_LEAD_FRAMES * (self._result_centre is not None)
                path = f"/v1/intersections/{intersection}/layouts/{frame + lead_frames}"
                body = await connection.fetch_hedged(urls, path)
                if (period := msgspec.json.decode(body, type=LayoutPeriod)).intersection:
                    self._next_centre = period.first_frame, _get_centre(period.intersection)
                    self.set_result_frame(self._result_frame or frame)

    async def _adopt_document(self, content: bytes) -> None:
        context, known = msgspec.json.decode(content, type=_Header).polefuse, self._context
        if known and context.site_revision <= known.site_revision:
            return  # A replica may be behind.
        if known and replace(known, site_revision=context.site_revision) == context:
            self._context = context
            return
        self._document, self._context = _decode_document(content), context
        if geometry := self._project_document():
            strategy_count = sum(bool(item.priority_strategy) for item in geometry.approaches)
            self._report(
                f"has the map of revision {context.site_revision}, with {len(geometry.zones)} "
                f"detector zone(s) and {strategy_count} approach(es) with a priority_strategy"
            )
            try:
                path, loop = _get_copy_path(self._settings), asyncio.get_running_loop()
                saving = loop.run_in_executor(_copy_writer, _save_copy, path, content)
                saving.add_done_callback(lambda item: self._report_save_error(item.exception()))
            except RuntimeError as error:
                self._report_save_error(error)

    def _report_save_error(self, error: BaseException | None) -> None:
        if error:
            self._report(f"has no saved map for a start while no node answers: {error}")

    def _project_document(self) -> IntersectionMap | None:
        assert self._document is not None
        context = self._document.polefuse
        centre = self._result_centre or _get_centre(context)
        try:
            geometry = build_intersection_map(
                self._document.features, centre.latitude, centre.longitude
            )
        except InputError as error:
            self.is_valid = False
            self._report(f"calls all its detectors until its map is corrected: {error}")
            return None
        self.is_valid = True
        self._set_map(
            geometry, replace(context, latitude=centre.latitude, longitude=centre.longitude)
        )
        return geometry
