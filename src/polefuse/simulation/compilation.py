"""The groups of the simulator's kernels that can be compiled in parallel."""

from typing import Final

import numpy as np

from polefuse.codec.bundle import BUILT_IN_NAMES, load_bundle
from polefuse.pole.upload_builder import compile_pole_kernels
from polefuse.precompilation import CompilationJob
from polefuse.server.runtime.compilation import NODE_JOBS
from polefuse.simulation.batched.fleet import BatchedFleet
from polefuse.simulation.batched.shared_world import TrackedViewRing
from polefuse.simulation.radio.datagrams import concatenate_datagrams, pack_datagrams
from polefuse.simulation.radio.link import SectorRadio
from polefuse.simulation.real.delivery import send_due_datagrams
from polefuse.simulation.recording.inspector import WireInspector
from polefuse.simulation.scenario import Scenario, SiteSettings
from polefuse.simulation.virtual.contexts import build_virtual_contexts
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.sector_world import SectorWorld


def compile_pole() -> None:
    """Compile the kernels of the pole agent."""
    compile_pole_kernels(load_bundle(BUILT_IN_NAMES[0]))


def compile_world() -> None:
    """Compile the kernels of the default traffic and sensors."""
    SectorWorld(Scenario(site=SiteSettings(1)), 0).advance_frame()


def compile_radio() -> None:
    """Compile the kernels that relay and inspect datagrams."""
    scenario, datagrams = (
        Scenario(site=SiteSettings(1)),
        concatenate_datagrams([pack_datagrams([])]),
    )
    layout = build_sector_layout(scenario, 0)
    SectorRadio(scenario, layout, 0).send_uplink(0, 0, 0, 0)
    send_due_datagrams(*datagrams, np.zeros(0, np.int64), np.zeros((0, 0), np.uint8), 0)
    WireInspector(layout, 1, {}).inspect_uploads([], np.zeros(0, np.int64))


def compile_batched_poles() -> None:
    """Compile the kernels that only generator = "batched" needs."""
    bundle = load_bundle(BUILT_IN_NAMES[0])
    (context,) = build_virtual_contexts(Scenario(site=SiteSettings(1)), bundle)
    ring = TrackedViewRing(context.layout.pole_count, bundle.token_width)
    BatchedFleet(context, 0, ring.read_views).compile_kernels()


# On two cores, the world runs beside fusion, and the last two beside the node's last job.
SCENARIO_JOBS: Final = (
    CompilationJob(compile_world, 45),
    *NODE_JOBS,
    CompilationJob(compile_pole, 25),
    CompilationJob(compile_radio, 5),
)
