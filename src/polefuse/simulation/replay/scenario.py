"""The scenario values that follow from sensors.recording."""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import asdict, replace

from polefuse.codec.bundle import DETECTION_BUNDLE_NAME
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.errors import InputError
from polefuse.simulation.replay.files import load_recording
from polefuse.simulation.replay.world import RECORDING_BLOCK_LENGTH_M
from polefuse.simulation.scenario import WARM_UP_FRAMES, BusHerd, DegradePoles, Scenario


def _reject_simulated_world(scenario: Scenario) -> None:
    for table in "sensors", "traffic":
        for name, default in asdict(getattr(Scenario(), table)).items():
            if name != "recording" and getattr(getattr(scenario, table), name) != default:
                raise InputError(f"{table}.{name}: has no effect with sensors.recording; remove it")
    for index, event in enumerate(scenario.events):
        if isinstance(event, BusHerd | DegradePoles):
            raise InputError(f"events[{index}]: {event.kind} cannot change sensors.recording")


def adapt_to_recording(scenario: Scenario, document: Mapping[str, Any]) -> Scenario:
    """Return scenario with the recording's intersections, and at most its duration."""
    assert scenario.sensors.recording is not None
    _reject_simulated_world(scenario)
    try:
        recording = load_recording(scenario.sensors.recording)
    except InputError as error:
        raise InputError(f"sensors.recording: {error}") from None
    duration_s = (recording.frame_count - WARM_UP_FRAMES) / FRAMES_PER_SECOND
    if duration_s <= 0:
        raise InputError(
            f"sensors.recording: time_s of the detections or the truth ends within the warm-up of "
            f"{WARM_UP_FRAMES / FRAMES_PER_SECOND:g} s"
        )
    count, model = recording.intersection_count, scenario.model
    return replace(
        scenario,
        duration_s=min(duration_s, document.get("duration_s", duration_s)),
        site=replace(scenario.site, intersections=count, block_length_m=RECORDING_BLOCK_LENGTH_M),
        model=replace(model, bundle=DETECTION_BUNDLE_NAME) if model == Scenario().model else model,
    )
