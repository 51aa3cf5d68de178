"""Where simulated subscribers connect, when they stall and what they reread, under either clock."""

from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from polefuse.config.site import Replica
from polefuse.constants import FRAME_PERIOD_NS, REPLICA_COUNT
from polefuse.simulation.event_targets import select_subscribers
from polefuse.simulation.scenario import StallSubscribers
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.site_history import find_sector

_FRAMES_PER_REREAD = 2
_MIN_REREAD_AGE_FRAMES = 2
_RECENT_FRAME_COUNT = 10


def list_replicas(context: SectorContext) -> list[Replica]:
    """Return the sector's replicas in priority order, then those that it gets during the run."""
    later_sectors = (find_sector(site, context.sector.id) for _, site, _ in context.history.changes)
    sectors = [context.sector, *filter(None, later_sectors)]
    return list(dict.fromkeys(replica for sector in sectors for replica in sector.replicas))


class RereadSample(NamedTuple):
    time_ns: int
    intersection: int
    frame: int
    replica_index: int


def generate_reread_samples(context: SectorContext) -> Iterator[RereadSample]:
    """Yield the rereads made during the run, in time order. Half are of the latest second."""
    random = Random(f"rereads {context.scenario.seed} {context.sector.id}")
    frames = context.recorded_frames
    intersections = context.layout.intersection_ids.tolist()
    for index in range(_MIN_REREAD_AGE_FRAMES, len(frames), _FRAMES_PER_REREAD):
        past_frames = frames[: index + 1 - _MIN_REREAD_AGE_FRAMES]
        yield RereadSample(
            context.layout.get_capture_ns(frames[index]) + random.randrange(FRAME_PERIOD_NS),
            random.choice(intersections),
            random.choice(random.choice((past_frames, past_frames[-_RECENT_FRAME_COUNT:]))),
            random.randrange(REPLICA_COUNT),
        )


class SubscriberStalls:
    """The stall_subscribers events of one sector."""

    def __init__(self, context: SectorContext) -> None:
        self._start_ns = context.start_ns
        self._stalls = [
            (event, select_subscribers(context.scenario, event))
            for event in context.scenario.events
            if isinstance(event, StallSubscribers)
        ]

    def is_ever_stalled(self, intersection: int) -> bool:
        return any(is_selected[intersection] for _, is_selected in self._stalls)

    def is_stalled(self, intersection: int, now_ns: int) -> bool:
        return bool(self._stalls) and any(
            is_selected[intersection] and event.is_active(now_ns - self._start_ns)
            for event, is_selected in self._stalls
        )
