import json
import pickle
import shutil

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.codec.bundle import SHIPPED_DIRECTORY, load_bundle, write_parameters
from polefuse.codec.decoding import decode_measurements
from polefuse.errors import InputError


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(SHIPPED_DIRECTORY / "compact", tmp_path / "bundle")


def test_hash_depends_on_values_but_not_on_formatting(directory):
    expected_hash = load_bundle("compact").hash
    for path in directory.glob("*.json"):
        text = json.dumps(json.loads(path.read_text()), indent=7, sort_keys=True)
        path.write_text(text, newline="\r\n")
    assert load_bundle(directory).hash == expected_hash != load_bundle("dense").hash
    write_parameters(directory, "planner", {"weights": np.array([1.5, 2])})
    assert load_bundle(directory).planner_parameters == {"weights": [1.5, 2]}
    assert load_bundle(directory).hash != expected_hash


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("model.safetensors", b"truncated", "does not match tensors_sha256"),
        ("bundle.json", b'{"format_version": 99}', "format_version is 99"),
        ("bundle.json", b'{"format_version": 1}', "objective"),
        ("bundle.json", b"{", "bundle.json"),
        ("fusion.json", b"[1]", "fusion.json"),
    ],
)
def test_invalid_file_is_reported(directory, name, content, message):
    (directory / name).write_bytes(content)
    with pytest.raises(InputError, match=message):
        load_bundle(directory)


def test_modified_manifest_is_rejected_or_changes_the_hash(directory):
    path, expected_hash = directory / "bundle.json", load_bundle(directory).hash
    original = path.read_bytes()

    @settings(derandomize=True, deadline=None, max_examples=60)
    @given(index=st.integers(0, len(original) - 1), replacement=st.binary(max_size=2))
    def check_modification(index, replacement):
        path.write_bytes(original[:index] + replacement + original[index + 1 :])
        try:
            is_same_hash = load_bundle(directory).hash == expected_hash
        except InputError as error:
            assert "\n" not in str(error)
        else:
            assert is_same_hash == (json.loads(path.read_bytes()) == json.loads(original))

    check_modification()


def test_unknown_name_lists_the_shipped_bundles():
    with pytest.raises(
        InputError, match="'compcat' is not compact, dense, detections or a directory"
    ):
        load_bundle("compcat")


def test_bundle_can_be_pickled_after_use():
    bundle, arguments = load_bundle("compact"), (np.arange(4, dtype=np.uint8), [0], [4])
    expected = decode_measurements(bundle, *arguments)
    restored = pickle.loads(pickle.dumps(bundle))
    np.testing.assert_equal(decode_measurements(restored, *arguments), expected)
