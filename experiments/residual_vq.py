"""Residual vector quantization against the shipped codec; see journal/scalar-or-vector.md.

From the repository root: python -m experiments.residual_vq compact|dense
"""

import functools
import time
from collections import defaultdict

import numpy as np
import typer

from experiments.offline_fusion import (
    REPORTING_SEEDS,
    create_world,
    generate_uploads,
    score_transcoder,
)
from polefuse.codec.bundle import ModelBundle, load_bundle
from polefuse.codec.decoding import decode_measurements, read_measurements
from polefuse.codec.encoding import encode_tokens
from polefuse.codec.head import (
    BEARING_FIELD,
    FIELD_COUNT,
    FIRST_CLASS_FIELD,
    HEADING_FIELD,
    RANGE_FIELD,
    TokenFields,
    build_measurements,
    read_fields,
)
from polefuse.codec.measurements import Measurements
from polefuse.codec.readout import FLAG_COUNT
from polefuse.evaluation.scoring import compute_accuracy, sum_counts
from polefuse.simulation.fit_bundles import record_fitting_tokens
from polefuse.training.compact_fit import FieldImportance, compute_error_weights
from polefuse.training.noise_fit import wrap_angles

CODEBOOK_SIZE = 256
LLOYD_ITERATIONS = 8
STAGE_SAMPLE_COUNT = 60_000
CALIBRATION_TOKEN_COUNT = 10_000
CHUNK_ROWS = 512
UPLOAD_PERIODS = (1, 3)


def compute_distances(vectors: np.ndarray, codebook: np.ndarray) -> np.ndarray:
    """Return squared distances minus each vector's squared norm."""
    distances = vectors @ (-2 * codebook.T)
    distances += np.square(codebook).sum(axis=1)
    return distances


