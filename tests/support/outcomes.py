"""Seeded random outcomes."""

import numpy as np

from polefuse.results.tables import (
    NO_ALTERNATIVE_CLASS,
    NO_DUPLICATE,
    AreaTable,
    HazardTable,
    ImpairmentTable,
    ObjectTable,
    SectorOutcome,
    TokenTable,
)


def build_outcome(seed=0, intersection_count=25, object_count=22, token_count=100):
    """Return an outcome with object_count objects and token_count tokens per intersection."""
    generator = np.random.default_rng(seed)
    total = intersection_count * object_count
    offsets = np.arange(intersection_count + 1)

    def draw_uniform(low, high, *shape):
        return generator.uniform(low, high, shape).astype(np.float32)

    sigma_x, sigma_y = draw_uniform(0.1, 1, 2, total)
    objects = ObjectTable(
        offsets * object_count,
        generator.permutation(100_000)[:total].astype(np.uint32),
        generator.integers(0, 5, total).astype(np.uint8),
        draw_uniform(0, 1, total),
        draw_uniform(-44, 44, total, 2),
        draw_uniform(-15, 15, total, 2),
        draw_uniform(-3.1, 3.1, total),
        draw_uniform(0.5, 12, total, 2),
        np.column_stack([sigma_x**2, draw_uniform(-1, 1, total) * sigma_x * sigma_y, sigma_y**2]),
        np.full(total, NO_DUPLICATE, np.int64),
        np.full(total, NO_ALTERNATIVE_CLASS, np.int8),
    )
    if object_count > 2:
        objects.duplicate_ids[::object_count] = objects.object_ids[2::object_count]
        objects.alternative_class_indices[1::object_count] = offsets[:-1] % 5
        objects.size_m[2::object_count, 0] += 20
    pairs = objects.object_ids.reshape(intersection_count, object_count)[:, : object_count // 8 * 2]
    pairs = pairs.reshape(-1, 2).copy()
    hazards = HazardTable(
        offsets * (object_count // 8),
        pairs,
        generator.integers(0, 6, len(pairs)).astype(np.uint8),
        draw_uniform(0, 1, len(pairs)),
        draw_uniform(0, 1.5, len(pairs)),
        np.arange(len(pairs)) % 3 == 1,
    )
    token_ids = np.concatenate(
        [256 * row + np.sort(generator.permutation(256)[:token_count]) for row in offsets[:-1]]
    )
    tokens = TokenTable(
        offsets * token_count,
        token_ids // 64,
        (token_ids % 64).astype(np.uint8),
        generator.choice([6, 12, 256], len(token_ids)).astype(np.uint16),
    )
    reasons = np.zeros(intersection_count, np.uint8)
    ages_ms = generator.integers(0, 3, intersection_count) * 100
    incomplete_rows = np.flatnonzero(ages_ms > 100)
    coverage_offsets = 2 * np.append(0, np.cumsum(ages_ms > 100))
    pole_ids = (4 * incomplete_rows[:, None] + [0, 3]).ravel()
    corners_m = generator.integers(-200, 190, (len(pole_ids), 2), np.int16)
    return SectorOutcome(
        "0123abcd",
        37_000_000,
        offsets[:-1],
        reasons,
        ages_ms,
        objects,
        hazards,
        tokens,
        ages_ms > 100,
        ImpairmentTable(coverage_offsets, pole_ids, (pole_ids % 7).astype(np.uint8)),
        AreaTable(
            coverage_offsets,
            np.column_stack([corners_m, corners_m + np.int16(10)]),
            (1 + pole_ids % 3).astype(np.uint8),
        ),
        (offsets[:-1] % 3 > 0).astype(np.uint8),
    )
