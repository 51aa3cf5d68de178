"""The part of a stored outcome that belongs to some of its intersections."""

from collections.abc import Collection

import numpy as np

from polefuse.results.rows import decode_rows, encode_rows


def select_intersections(packed: bytes, intersection_ids: Collection[int]) -> bytes:
    """Return packed with only the results of intersection_ids, which render as before."""
    rows = decode_rows(packed)
    results = rows.results
    is_kept = np.isin(results["intersection"], list(intersection_ids))
    is_pole_kept = is_kept.repeat(results["pole_count"])
    return encode_rows(
        rows._replace(
            results=results[is_kept],
            objects=rows.objects[is_kept.repeat(results["object_count"])],
            hazards=rows.hazards[is_kept.repeat(results["hazard_count"])],
            poles=rows.poles[is_pole_kept],
            tokens=rows.tokens[is_pole_kept.repeat(rows.poles["token_count"])],
            impairments=rows.impairments[is_kept.repeat(results["impairment_count"])],
            rectangles=rows.rectangles[is_kept.repeat(results["rectangle_count"])],
        )
    )
