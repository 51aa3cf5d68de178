"""Loads all kernels of a node, and compiles in parallel those that are not cached."""

from collections.abc import Callable
from typing import Final

from polefuse.codec.bundle import BUILT_IN_NAMES, ModelBundle, load_bundle
from polefuse.precompilation import CompilationJob, load_kernels
from polefuse.sector import warm_up
from polefuse.server.runtime.network_warm_up import compile_network_kernels


def warm_up_node(bundle: ModelBundle, policy: str) -> None:
    """Call every kernel of a node that starts with bundle and the planner's policy."""
    warm_up.compile_kernels(bundle, policy)
    compile_network_kernels()


def compile_remaining_kernels() -> None:
    """Compile whatever the earlier NODE_JOBS omit."""
    warm_up_node(load_bundle(BUILT_IN_NAMES[0]), "marginal")


# A job waits for a kernel that another is compiling, so those that share fusion's come late.
NODE_JOBS: Final = (
    CompilationJob(warm_up.compile_fusion, 75),
    CompilationJob(warm_up.compile_decoder, 12),
    CompilationJob(warm_up.compile_results, 12),
    CompilationJob(compile_network_kernels, 8),
    CompilationJob(warm_up.compile_calibration, 25),
    CompilationJob(warm_up.compile_planner, 12),
    CompilationJob(compile_remaining_kernels, 30),
)


def load_node_kernels(
    bundle: ModelBundle, policy: str, report_progress: Callable[[float], None]
) -> None:
    """Like warm_up_node, with parallel compilation. report_progress receives its fraction."""
    load_kernels(lambda: warm_up_node(bundle, policy), NODE_JOBS, report_progress)
