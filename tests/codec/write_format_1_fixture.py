"""Write format_1.tar.xz. Run it with the Python environment of release 0.1.0."""

import shutil
import tempfile
from pathlib import Path

import numpy as np

from polefuse.codec.bundle import SHIPPED_DIRECTORY, SHIPPED_NAMES, load_bundle
from polefuse.codec.decoding import decode_measurements
from polefuse.codec.encoding import encode_tokens
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld

if __name__ == "__main__":
    frame = SectorWorld(parse_scenario({"site": {"intersections": 2}}), 0).advance_frame()
    tokens = frame.tokens[frame.salience > 0][:120]
    with tempfile.TemporaryDirectory() as directory:
        for name in SHIPPED_NAMES:
            bundle = load_bundle(shutil.copytree(SHIPPED_DIRECTORY / name, Path(directory, name)))
            rates = np.resize(bundle.rates, len(tokens))
            payload = encode_tokens(bundle, tokens, rates)
            decoded = decode_measurements(bundle, payload, rates.cumsum() - rates, rates)
            inputs = {"hash": bundle.hash, "tokens": tokens, "rates": rates, "payload": payload}
            np.savez(Path(directory, f"{name}.npz"), **inputs, **decoded._asdict())
        shutil.make_archive(str(Path(__file__).with_name("format_1")), "xztar", directory)
