"""Waiting for sectors to follow a change, for as long as they make progress."""

import time
from collections.abc import Callable, Container, Iterable, Sequence
from typing import Final

from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.cluster_view import (
    ClusterView,
    PendingWork,
    describe_obstacle,
    list_pending_work,
)
from polefuse.config.site import Site
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.node_api.status import NodeStatus

_POLL_INTERVAL_S: Final = 0.25
_REPORT_INTERVAL_S: Final = 5.0
# Copying history may take hours, so the timeout applies to the time without any progress.
_STALL_TIMEOUT_S: Final = 120.0
# The first pending replica may only be waiting for another one of its sector.
_MAX_LISTED_REPLICA_COUNT: Final = 4
# Long enough for a node's restart.
_OBSTACLE_TIMEOUT_S: Final = 10.0
# The lag of a stalled copy varies by less than this, as live frames are decided and saved.
_MIN_COPIED_FRAME_COUNT: Final = FRAMES_PER_SECOND
# The answers of sources that lack a frame are far smaller.
_MIN_FETCHED_BYTES: Final = 32 << 10


class ProgressMeter:
    """Progress is a falling lag, or a set of pending work that has not occurred before."""

    def __init__(self) -> None:
        self._seen_states: set[int] = set()
        self._peak_frame_counts: dict[str, int] = {}  # since the last progress, by description
        self._fetched_bytes: dict[int, int] = {}  # at the last progress, by node ID

    def detect_transfer(self, statuses: Iterable[NodeStatus]) -> bool:
        """Return whether a node has received more history. Its lag falls only by whole segments."""
        has_progress = False
        for status in statuses:
            byte_count = sum(worker.fetched_history_bytes for worker in status.workers)
            increase = byte_count - self._fetched_bytes.setdefault(status.node, byte_count)
            if not 0 <= increase < _MIN_FETCHED_BYTES:
                self._fetched_bytes[status.node] = byte_count
                has_progress |= increase > 0
        return has_progress

    def detect_progress(self, pending: Sequence[PendingWork]) -> bool:
        state = hash(tuple(item.description for item in pending))
        has_progress = state not in self._seen_states
        self._seen_states.add(state)
        for description, frame_count in pending:
            peak_count = max(self._peak_frame_counts.get(description, 0), frame_count)
            if peak_count - frame_count >= _MIN_COPIED_FRAME_COUNT:
                peak_count, has_progress = frame_count, True
            self._peak_frame_counts[description] = peak_count
        return has_progress


def ignore_map_saves(previous: Site | None, newest: Site) -> Site:
    """Return previous if newest only has other maps, and else newest.

    Maps can be saved faster than a sector reaches their revisions, and no replica needs them.
    """
    if previous is None:
        return newest
    names = "revision", "lineage", "settings_revision", "map_hashes"
    fields = {name: getattr(previous, name) for name in names}
    return previous if replace(newest, **fields) == previous else newest


def wait_for_sectors(
    fetch_state: Callable[[], tuple[Site, ClusterView]],
    sector_ids: Iterable[int],
    moving_ids: Container[int],
    report: Callable[[str], None],
) -> int:
    """Wait until sector_ids follow the newest site, and count the radio sectors that cannot.

    The sectors in moving_ids must also complete their moves. In the others, a replica that stalls
    after the revision is in force is only reported. Raise ClusterError if a fault stops a move, or
    if nothing progresses.
    """
    meter, awaited_ids, deferred_count = ProgressMeter(), set(sector_ids), 0
    progress_s = report_s = time.monotonic()
    unobstructed_s = dict.fromkeys(awaited_ids, progress_s)
    site: Site | None = None
    while awaited_ids:
        newest, view = fetch_state()
        site, now_s = ignore_map_saves(site, newest), time.monotonic()
        pending: list[PendingWork] = []
        is_required = False  # whether a move, or a revision that is not in force, needs pending
        for sector in (sector for sector in site.sectors if sector.id in awaited_ids):
            is_moving = sector.id in moving_ids and bool(sector.retiring)
            work = list(list_pending_work(site, sector, view, includes_move=is_moving))
            needs_work = bool(work) and (is_moving or not view.is_revision_in_force(site, sector))
            if not (needs_work and (obstacle := describe_obstacle(site, sector, view))):
                unobstructed_s[sector.id] = now_s
            elif now_s - unobstructed_s[sector.id] > _OBSTACLE_TIMEOUT_S:
                if is_moving:
                    raise ClusterError(obstacle)
                awaited_ids.remove(sector.id)
                deferred_count += len(sector.radio_sectors)
                continue
            pending += work
            is_required |= needs_work
        if not pending:
            break
        is_copying = is_required and meter.detect_transfer(view.statuses.values())
        if meter.detect_progress(pending) or is_copying:
            progress_s = now_s
        elif not is_required and now_s - progress_s > _OBSTACLE_TIMEOUT_S:
            report(
                f"The change is in force, but {pending[0]}; {len(pending)} replica(s) will follow "
                "it later. See `polefuse status`"
            )
            break
        elif now_s - progress_s > _STALL_TIMEOUT_S:
            raise ClusterError(
                f"no progress for {_STALL_TIMEOUT_S:.0f} s: "
                f"{'; '.join(map(str, pending[:_MAX_LISTED_REPLICA_COUNT]))}; "
                "see `polefuse status`, and repeat the command to continue"
            )
        if now_s - report_s > _REPORT_INTERVAL_S:
            report_s = now_s
            report(f"Waiting for {len(pending)} replica(s); {pending[0]}")
        time.sleep(_POLL_INTERVAL_S)
    return deferred_count
