"""Validation of a scenario's external inputs, and kernel compilation, before a run starts."""

import contextlib
from collections.abc import Iterator

from polefuse.codec.bundle import ModelBundle, load_bundle
from polefuse.codec.sensor_calibration import read_sensor_settings
from polefuse.errors import InputError
from polefuse.evaluation.records import RecordBuffer
from polefuse.planner.sector_planner import POLICY_NAMES
from polefuse.precompilation import load_kernels
from polefuse.server.runtime.compilation import warm_up_node
from polefuse.simulation.compilation import SCENARIO_JOBS, compile_batched_poles, compile_radio
from polefuse.simulation.nonlinear_encoder import NonlinearEncoder
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.radio.delay_trace import load_delay_trace
from polefuse.simulation.replay.files import load_recording
from polefuse.simulation.replay.world import ReplayWorld, World, check_calibrated_poses
from polefuse.simulation.scenario import Scenario, SensorSettings, SetRadio, SiteSettings
from polefuse.simulation.simulated_site import build_unaddressed_site
from polefuse.simulation.virtual.contexts import build_virtual_contexts
from polefuse.simulation.virtual.sector_simulation import SectorSimulation
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.sector_world import SectorWorld, WorldFrame
from polefuse.simulation.world.trajectories import load_trajectories


@contextlib.contextmanager
def _name_key(key: str) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise InputError(f"{key}: {error}") from None


def create_world(scenario: Scenario, sector: int, bundle: ModelBundle | None = None) -> World:
    """Return the source of a sector's views. bundle replaces the scenario's bundle."""
    if scenario.sensors.recording is not None:
        recording = load_recording(scenario.sensors.recording)
        layout = build_sector_layout(scenario, sector)
        return ReplayWorld(recording, layout, bundle or load_bundle(scenario.model.bundle))
    is_nonlinear = scenario.model.encoder == "nonlinear"
    return SectorWorld(scenario, sector, NonlinearEncoder() if is_nonlinear else None)


def prepare_scenario(scenario: Scenario, progress: ProgressDisplay) -> ModelBundle:
    """Return the scenario's bundle, with every kernel loaded into this process and cached."""
    bundle = load_inputs(scenario)
    progress.show_stage("Loading kernels")
    load_kernels(
        lambda: _warm_up_scenario(scenario, bundle),
        SCENARIO_JOBS,
        lambda fraction: progress.show_stage("Compiling kernels, only this once", fraction),
    )
    return bundle


def _warm_up_scenario(scenario: Scenario, bundle: ModelBundle) -> None:
    frame = create_world(scenario, 0).advance_frame()
    if (
        isinstance(frame, WorldFrame)
        and (token_width := frame.tokens.shape[-1]) != bundle.token_width
    ):
        raise InputError(
            f"model.bundle: its token_width is {bundle.token_width}, "
            f"but that of model.encoder = {scenario.model.encoder!r} is {token_width}"
        )

    warm_up_node(bundle, scenario.planner.policy)
    compile_radio()
    _play_one_intersection(scenario, bundle)
    if scenario.generator == "batched":
        compile_batched_poles()


def load_inputs(scenario: Scenario, bundle: ModelBundle | None = None) -> ModelBundle:
    """Validate what the schema cannot, and return bundle or else the scenario's."""
    if (policy := scenario.planner.policy) not in POLICY_NAMES:
        raise InputError(f"planner.policy = {policy!r}: expected one of {', '.join(POLICY_NAMES)}")
    build_unaddressed_site(scenario)
    with _name_key("model.bundle"):
        bundle = bundle or load_bundle(scenario.model.bundle)
    with _name_key("delay_trace"):
        radio_events = [event for event in scenario.events if isinstance(event, SetRadio)]
        for path in (scenario.radio.delay_trace, *(event.delay_trace for event in radio_events)):
            if path is not None:
                load_delay_trace(path)
    with _name_key("traffic.trajectories"):
        if scenario.traffic.trajectories is not None:
            load_trajectories(scenario)
    with _name_key("sensors.recording"):
        if (directory := scenario.sensors.recording) is not None:
            check_calibrated_poses(load_recording(directory), read_sensor_settings(bundle))
    return bundle


def _play_one_intersection(scenario: Scenario, bundle: ModelBundle) -> None:
    """Trigger every lazy import and kernel specialization, which would stall a real-time run."""
    miniature = Scenario(
        duration_s=0.1,
        site=SiteSettings(1),
        model=scenario.model,
        planner=scenario.planner,
        sensors=SensorSettings(recording=scenario.sensors.recording),
    )
    (context,) = build_virtual_contexts(miniature, bundle)
    simulation = SectorSimulation(context, create_world(miniature, 0), RecordBuffer())
    simulation.run_until(context.end_ns)
