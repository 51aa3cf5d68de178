"""The part of a stored outcome that belongs to some of its intersections."""

from collections.abc import Collection

import numpy as np

from polefuse.results.batches import take_rows
from polefuse.results.rows import decode_rows, encode_rows


def select_intersections(packed: bytes, intersection_ids: Collection[int]) -> bytes:
    """Return packed with only the results of intersection_ids, which render as before."""
    rows = decode_rows(packed)
    results = rows.results
    ids = set(intersection_ids)
    is_kept = np.array([key in ids for key in results["intersection"].tolist()], np.bool_)
    is_pole_kept = is_kept.repeat(results["pole_count"])
    return encode_rows(
        rows._replace(
            results=take_rows(results, is_kept),
            objects=take_rows(rows.objects, is_kept.repeat(results["object_count"])),
            hazards=take_rows(rows.hazards, is_kept.repeat(results["hazard_count"])),
            poles=take_rows(rows.poles, is_pole_kept),
            tokens=take_rows(rows.tokens, is_pole_kept.repeat(rows.poles["token_count"])),
            impairments=take_rows(rows.impairments, is_kept.repeat(results["impairment_count"])),
            rectangles=take_rows(rows.rectangles, is_kept.repeat(results["rectangle_count"])),
        )
    )
