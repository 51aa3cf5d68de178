"""Keeps an intersection's map current, and a copy for a start while no node answers."""

import asyncio
import contextlib
import hashlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Final, NoReturn

import msgspec
import platformdirs
from msgspec.structs import replace

from polefuse.adapters.controller_file import ControllerSettings
from polefuse.client import Client, RequestError
from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.config.files import replace_file
from polefuse.errors import InputError
from polefuse.maps.documents import IntersectionDocument, MapContext
from polefuse.maps.geometry import IntersectionMap, build_intersection_map

_POLL_INTERVAL_S: Final = 3.0
_RETRY_INTERVAL_S: Final = 1.0


class _Header(msgspec.Struct):
    polefuse: MapContext


def _get_copy_path(settings: ControllerSettings) -> Path:
    """Raise RuntimeError if the user has no home directory."""
    directory = os.environ.get("STATE_DIRECTORY") or platformdirs.user_state_dir("polefuse")
    name = hashlib.sha256(repr(settings.keys).encode()).hexdigest()[:32]
    return Path(directory, "controller-maps", f"{name}.json")


class MapFollower:
    """Passes each new map to set_map. report gets a message whose subject is the controller."""

    def __init__(
        self,
        settings: ControllerSettings,
        set_map: Callable[[IntersectionMap, MapContext], None],
        report: Callable[[str], None],
    ) -> None:
        self._settings, self._set_map, self._report = settings, set_map, report
        self._context: MapContext | None = None  # of the newest answer

    def load_copy(self) -> None:
        """Use the map of an earlier process, without which no detector could call yet."""
        with contextlib.suppress(OSError, RuntimeError, ValueError, msgspec.DecodeError):
            self._use_document(_get_copy_path(self._settings).read_bytes())

    async def follow_map(self, client: Client, intersection: int) -> NoReturn:
        """Poll the replicas of intersection."""
        connection, problem = client.connection, ""
        while True:
            try:
                urls = await connection.find_replicas(intersection)
                while True:
                    path = f"/v1/intersections/{intersection}/map"
                    await self._adopt_document(await connection.fetch_hedged(urls, path))
                    problem = ""
                    await asyncio.sleep(_POLL_INTERVAL_S)
            except (RequestError, InputError, msgspec.DecodeError, *TRANSIENT_ERRORS) as error:
                if not problem:
                    self._report(f"cannot read its map, and keeps any earlier one: {error}")
                problem = str(error)
            await asyncio.sleep(_RETRY_INTERVAL_S)

    async def _adopt_document(self, content: bytes) -> None:
        context, known = msgspec.json.decode(content, type=_Header).polefuse, self._context
        if known and context.site_revision <= known.site_revision:
            return  # A replica may be behind.
        if known is None or replace(known, site_revision=context.site_revision) != context:
            geometry = self._use_document(content)
            strategy_count = sum(bool(item.priority_strategy) for item in geometry.approaches)
            self._report(
                f"has the map of revision {context.site_revision}, with {len(geometry.zones)} "
                f"detector zone(s) and {strategy_count} approach(es) with a priority_strategy"
            )
            try:
                await asyncio.to_thread(self._save_copy, content)
            except (OSError, RuntimeError) as error:
                self._report(f"has no saved map for a start while no node answers: {error}")
        self._context = context

    def _use_document(self, content: bytes) -> IntersectionMap:
        document = msgspec.json.decode(content, type=IntersectionDocument)
        context = document.polefuse
        geometry = build_intersection_map(document.features, context.latitude, context.longitude)
        self._set_map(geometry, context)
        return geometry

    def _save_copy(self, content: bytes) -> None:
        (path := _get_copy_path(self._settings)).parent.mkdir(parents=True, exist_ok=True)
        replace_file(path, content)
