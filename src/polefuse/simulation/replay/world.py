"""A recording as the source of a sector's views and ground truth."""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.sensor_calibration import SensorSettings, read_sensor_settings
from polefuse.config.layout import SectorLayout
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.errors import InputError
from polefuse.pole.detections import SensorImage, calibrate_image, encode_images
from polefuse.pole.encoder import EncoderOutput, NoView, shift_capture_times
from polefuse.simulation.replay.files import Recording
from polefuse.simulation.world.objects import OBJECT_DTYPE
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.trajectories import RecordedTraffic
from polefuse.simulation.world.truth import Columns, build_truth

# A recording does not say where its intersections are, so they lie beyond each other's sensors.
RECORDING_BLOCK_LENGTH_M: Final = 500.0
_POSE_TOLERANCES: Final = (0.02, 0.02, 0.001)


class ReplayFrame(NamedTuple):
    step: int  # frames since the start of the recording
    views: Sequence[EncoderOutput]  # [pole]
    truth_objects: Columns
    truth_hazards: Columns

    def list_views(self) -> list[EncoderOutput]:
        return list(self.views)

    def shift_views(self, start_ns: int) -> "ReplayFrame":
        """Return the frame with Unix capture times, for a recording that starts at start_ns."""
        return self._replace(views=[shift_capture_times(view, start_ns) for view in self.views])


def group_images_by_step(images: Sequence[SensorImage]) -> dict[int, list[SensorImage]]:
    """Return, for each frame, every sensor's newest image that was taken since the previous one."""
    groups: dict[int, dict[str, SensorImage]] = {}
    for image in images:
        groups.setdefault(-(-image.capture_ns // FRAME_PERIOD_NS), {})[image.sensor] = image
    return {step: list(group.values()) for step, group in groups.items()}


def create_true_traffic(recording: Recording, layout: SectorLayout) -> RecordedTraffic:
    assert recording.truth is not None
    return RecordedTraffic(
        recording.truth.samples, layout, RECORDING_BLOCK_LENGTH_M, recording.areas
    )


def check_calibrated_poses(recording: Recording, settings: SensorSettings) -> None:
    """Reject a calibration that was fitted for another pole with the same ID."""
    poses = {pole: pose for pole, _, *pose in recording.poles.tolist()}
    for item in settings.calibrations:
        if item.pose is not None and item.pole in poses:
            errors = np.subtract(poses[item.pole], item.pose)
            errors[2] = math.remainder(errors[2], math.tau)
            if (np.abs(errors) > _POSE_TOLERANCES).any():
                raise InputError(
                    f"poles.csv gives pole {item.pole} the x_m, y_m and heading_rad "
                    f"{tuple(poses[item.pole])}, but model.bundle was fitted for {item.pose}"
                )


class ReplayWorld:
    """Produces a sector's frames in order, with the encoder that `polefuse pole` uses."""

    def __init__(self, recording: Recording, layout: SectorLayout, bundle: ModelBundle) -> None:
        self._settings, self._object_log_odds = read_sensor_settings(bundle), bundle.object_log_odds
        self._layout, self._next_step = layout, 0
        self._images = {
            pole: group_images_by_step(recording.images[pole]) for pole in layout.pole_ids.tolist()
        }
        self._traffic = None if recording.truth is None else create_true_traffic(recording, layout)

    def advance_frame(self) -> ReplayFrame:
        """Return the next frame, beginning with step 0. Its times count from that step."""
        step = self._next_step
        self._next_step += 1
        views = [self._encode_view(pole, step) for pole in self._images]
        objects = self._traffic.advance_step() if self._traffic else np.empty(0, OBJECT_DTYPE)
        return ReplayFrame(step, views, *build_truth(self._layout, objects))

    def _encode_view(self, pole: int, step: int) -> EncoderOutput:
        images = [
            calibrate_image(self._settings, pole, image)
            for image in self._images[pole].get(step, ())
            if not self._settings.get_calibration(pole, image.sensor).is_excluded
        ]
        if not images:
            return NoView.NO_NEW_IMAGE
        return encode_images(self._settings, self._object_log_odds, images)


World = SectorWorld | ReplayWorld
