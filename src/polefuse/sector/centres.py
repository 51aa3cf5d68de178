"""The centres to which the results of a range of frames refer."""

import functools
from collections.abc import Callable
from typing import Final

from polefuse.config.topology import Centre, CentrePeriod
from polefuse.replication.limits import EPOCH_HORIZON_FRAMES
from polefuse.sector.settings import decode_settings
from polefuse.storage.values import Epoch, EpochSettings

_CACHED_EPOCH_COUNT: Final = 256


@functools.lru_cache(_CACHED_EPOCH_COUNT)
def _list_centres(configuration: EpochSettings) -> dict[int, Centre]:
    settings = decode_settings(configuration)
    intersections = () if settings.is_empty else settings.sector.intersections
    return {item.id: Centre(item.latitude, item.longitude) for item in intersections}


def find_centre_period(
    get_epoch: Callable[[int], Epoch | None], newest_frame: int, first_frame: int
) -> CentrePeriod | None:
    """Return the period of first_frame, as far as a replica at newest_frame knows it."""
    epoch, stop_frame = get_epoch(first_frame), newest_frame + EPOCH_HORIZON_FRAMES
    if epoch is None or not epoch.configuration.payload or first_frame >= stop_frame:
        return None
    while (last := get_epoch(stop_frame - 1)) and last.first_frame > first_frame:
        stop_frame = last.first_frame
    return CentrePeriod(epoch.first_frame, stop_frame, _list_centres(epoch.configuration))
