"""The steps of a fit. Each reads and updates the workspace."""

from concurrent.futures import Executor
from functools import partial

import numpy as np

from polefuse.codec.bundle import SHIPPED_NAMES
from polefuse.fusion.networks import decode_networks, encode_networks
from tools.fit_fusion.episodes import record_fitting_episode
from tools.fit_fusion.examples import Examples, extract_examples
from tools.fit_fusion.training import fit_pair_network, fit_slot_network, initialize_networks
from tools.fit_fusion.workspace import Workspace


def _record_episode(workspace: Workspace, index: int) -> None:
    bundles = {name: workspace.load_bundle(name) for name in SHIPPED_NAMES}
    workspace.save_episode(index, record_fitting_episode(index, bundles))


def record_episodes(workspace: Workspace, executor: Executor, indices: range) -> None:
    """Record episodes with the current parameters in the planning loop."""
    list(executor.map(partial(_record_episode, workspace), indices))


def _extract_episode(workspace: Workspace, index: int) -> Examples:
    return extract_examples(workspace.load_episode(index), workspace.load_bundle(), index)


def collect_examples(workspace: Workspace, executor: Executor, indices: range) -> Examples:
    """Replay episodes with the current parameters."""
    parts = executor.map(partial(_extract_episode, workspace), indices)
    return Examples(*map(np.concatenate, zip(*parts, strict=True)))


def fit_network(
    workspace: Workspace, name: str, examples: Examples, step_count: int, peak_rate: float
) -> None:
    """Train the "slot" or the "pair" network."""
    encoded = workspace.read_parameters().get("networks")
    networks = decode_networks(encoded) if encoded else initialize_networks(0)
    {"slot": fit_slot_network, "pair": fit_pair_network}[name](
        networks, examples, step_count, peak_rate
    )
    workspace.update_parameters(networks=encode_networks(networks))
