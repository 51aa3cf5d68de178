from pathlib import Path

import numpy as np
import pytest

from polefuse.codec.bundle import SHIPPED_NAMES, load_bundle
from polefuse.codec.decoding import decode_measurements
from polefuse.codec.encoding import encode_tokens
from tests.support.archives import extract_archive


@pytest.mark.parametrize("name", SHIPPED_NAMES)
def test_format_1_keeps_its_hash_codes_and_measurements(tmp_path, name):
    extract_archive(Path(__file__).with_name("format_1.tar.xz"), tmp_path)
    bundle, expected = load_bundle(tmp_path / name), dict(np.load(tmp_path / f"{name}.npz"))
    assert bundle.hash == expected.pop("hash")
    rates = expected.pop("rates")
    payload = encode_tokens(bundle, expected.pop("tokens"), rates)
    np.testing.assert_array_equal(payload, expected.pop("payload"))
    decoded = decode_measurements(bundle, payload, rates.cumsum() - rates, rates)
    assert len(expected) == 12
    if name == "dense":  # Its release added the mean over all tokens to each speed's variance.
        added = decoded.quantization_variances[:, 2]
        expected["radial_speed_variance_m2_s2"] += added - expected["quantization_variances"][:, 2]
        expected["quantization_variances"][:, 2] = added
    for field, values in expected.items():
        np.testing.assert_allclose(getattr(decoded, field), values, 1e-4, 1e-4, err_msg=field)
    assert np.isinf(decoded.size_variance_m2).all()
