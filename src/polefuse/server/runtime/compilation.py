"""Loads all kernels of a node, and compiles in parallel those that are not cached."""

from collections.abc import Callable
from typing import Final

from polefuse.codec.bundle import ModelBundle
from polefuse.precompilation import CompilationJob, load_kernels
from polefuse.sector import warm_up
from polefuse.server.runtime.network_warm_up import compile_network_kernels

NODE_JOBS: Final = (
    CompilationJob(warm_up.compile_fusion, 90),
    CompilationJob(warm_up.compile_planner, 25),
    CompilationJob(warm_up.compile_decoder, 22),
    CompilationJob(warm_up.compile_results, 22),
    CompilationJob(compile_network_kernels, 8),
)


def warm_up_node(bundle: ModelBundle, policy: str) -> None:
    """Call every kernel of a node that starts with bundle and the planner's policy."""
    warm_up.compile_kernels(bundle, policy)
    compile_network_kernels()


def load_node_kernels(
    bundle: ModelBundle, policy: str, report_progress: Callable[[float], None]
) -> None:
    """Like warm_up_node, with parallel compilation. report_progress receives its fraction."""
    load_kernels(lambda: warm_up_node(bundle, policy), NODE_JOBS, report_progress)
