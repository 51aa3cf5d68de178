"""Reads the recent vehicles of a shard's intersections from its stored outcomes."""

from collections import defaultdict
from collections.abc import Collection
from typing import Final

import numpy as np

from polefuse.client.connection import Connection, HistoryGap
from polefuse.client.history import HistoryReader, fetch_site_time_s
from polefuse.constants import FRAME_PERIOD_S, FRAMES_PER_SECOND, PEDESTRIAN
from polefuse.maps.proposals import SIGHTING, Sightings
from polefuse.results.batches import decode_batch, take_rows

_FRAME_STRIDE: Final = 2
_BATCH_SIZE: Final = 300  # outcomes
_MIN_SCORE_PERMILLE: Final = 500


def _split_sightings(
    outcomes: list[tuple[int, bytes]], ids: Collection[int]
) -> dict[int, Sightings]:
    batch = decode_batch(outcomes, has_tokens=False)
    counts, objects = batch.results["object_count"], batch.objects
    is_vehicle = objects["class_index"] != PEDESTRIAN
    is_vehicle &= objects["score_permille"] >= _MIN_SCORE_PERMILLE
    objects, keys = take_rows(objects, is_vehicle), batch.results["intersection"].repeat(counts)
    sightings, keys = np.empty(len(objects), SIGHTING), keys[is_vehicle]
    sightings["id"] = objects["id"]
    sightings["time_s"] = FRAME_PERIOD_S * batch.frames.repeat(counts)[is_vehicle]
    sightings["position_m"] = (objects["x_cm"] + 1j * objects["y_cm"]) / 100
    sightings["velocity_m_s"] = (objects["vx_cm_s"] + 1j * objects["vy_cm_s"]) / 100
    sightings["length_m"] = (objects["length_dm"] + objects["extra_length_dm"]) / 10
    return {key: take_rows(sightings, keys == key) for key in ids}


async def fetch_sightings(
    connection: Connection, ids: list[int], duration_s: float
) -> dict[int, Sightings]:
    """Return the last duration_s by intersection, without the gaps. ids share one shard."""
    route = await connection.find_route(ids[0])
    urls = [replica.url for replica in route.replicas]
    stop_frame = int(await fetch_site_time_s(connection, urls, ids[0]) - 1) * FRAMES_PER_SECOND
    first_frame = stop_frame - round(duration_s * FRAMES_PER_SECOND)
    parts, outcomes = defaultdict[int, list[Sightings]](list), list[tuple[int, bytes]]()

    def decode_outcomes() -> None:
        for key, sightings in _split_sightings(outcomes, ids).items():
            parts[key].append(sightings)
        outcomes.clear()

    reader = HistoryReader(connection, route.sector, urls, is_whole_shard=True)
    async for event in reader.iterate_events(first_frame, stop_frame):
        if not isinstance(event, HistoryGap) and event[0] % _FRAME_STRIDE == 0:
            outcomes.append(event)
            if len(outcomes) == _BATCH_SIZE:
                decode_outcomes()
    decode_outcomes()
    return {key: np.concatenate(items) for key, items in parts.items()}
