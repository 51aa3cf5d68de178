import dataclasses
import gc
import subprocess
import sys
from pathlib import Path

import pytest
from numba.core.dispatcher import Dispatcher

from polefuse.bundles.store import BundleStore
from polefuse.codec.bundle_archive import pack_bundle
from polefuse.config.site import JoinedSector
from polefuse.pole.upload_builder import compile_pole_kernels
from polefuse.sector.warm_up import compile_kernels
from polefuse.server.runtime.network_warm_up import compile_network_kernels
from tests.support.sector_cluster import get_bundle, start_cluster


def list_loaded_kernels():
    dispatchers = (item for item in gc.get_objects() if isinstance(item, Dispatcher))
    return {
        (f"{item.__module__}.{item.__name__}", signature)
        for item in dispatchers
        for signature in item.signatures
        if item.__module__.startswith("polefuse.") and ".simulation." not in item.__module__
    }


def print_kernels_loaded_after_warm_up(bundle):
    compile_kernels(get_bundle(bundle))
    compile_network_kernels()
    compile_pole_kernels(get_bundle(bundle))
    loaded = list_loaded_kernels()
    cluster = start_cluster(bundle=bundle)
    other = get_bundle("dense" if bundle == "compact" else "compact")
    cluster.bundles[other.hash] = other
    cluster.agents[5].add_bundle(other)
    cluster.change_sector(
        bundle_hashes=(other.hash, cluster.bundle.hash),
        intersections=cluster.all_intersections[::-1],
        budget_mbit_s=0.1,
    )
    cluster.run_frames(60)
    joined = JoinedSector(1, "Joined", 0.05, (cluster.all_intersections[0].id,), ())
    cluster.change_sector(joined_sectors=(joined,))
    cluster.run_frames(60)
    assert len(cluster.get_status().uplinks) == 2
    del cluster.agents[0], cluster.replicas[cluster.owner_node]
    cluster.run_frames(60)
    print(sorted(name for name, _ in list_loaded_kernels() - loaded))


@pytest.mark.parametrize("bundle", ["compact", "dense"])
def test_no_kernel_is_compiled_after_warm_up(bundle):
    command = [sys.executable, "-m", "tests.sector.test_warm_up", bundle]
    root = Path(__file__).parents[2]
    assert subprocess.check_output(command, cwd=root, text=True).strip() == "[]"


def test_warm_up_builds_the_decoder_tables_of_the_given_copy_of_a_built_in_bundle():
    bundle = dataclasses.replace(get_bundle("compact"))
    assert "reference" not in vars(bundle)
    compile_kernels(bundle)
    assert "reference" in vars(bundle)


def test_bundle_of_a_rollout_has_its_decoder_tables_before_its_first_frame(tmp_path):
    store = BundleStore("compact", tmp_path, tmp_path)
    assert "reference" in vars(store.loaded[store.add_archive(pack_bundle("dense"))])


if __name__ == "__main__":
    print_kernels_loaded_after_warm_up(sys.argv[1])
