"""The groups of the simulator's kernels that can be compiled in parallel."""

from typing import Final

from polefuse.codec.bundle import BUILT_IN_NAMES, load_bundle
from polefuse.pole.upload_builder import compile_pole_kernels
from polefuse.precompilation import CompilationJob
from polefuse.simulation.scenario import Scenario, SiteSettings
from polefuse.simulation.world.sector_world import SectorWorld


def compile_pole() -> None:
    """Compile the kernels of the pole agent."""
    compile_pole_kernels(load_bundle(BUILT_IN_NAMES[0]))


def compile_world() -> None:
    """Compile the kernels of the default traffic and sensors."""
    SectorWorld(Scenario(site=SiteSettings(1)), 0).advance_frame()


SIMULATOR_JOBS: Final = (CompilationJob(compile_world, 50), CompilationJob(compile_pole, 30))
