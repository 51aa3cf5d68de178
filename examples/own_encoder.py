"""Runs a pole with your own encoder. docs/connect/encoders.md has the whole procedure.

python examples/own_encoder.py record labels.parquet
polefuse fit labels.parquet --output my-bundle
python examples/own_encoder.py run POLE_KEY_FILE
"""

import logging
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import typer

from polefuse.constants import CLASS_NAMES, TOKENS_PER_POLE
from polefuse.errors import InputError
from polefuse.pole import EncodedFrame, run_pole

TOKEN_WIDTH = 32
WEIGHTS = np.random.default_rng(1).normal(size=(3 + len(CLASS_NAMES), TOKEN_WIDTH))

application = typer.Typer(add_completion=False)


def run_network(
    positions_xy_m: np.ndarray, classes: np.ndarray, is_object: np.ndarray, seed: int
) -> np.ndarray:
    """Stands in for your camera and network: return one feature vector per candidate."""
    features = np.column_stack([positions_xy_m / 20, is_object, np.eye(len(CLASS_NAMES))[classes]])
    noise_sigmas = [0.01, 0.01, 0.2] + [0.3] * len(CLASS_NAMES)
    return np.random.default_rng(seed).normal(features, noise_sigmas) @ WEIGHTS


class MyEncoder:
    """Sees a car that drives past the pole and a pedestrian who waits."""

    def encode_frame(self, frame: int) -> EncodedFrame:
        positions_xy_m = np.array([[12.0, 0.5 * (frame % 100) - 25], [4.0, 3.0]])
        classes = np.array([CLASS_NAMES.index("car"), CLASS_NAMES.index("pedestrian")])
        encoded = EncodedFrame(
            tokens=np.zeros((TOKENS_PER_POLE, TOKEN_WIDTH), np.float16),
            salience=np.zeros(TOKENS_PER_POLE, np.float32),  # 0 marks an unused token
            location_xy_m=np.zeros((TOKENS_PER_POLE, 2), np.float32),
        )
        # The rows may be in any order.
        encoded.tokens[:2] = run_network(positions_xy_m, classes, np.ones(2), seed=frame)
        encoded.salience[:2] = 0.8, 0.4
        encoded.location_xy_m[:2] = positions_xy_m.round()
        return encoded


@application.command("record")
def record_labels(label_path: Path, token_count: int = 20_000) -> None:
    """Write tokens and their true values for `polefuse fit`."""
    random = np.random.default_rng(2)
    positions_xy_m = random.uniform(-50, 50, (token_count, 2))
    classes = random.integers(len(CLASS_NAMES), size=token_count)
    is_object = random.random(token_count) < 0.8  # the others are false candidates
    columns = {
        "token": list(run_network(positions_xy_m, classes, is_object, seed=3)),
        "camera": [True] * token_count,
        "radar": [False] * token_count,
        "microphone": [False] * token_count,
        "is_object": is_object,
        "class": [CLASS_NAMES[index] for index in classes],
        "x_m": positions_xy_m[:, 0],
        "y_m": positions_xy_m[:, 1],
    }
    pq.write_table(pa.table(columns), label_path)


@application.command("run")
def run_agent(pole_key_path: Path, bundle: str | None = None) -> None:
    """Serve the sector's grants until interrupted."""
    logging.basicConfig(level=logging.INFO)
    try:
        run_pole(pole_key_path, MyEncoder(), bundle=bundle)
    except InputError as error:
        raise SystemExit(f"error: {error}") from None


if __name__ == "__main__":
    application()
