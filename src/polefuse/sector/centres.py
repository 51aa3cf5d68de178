"""The centres and the poles to which the results of a range of frames refer."""

import functools
from collections.abc import Callable
from typing import Final

from polefuse.config.site import Intersection
from polefuse.config.topology import Centre, CentrePeriod, LayoutPeriod
from polefuse.replication.limits import EPOCH_HORIZON_FRAMES
from polefuse.sector.settings import decode_settings
from polefuse.storage.values import Epoch, EpochSettings

_CACHED_EPOCH_COUNT: Final = 256


def _list_intersections(configuration: EpochSettings) -> tuple[Intersection, ...]:
    if not configuration.payload or (settings := decode_settings(configuration)).is_empty:
        return ()
    return settings.sector.intersections


@functools.lru_cache(_CACHED_EPOCH_COUNT)
def _list_centres(configuration: EpochSettings) -> dict[int, Centre]:
    intersections = _list_intersections(configuration)
    return {item.id: Centre(item.latitude, item.longitude) for item in intersections}


@functools.lru_cache(_CACHED_EPOCH_COUNT)
def group_intersections(configuration: EpochSettings) -> dict[int, tuple[int, ...]]:
    """Return the IDs of the intersections that each radio sector has had, by its ID."""
    sectors = decode_settings(configuration).sector.radio_sectors if configuration.payload else ()
    return {item.id: tuple(item.used_intersection_ids) for item in sectors}


def find_centre_period(
    get_epoch: Callable[[int], Epoch | None], newest_frame: int, first_frame: int
) -> CentrePeriod | None:
    """Return the period of first_frame, as far as a replica at newest_frame knows it."""
    epoch, stop_frame = get_epoch(first_frame), newest_frame + EPOCH_HORIZON_FRAMES
    if epoch is None or not epoch.configuration.payload or first_frame >= stop_frame:
        return None
    stop_frame = _find_epoch_stop(get_epoch, first_frame, stop_frame)
    return CentrePeriod(epoch.first_frame, stop_frame, _list_centres(epoch.configuration))


def find_layout_period(
    get_epoch: Callable[[int], Epoch | None], newest_frame: int, frame: int, intersection: int
) -> LayoutPeriod:
    """Return the period of frame, as far as a replica at newest_frame knows it."""
    stop_frame = _find_epoch_stop(get_epoch, frame, max(newest_frame, frame) + 1)
    if (epoch := get_epoch(frame)) is None:
        return LayoutPeriod(frame, stop_frame, None)
    matches = (item for item in _list_intersections(epoch.configuration) if item.id == intersection)
    return LayoutPeriod(epoch.first_frame, stop_frame, next(matches, None))


def _find_epoch_stop(get_epoch: Callable[[int], Epoch | None], frame: int, stop_frame: int) -> int:
    """Return where the epoch of frame ends, but at most stop_frame."""
    while (last := get_epoch(stop_frame - 1)) and last.first_frame > frame:
        stop_frame = last.first_frame
    return stop_frame
