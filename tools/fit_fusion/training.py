"""Gradient descent on both networks."""

import math
import multiprocessing
from collections.abc import Callable

import numpy as np
import threadpoolctl

from polefuse.fusion.networks import LAYER_SHAPES, MEMORY_WIDTH, Networks
from tools.fit_fusion.examples import Examples
from tools.fit_fusion.gradients import Gradients, differentiate_pair_loss, differentiate_slot_loss
from tools.fit_fusion.optimizer import LayerOptimizer

# Each batch is split into this many shards, one per process, whatever the number of cores.
SHARD_COUNT = 4
STREAMS_PER_SHARD = 96
WINDOW_FRAMES = 16
PAIRS_PER_SHARD = 896
PEAK_LEARNING_RATE = 4e-3
WARM_UP_FRACTION = 0.03
WEIGHT_DECAYS = {"slot": 0.02, "pair": 0.05}  # by the prefix of the layer name
PROGRESS_PERIOD_STEPS = 2000
FORK_CONTEXT = multiprocessing.get_context("fork")

# (step, shard) -> losses, gradients
ShardFunction = Callable[[int, int], tuple[np.ndarray, Gradients]]


def initialize_networks(seed: int) -> Networks:
    """Return random hidden layers and zero output layers, which correct nothing."""
    generator, layers = np.random.default_rng(seed), {}
    for name, shape in LAYER_SHAPES.items():
        scale = 0 if name.endswith("output") else shape[0] ** -0.5
        layers[name] = generator.normal(0, scale, shape).astype(np.float32)
    layers["slot_memory"][-1, :MEMORY_WIDTH] = np.linspace(-3, 0.5, MEMORY_WIDTH)
    return Networks(**layers)


class GradientExchange:
    """Averages the shards' gradients across forked processes."""

    def __init__(self) -> None:
        self._barrier = FORK_CONTEXT.Barrier(SHARD_COUNT, timeout=120)
        # Consecutive steps use different halves, so that one barrier per step suffices.
        self._buffers = {
            name: np.frombuffer(
                FORK_CONTEXT.RawArray("f", 2 * SHARD_COUNT * math.prod(shape)), np.float32
            ).reshape(2, SHARD_COUNT, *shape)
            for name, shape in LAYER_SHAPES.items()
        }

    def average_gradients(self, step: int, shard: int, gradients: Gradients) -> Gradients:
        for name, gradient in gradients.items():
            self._buffers[name][step % 2, shard] = gradient
        self._barrier.wait()
        return {name: self._buffers[name][step % 2].mean(axis=0) for name in gradients}


def _descend_gradient(
    networks: Networks,
    differentiate_shard: ShardFunction,
    step_count: int,
    peak_rate: float,
    exchange: GradientExchange,
    shard: int,
) -> None:
    """Update networks in place, with a cosine schedule and gradient clipping."""
    optimizers = {name: LayerOptimizer(shape) for name, shape in LAYER_SHAPES.items()}
    history = []
    for step in range(1, step_count + 1):
        losses, gradients = differentiate_shard(step, shard)
        gradients = exchange.average_gradients(step, shard, gradients)
        norm = max(1, math.hypot(*map(np.linalg.norm, gradients.values())))
        progress = step / step_count
        rate = min(progress / WARM_UP_FRACTION, math.cos(progress * math.pi / 2) ** 2)
        for name, gradient in gradients.items():
            layer = getattr(networks, name)
            direction = optimizers[name].compute_direction(gradient / norm, step)
            direction += WEIGHT_DECAYS[name[:4]] * layer
            layer -= peak_rate * rate * direction
        history.append(losses)
        if step % PROGRESS_PERIOD_STEPS == 0 and shard == 0:
            print(f"step {step}/{step_count}: losses {np.mean(history, axis=0)}", flush=True)
            history.clear()


def _minimize_loss(
    networks: Networks, differentiate_shard: ShardFunction, step_count: int, peak_rate: float
) -> None:
    """Run the same descent in one process per shard. This process takes shard 0."""
    arguments = networks, differentiate_shard, step_count, peak_rate, GradientExchange()
    with threadpoolctl.threadpool_limits(1, "blas"):
        processes = [
            FORK_CONTEXT.Process(target=_descend_gradient, args=(*arguments, shard), daemon=True)
            for shard in range(1, SHARD_COUNT)
        ]
        for process in processes:
            process.start()
        _descend_gradient(*arguments, 0)
    for process in processes:
        process.join()


def fit_slot_network(
    networks: Networks, examples: Examples, step_count: int, peak_rate: float = PEAK_LEARNING_RATE
) -> None:
    """Train the slot layers by truncated backpropagation over parallel streams of tracks."""
    examples.labels["weight"] /= examples.labels["weight"].mean()
    row_count, stream_count = len(examples.labels), SHARD_COUNT * STREAMS_PER_SHARD
    starts = (np.arange(stream_count) * row_count // stream_count).reshape(SHARD_COUNT, -1)
    memory = np.zeros((*starts.shape, MEMORY_WIDTH), np.float32)

    def differentiate_shard(step: int, shard: int) -> tuple[np.ndarray, Gradients]:
        rows = (
            starts[shard] + step * WINDOW_FRAMES + np.arange(WINDOW_FRAMES)[:, None]
        ) % row_count
        features, baselines, labels = (column.take(rows, axis=0) for column in examples[:3])
        features = features.astype(np.float32)
        return differentiate_slot_loss(networks, memory[shard], features, baselines, labels)

    _minimize_loss(networks, differentiate_shard, step_count, peak_rate)


def fit_pair_network(
    networks: Networks, examples: Examples, step_count: int, peak_rate: float = PEAK_LEARNING_RATE
) -> None:
    """Train the pair layers on random batches."""

    def differentiate_shard(step: int, shard: int) -> tuple[np.ndarray, Gradients]:
        generator = np.random.default_rng([step, shard])
        rows = generator.integers(len(examples.pair_labels), size=PAIRS_PER_SHARD)
        features, labels = examples.pair_features.take(rows), examples.pair_labels[rows]
        return differentiate_pair_loss(networks, features, labels)

    _minimize_loss(networks, differentiate_shard, step_count, peak_rate)
