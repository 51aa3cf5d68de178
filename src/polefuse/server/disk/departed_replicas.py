"""Applies the retention period to the directories of replicas that have left this node."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import Final

import msgspec

from polefuse.config.site import Node
from polefuse.config.topology import SectorRoute
from polefuse.errors import InputError
from polefuse.logs import log_warning
from polefuse.node_api.status import NodeStatus
from polefuse.server.disk.generations import GENERATION_FILE_NAME
from polefuse.server.runtime.node_context import NodeContext
from polefuse.server.runtime.worker_configuration import WorkerConfiguration
from polefuse.storage.history_files import find_file_frames
from polefuse.storage.limits import SEGMENT_FRAMES
from polefuse.storage.open_directory import ReplacedFilesError
from polefuse.storage.replica_directory import IDENTITY_FILE_NAME
from polefuse.storage.saved_replica import SavedReplica
from polefuse.storage.vote_log import VOTE_FILE_NAMES

_INTERVAL_S: Final = 10.0


def delete_expired_files(path: Path, history_id: int, expiry_frame: int) -> int:
    """Delete the segments of that history below expiry_frame, and the directory after the last.

    Return the expiry frame from which more can be deleted.
    """
    next_frame = expiry_frame - expiry_frame % SEGMENT_FRAMES + SEGMENT_FRAMES
    # Without it, nothing proves whose the files are.
    if not (path / IDENTITY_FILE_NAME).exists():
        return next_frame
    replica = SavedReplica(path)
    if not replica.epochs or replica.directory.history_id != history_id:
        return next_frame
    replica.history.delete_segments(expiry_frame)
    if expiry_frame < replica.voted_stop_frame:
        return min(next_frame, replica.voted_stop_frame)
    replica.history.delete_staged_files()
    names = filter(find_file_frames, replica.directory.list_files(""))
    for name in (*names, *VOTE_FILE_NAMES, IDENTITY_FILE_NAME):
        replica.directory.delete(name)
    (path / GENERATION_FILE_NAME).unlink(missing_ok=True)
    with contextlib.suppress(OSError):  # Other files stay.
        path.rmdir()
    return next_frame


class DepartedReplicas:
    """Deletes what a sector's present members report as expired, so no local clock plays a part."""

    def __init__(
        self,
        context: NodeContext,
        get_configuration: Callable[[], WorkerConfiguration],
        fetch_status: Callable[[Node], Awaitable[bytes]],
    ) -> None:
        self._node_id, self._data_directory = context.node.id, context.data_directory
        self._get_configuration = get_configuration
        self._fetch_status = fetch_status
        self._next_frames: dict[int, int] = {}  # by sector ID, from delete_expired_files

    async def expire_forever(self) -> None:
        """Ask one member about the departed replicas at each interval."""
        while True:
            await asyncio.sleep(_INTERVAL_S)
            try:
                await self._expire_replicas()
            except (OSError, ValueError, InputError, ReplacedFilesError) as error:
                log_warning("departed_replica_not_expired", error=error)

    async def _expire_replicas(self) -> None:
        if self._get_configuration().status.is_volume_refused:
            return
        paths = set(await asyncio.to_thread(self._data_directory.list_sector_paths))
        node_ids = {item.node for route in self._find_routes(paths) for item in route.replicas}
        nodes = [
            node for node in self._get_configuration().site.trusted_nodes if node.id in node_ids
        ]
        if not nodes:
            return
        if not (content := await self._fetch_status(random.choice(nodes))):
            return
        sectors = msgspec.json.decode(content, type=NodeStatus).sectors
        states = {sector.id: sector.replication for sector in sectors}
        for route in self._find_routes(paths):
            state = states.get(route.sector)
            if not (state and state.history_id):
                continue
            if state.first_retained_frame >= self._next_frames.get(route.sector, 0):
                path = self._data_directory.get_sector_path(route.sector)
                self._next_frames[route.sector] = await asyncio.to_thread(
                    delete_expired_files,
                    path,
                    int(state.history_id, 16),
                    state.first_retained_frame,
                )

    def _find_routes(self, paths: set[Path]) -> Iterable[SectorRoute]:
        """Return the routes of the sectors that have one of paths, but no replica on this node."""
        routes = {route.sector: route for route in self._get_configuration().routes.values()}
        return [
            route
            for route in routes.values()
            if all(replica.node != self._node_id for replica in route.replicas)
            and self._data_directory.get_sector_path(route.sector) in paths
        ]
