"""A bundle with a malformed tensor is refused by the command, the nodes and the poles."""

import hashlib
import json
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy

from polefuse.bundles.checks import validate_bundle
from polefuse.codec.bundle import MANIFEST_NAME, TENSORS_NAME, get_bundle_directory, load_bundle
from polefuse.codec.bundle_archive import pack_bundle, unpack_bundle
from polefuse.errors import InputError
from polefuse.pole.installation import Installation

FAULTS = {
    "no rows": lambda tensor: tensor[:0],
    "another axis": lambda tensor: tensor[None],
    "another dtype": lambda tensor: tensor.astype(np.float16),
    "NaN or a large index": lambda tensor: np.full_like(
        tensor, np.nan if tensor.dtype.kind == "f" else np.iinfo(tensor.dtype).max
    ),
}


def load_tensors(bundle_name):
    return safetensors.numpy.load_file(get_bundle_directory(bundle_name) / TENSORS_NAME)


def write_changed_bundle(directory, bundle_name, tensors):
    shutil.copytree(get_bundle_directory(bundle_name), directory, dirs_exist_ok=True)
    (directory / TENSORS_NAME).write_bytes(content := safetensors.numpy.save(tensors))
    manifest = json.loads((directory / MANIFEST_NAME).read_text())
    manifest["tensors_sha256"] = hashlib.sha256(content).hexdigest()
    (directory / MANIFEST_NAME).write_text(json.dumps(manifest))


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("bundle_name", ["detections", "dense"])
def test_each_malformed_tensor_is_refused(tmp_path, bundle_name, fault):
    tensors, accepted_names = load_tensors(bundle_name), []
    for name, tensor in tensors.items():
        is_any_value_valid = tensor.dtype == bool and fault == "NaN or a large index"
        is_unused = ".output." in name  # These bundles have no hidden layer.
        if not tensor.size or is_unused or is_any_value_valid:
            continue
        write_changed_bundle(tmp_path, bundle_name, tensors | {name: FAULTS[fault](tensor)})
        try:
            load_bundle(tmp_path)
        except InputError as error:
            assert "tables." in str(error) or "rate_noise." in str(error)
        else:
            accepted_names.append(name)
    assert accepted_names == []


@pytest.mark.parametrize("fault", FAULTS)
def test_nodes_and_poles_do_not_use_a_malformed_archive(tmp_path, caplog, fault):
    tensors, name = load_tensors("detections"), "tables.quantizer.node_values"
    tensors[name] = FAULTS[fault](tensors[name])
    write_changed_bundle(tmp_path / "bundle", "detections", tensors)
    bundle = unpack_bundle(archive := pack_bundle(tmp_path / "bundle"))
    with pytest.raises(InputError, match=name):
        validate_bundle(bundle)
    installation = Installation(tmp_path / "pole.toml", SimpleNamespace(), bundle.token_width)
    (tmp_path / "bundles").mkdir()
    installation.get_archive_path(bundle.hash).write_bytes(archive)
    assert list(installation.load_new_bundles([bundle.hash])) == []
    assert name in caplog.text
