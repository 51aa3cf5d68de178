"""Error, calibration and CPU time of a bundle at each rate, on a seed that it was not fitted on."""

import time
from collections.abc import Callable

import numpy as np
import typer

from polefuse.codec.bundle import ModelBundle, load_bundle
from polefuse.codec.decoding import decode_measurements, read_measurements
from polefuse.codec.encoding import encode_into, encode_tokens
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.world.labelled_tokens import record_labelled_tokens
from polefuse.training.quality import measure_rate_quality

SECTOR_TOKEN_COUNT = 2000
POLE_TOKEN_COUNT = 20


def measure_median_us(function: Callable[[np.ndarray], object], batches: list[np.ndarray]) -> float:
    """Time function on each batch. The batches differ, so branch prediction cannot learn them."""
    durations_ns = []
    for batch in batches * 3:
        start_ns = time.perf_counter_ns()
        function(batch)
        durations_ns.append(time.perf_counter_ns() - start_ns)
    return float(np.median(durations_ns)) / 1000


def split_batches(tokens: np.ndarray, token_count: int) -> list[np.ndarray]:
    batch_count = min(len(tokens) // token_count, 1000)
    return np.split(tokens[: batch_count * token_count], batch_count)


def measure_cpu_us(bundle: ModelBundle, tokens: np.ndarray, rate: int) -> tuple[float, float]:
    """Return the time to encode one pole's tokens and to decode one sector's."""
    rates, offsets = np.full(SECTOR_TOKEN_COUNT, rate), np.arange(SECTOR_TOKEN_COUNT) * rate
    pole_rates, indices = rates[:POLE_TOKEN_COUNT], np.arange(POLE_TOKEN_COUNT)
    payload = np.empty(POLE_TOKEN_COUNT * rate, np.uint8)
    encode_us = measure_median_us(
        lambda bits: encode_into(bundle.reference, bits, indices, pole_rates, payload, 0),
        split_batches(tokens.view(np.uint16), POLE_TOKEN_COUNT),
    )
    decode_us = measure_median_us(
        lambda encoded: decode_measurements(bundle, encoded, offsets, rates),
        [encode_tokens(bundle, batch, rates) for batch in split_batches(tokens, len(rates))],
    )
    return encode_us, decode_us


def print_benchmark(
    bundle_name: str = typer.Argument("compact"),
    seed: int = 7,
    scenario_name: str = typer.Option("field", "--scenario"),
) -> None:
    """Print one Markdown row per rate. In parentheses: squared error over reported variance."""
    bundle = load_bundle(bundle_name)
    scenario = load_scenario(
        scenario_name, [f"seed={seed}", "duration_s=20", "site.intersections=50"]
    )
    labels = record_labelled_tokens(scenario, frame_stride=20)
    tokens = labels.tokens[labels.modalities.any(axis=1)]
    print(
        "| Bytes | Added error, m | Position, m | Heading, rad | Speed, m/s | Size, m | Class loss "
        f"| Objectness loss | Encode {POLE_TOKEN_COUNT}, µs | Decode {SECTOR_TOKEN_COUNT:,}, ms |"
    )
    print("|--:" * 9 + "|")
    qualities = measure_rate_quality(bundle.tables, bundle.object_log_odds, labels)
    for quality in qualities:
        encode_us, decode_us = measure_cpu_us(bundle, tokens, quality.rate)
        print(
            f"| {quality.rate} | {quality.added_position_error_m:.3f} "
            f"| {quality.position_error_m:.2f} ({quality.position_variance_ratio:.2f}) "
            f"| {quality.heading_error_rad:.2f} ({quality.heading_variance_ratio:.2f}) "
            f"| {quality.speed_error_m_s:.2f} ({quality.speed_variance_ratio:.2f}) "
            f"| {quality.size_error_m:.2f} ({quality.size_variance_ratio:.2f}) "
            f"| {quality.class_log_loss:.3f} | {quality.objectness_log_loss:.3f} "
            f"| {encode_us:.0f} | {decode_us / 1000:.2f} |"
        )
    head_us = measure_median_us(
        lambda batch: read_measurements(bundle, batch), split_batches(tokens, 2 * POLE_TOKEN_COUNT)
    )
    print(f"\nHead alone on {2 * POLE_TOKEN_COUNT} tokens: {head_us:.0f} µs")
    print(f"Wrong modalities: {max(quality.modality_error_fraction for quality in qualities):.4%}")
    accepted_fraction = max(quality.accepted_unused_fraction for quality in qualities)
    print(f"Unused tokens read as used: {accepted_fraction:.2%}")


if __name__ == "__main__":
    typer.run(print_benchmark)