def split_chunks(vectors: np.ndarray) -> list[np.ndarray]:
    return np.array_split(vectors, 1 + len(vectors) // CHUNK_ROWS)


def find_nearest(vectors: np.ndarray, codebook: np.ndarray) -> np.ndarray:
    chunks = split_chunks(vectors)
    return np.concatenate([compute_distances(chunk, codebook).argmin(axis=1) for chunk in chunks])


def fit_codebooks(vectors: np.ndarray, sizes: list[int]) -> list[np.ndarray]:
    """Fit each stage by k-means on a fresh sample of the previous stages' residuals."""
    random, residuals, codebooks = np.random.default_rng(0), vectors.astype(np.float32), []
    for size in sizes:
        sample = residuals[random.permutation(len(residuals))[:STAGE_SAMPLE_COUNT]]
        codebook = sample[:size].copy()
        for _ in range(LLOYD_ITERATIONS * (4 if len(sizes) <= 8 else 1)):
            codes = find_nearest(sample, codebook)
            sums = np.column_stack([np.bincount(codes, column, size) for column in sample.T.copy()])
            codebook[:] = sums / np.maximum(np.bincount(codes, minlength=size), 1)[:, None]
        residuals -= codebook[find_nearest(residuals, codebook)]
        codebooks.append(codebook)
    return codebooks


def search_beam(vectors: np.ndarray, codebooks: list[np.ndarray], beam_width: int) -> np.ndarray:
    """Return [vector, stage] codes. Only beam_width 1 makes each rate a prefix of the next."""
    rows = np.arange(len(vectors))[:, None]
    residuals, codes = vectors[:, None].astype(np.float32), np.zeros((len(vectors), 1, 0), np.uint8)
    for codebook in codebooks:
        flat = residuals.reshape(-1, vectors.shape[1])
        distances = compute_distances(flat, codebook)
        if beam_width == 1:
            best = distances.argmin(axis=1, keepdims=True)
        else:
            distances += np.square(flat).sum(axis=1, keepdims=True)
            best = distances.reshape(len(rows), -1).argpartition(beam_width)[:, :beam_width]
        beams, indices = np.divmod(best, len(codebook))
        residuals = residuals[rows, beams] - codebook[indices]
        codes = np.dstack([codes[rows, beams], indices.astype(np.uint8)])
    return codes[rows[:, 0], np.square(residuals).sum(axis=2).argmin(axis=1)]


def encode_vectors(vectors: np.ndarray, codebooks: list[np.ndarray], beam_width: int) -> np.ndarray:
    return np.vstack([search_beam(chunk, codebooks, beam_width) for chunk in split_chunks(vectors)])


def decode_vectors(codes: np.ndarray, codebooks: list[np.ndarray]) -> np.ndarray:
    return sum(codebooks[stage].take(column, axis=0) for stage, column in enumerate(codes.T))


class ScalarCodec:
    """The shipped codec."""

    def __init__(self, bundle: ModelBundle) -> None:
        self.bundle = bundle

    def encode(self, tokens: np.ndarray, rate: int) -> np.ndarray:
        return encode_tokens(self.bundle, tokens, np.full(len(tokens), rate))

    def decode(self, payload: np.ndarray, rate: int) -> Measurements:
        offsets = np.arange(0, len(payload), rate)
        return decode_measurements(self.bundle, payload, offsets, np.full(len(offsets), rate))


class TokenRvq:
    """One 8-bit stage per byte on the token's values, followed by the shipped head."""

    def __init__(self, bundle: ModelBundle, tokens: np.ndarray) -> None:
        self.head, self.held_out = bundle.tables.head, tokens[:CALIBRATION_TOKEN_COUNT]
        self.readout = self.head.readout._replace(
            modality_tolerance=np.ones(FLAG_COUNT, np.float32)
        )
        sizes = [CODEBOOK_SIZE] * bundle.rates[-2]
        self.codebooks = fit_codebooks(tokens[CALIBRATION_TOKEN_COUNT:], sizes)
        self.get_variances = functools.cache(self.measure_variances)

    def encode(self, tokens: np.ndarray, rate: int) -> np.ndarray:
        return encode_vectors(tokens, self.codebooks[:rate], 1)

    def decode_fields(self, codes: np.ndarray) -> TokenFields:
        return read_fields(self.head, self.readout, decode_vectors(codes, self.codebooks))

    def measure_variances(self, rate: int) -> np.ndarray:
        exact = read_fields(self.head, self.readout, self.held_out.astype(np.float32))
        errors = self.decode_fields(self.encode(self.held_out, rate)).values - exact.values
        errors[:, HEADING_FIELD] = wrap_angles(errors[:, HEADING_FIELD])
        return np.mean(errors**2, axis=0, where=self.head.is_measured[exact.groups])

    def decode(self, codes: np.ndarray, rate: int) -> Measurements:
        fields, variances = self.decode_fields(codes), self.get_variances(rate)
        fields.quantization_variances[:] = variances
        ranges = np.where(fields.values[:, RANGE_FIELD] > 0, fields.values[:, RANGE_FIELD], np.inf)
        fields.quantization_variances[:, BEARING_FIELD] = variances[RANGE_FIELD] / ranges**2
        return build_measurements(self.head, fields)


def fit_compander(samples: np.ndarray, weights: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the knots and values of the map under which squared error equals weighted error."""
    counts, knots = np.histogram(samples, 48)
    means = (np.histogram(samples, knots, weights=weights)[0] + weights.mean()) / (counts + 1)
    return knots, np.append(0, np.cumsum(np.sqrt(means) * np.diff(knots)))


class FieldRvq:
    """Stages on the head's fields, with the shipped codec's error weights.

    The first byte holds the modality group in 2 bits and a 6-bit stage.
    """

    def __init__(self, bundle: ModelBundle, tokens: np.ndarray, beam_width: int) -> None:
        self.head, self.beam_width = bundle.tables.head, beam_width
        fields = read_fields(self.head, self.head.readout, tokens.astype(np.float32))
        inputs = build_measurements(self.head, fields), fields.values, bundle.object_log_odds
        weights = compute_error_weights(*inputs, FieldImportance())
        sizes = [CODEBOOK_SIZE // 4] + [CODEBOOK_SIZE] * (bundle.rates[-2] - 1)
        self.companders, self.codebooks, self.held_out = {}, {}, {}
        for group in np.flatnonzero(self.head.is_measured[: 1 << FLAG_COUNT - 1].any(axis=1)):
            rows = fields.groups == group
            self.companders[group] = {
                field: fit_compander(fields.values[rows, field], weights[rows, field])
                for field in np.flatnonzero(np.ptp(fields.values[rows], axis=0))
            }
            vectors = self.compand_fields(group, fields.values[rows])
            self.held_out[group], vectors = np.split(vectors, [CALIBRATION_TOKEN_COUNT // 4])
            self.codebooks[group] = fit_codebooks(vectors, sizes)
        self.get_variances = functools.cache(self.measure_variances)

    def compand_fields(self, group: int, values: np.ndarray) -> np.ndarray:
        companders = self.companders[group].items()
        return np.column_stack([np.interp(values[:, field], *table) for field, table in companders])

    def measure_variances(self, group: int, rate: int) -> np.ndarray:
        vectors, codebooks = self.held_out[group], self.codebooks[group][:rate]
        decoded = decode_vectors(encode_vectors(vectors, codebooks, self.beam_width), codebooks)
        return np.square(decoded - vectors).mean(axis=0)

    def encode(self, tokens: np.ndarray, rate: int) -> np.ndarray:
        fields = read_fields(self.head, self.head.readout, tokens.astype(np.float32))
        codes = np.zeros((len(tokens), rate), np.uint8)
        for group_code, (group, codebooks) in enumerate(self.codebooks.items()):
            rows = fields.groups == group
            vectors = self.compand_fields(group, fields.values[rows])
            codes[rows] = encode_vectors(vectors, codebooks[:rate], self.beam_width)
            codes[rows, 0] |= group_code << 6
        return codes

    def decode(self, codes: np.ndarray, rate: int) -> Measurements:
        zeros = np.zeros((2, len(codes), FIELD_COUNT), np.float32)
        fields = TokenFields(np.zeros(len(codes), np.int64), *zeros)
        group_codes, codes = codes[:, 0] >> 6, codes.copy()
        codes[:, 0] &= 63
        for group_code, (group, codebooks) in enumerate(self.codebooks.items()):
            rows = np.flatnonzero(group_codes == group_code)
            fields.groups[rows] = group
            vectors, variances = (
                decode_vectors(codes[rows], codebooks),
                self.get_variances(group, rate),
            )
            for column, (field, (knots, values)) in enumerate(self.companders[group].items()):
                slopes = np.interp(vectors[:, column], values[1:], np.diff(knots) / np.diff(values))
                fields.values[rows, field] = np.interp(vectors[:, column], values, knots)
                fields.quantization_variances[rows, field] = variances[column] * slopes**2
        margins = fields.values[:, FIRST_CLASS_FIELD:]
        margins -= margins.max(axis=1, keepdims=True)
        return build_measurements(self.head, fields)


def transcode_tokens(codec, rate: int, tokens: np.ndarray) -> Measurements:
    return codec.decode(codec.encode(tokens, rate), rate)


def measure_best_us(function, argument: np.ndarray, rate: int) -> float:
    durations_s = []
    for _ in range(9):
        start_s = time.process_time()
        function(argument, rate)
        durations_s.append(time.process_time() - start_s)
    return 1e6 * min(durations_s)


def describe_cost(codec, rate: int, bundle: ModelBundle, tokens: np.ndarray) -> str:
    """Return the added position error, and the CPU time per token on a sector-sized batch."""
    exact, coded = read_measurements(bundle, tokens), transcode_tokens(codec, rate, tokens)
    errors = (coded.position_xy_m - exact.position_xy_m)[exact.modalities[:, :2].any(axis=1)]
    encode_us = measure_best_us(codec.encode, tokens, rate) / len(tokens)
    decode_us = measure_best_us(codec.decode, codec.encode(tokens, rate), rate) / len(tokens)
    return f"{np.sqrt(np.mean(errors**2)):.3f} | {encode_us:.2f} | {decode_us:.2f}"


def print_comparison(bundle_name: str, sector_count: int = len(REPORTING_SEEDS)) -> None:
    """Print fused accuracy, added error and CPU time of each codec at the bundle's rates."""
    bundle, labels = load_bundle(bundle_name), record_fitting_tokens()
    tokens = np.random.default_rng(0).permutation(labels.tokens[labels.modalities.any(axis=1)])
    # The comparison runs in the standard world, whose four groups have no sizes.
    tokens = tokens[np.isinf(read_measurements(bundle, tokens).size_variance_m2[:, 0])]
    codecs = {"nested scalar": ScalarCodec(bundle), "RVQ on tokens": TokenRvq(bundle, tokens)}
    if bundle.objective == "compact":
        codecs["RVQ on fields"] = FieldRvq(bundle, tokens, beam_width=1)
        codecs["RVQ on fields, beam 4"] = FieldRvq(bundle, tokens, beam_width=4)
    is_compact = bundle.objective == "compact"
    rates, periods = ((3, 4, 6), UPLOAD_PERIODS) if is_compact else ((112, 144), UPLOAD_PERIODS[1:])
    rows = [(name, rate) for rate in rates for name in codecs] + [
        ("nested scalar", bundle.rates[-1])
    ]
    counts = defaultdict(list)
    for seed in REPORTING_SEEDS[:sector_count]:
        for period in periods:
            world = create_world(seed)
            uploads = list(generate_uploads(world, period))
            for name, rate in rows:
                transcode = functools.partial(transcode_tokens, codecs[name], rate)
                result = score_transcoder(world.layout, uploads, bundle, transcode)
                counts[name, rate, period].append(result)
    print(f"| Bytes | Codec | Accuracy at periods {periods} | Added m | Encode µs | Decode µs |")
    batch = np.vstack([upload.tokens for upload in uploads[-2:]])
    for name, rate in rows:
        scores = [compute_accuracy(sum_counts(counts[name, rate, period])) for period in periods]
        accuracies = ", ".join(f"{score.accuracy:.1f}" for score in scores)
        cost = describe_cost(codecs[name], rate, bundle, batch)
        print(f"| {rate} | {name} | {accuracies} | {cost} |")


if __name__ == "__main__":
    typer.run(print_comparison)
