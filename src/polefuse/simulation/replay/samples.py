"""Pairs each sensor's images with the true objects at their times."""

import cmath
import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Final

import numpy as np

from polefuse.codec.detection_tokens import DETECTION_DTYPE, Detections
from polefuse.codec.sensor_calibration import MAX_DETECTION_RANGE_M, SensorCalibration
from polefuse.config.layout import SectorLayout
from polefuse.constants import SECOND_NS
from polefuse.evaluation.areas import mark_inside_area
from polefuse.pole.detections import SensorImage
from polefuse.simulation.replay.files import Recording
from polefuse.simulation.replay.world import create_true_traffic
from polefuse.simulation.scenario import Scenario, SensorSettings, SiteSettings
from polefuse.simulation.world.grid import build_sector_layout
from polefuse.simulation.world.objects import RecordArray, concatenate_records
from polefuse.training.sensor_fit import SensorSamples

# More images would hardly improve a calibration, so a long recording is thinned evenly.
_MAX_IMAGE_COUNT: Final = 1500


def build_intersection_layout(recording: Recording, intersection: int) -> SectorLayout:
    """Return a sector that has only that intersection, at its origin."""
    site = SiteSettings(recording.intersection_count, intersections_per_sector=1)
    scenario = Scenario(site=site, sensors=SensorSettings(recording=str(recording.directory)))
    return build_sector_layout(scenario, intersection)


def _build_samples(
    recording: Recording,
    pole: np.void,
    images: Sequence[SensorImage],
    get_objects: Callable[[float], RecordArray],
) -> SensorSamples:
    assert recording.truth is not None
    origin_m, rotation = complex(pole["x_m"], pole["y_m"]), cmath.rect(1, pole["heading_rad"])
    times_s, indices = [image.capture_ns / SECOND_NS for image in images], np.arange(len(images))
    batches = [get_objects(time_s) for time_s in times_s]
    objects = concatenate_records(batches)
    truth: Detections = np.zeros(len(objects), DETECTION_DTYPE)
    truth["position_m"] = (objects["x_m"] + 1j * objects["y_m"] - origin_m) / rotation
    velocities_m_s = (objects["velocity_x_m_s"] + 1j * objects["velocity_y_m_s"]) / rotation
    truth["radial_speed_m_s"] = (velocities_m_s * np.exp(-1j * np.angle(truth["position_m"]))).real
    truth["class_index"] = objects["object_class"]
    truth["heading_rad"] = objects["heading_rad"] - pole["heading_rad"]
    truth["length_m"], truth["width_m"] = objects["length_m"], objects["width_m"]
    for name in recording.truth.assumed_columns:
        truth[name] = np.nan
    detections = concatenate_records([image.detections for image in images])
    is_near = np.abs(detections["position_m"]) <= MAX_DETECTION_RANGE_M
    positions_m = origin_m + rotation * detections["position_m"][is_near]
    return SensorSamples(
        image_times_s=np.array(times_s),
        detections=detections[is_near],
        detection_images=np.repeat(indices, [len(image.detections) for image in images])[is_near],
        is_inside=mark_inside_area(positions_m, recording.areas.get(int(pole["intersection"]))),
        truth=truth,
        truth_images=np.repeat(indices, list(map(len, batches))),
        truth_velocities_m_s=velocities_m_s,
    )


def iterate_samples(
    recording: Recording, times_ns: range
) -> Iterator[tuple[SensorCalibration, SensorSamples]]:
    """Yield the default calibration and the samples of each sensor with an image in times_ns."""
    for intersection in range(recording.intersection_count):
        traffic = create_true_traffic(recording, build_intersection_layout(recording, intersection))
        get_objects = functools.cache(traffic.interpolate_objects)
        for pole in recording.poles[recording.poles["intersection"] == intersection]:
            pole_id, _, x_m, y_m, heading_rad = pole.item()
            images = [image for image in recording.images[pole_id] if image.capture_ns in times_ns]
            for sensor in sorted({image.sensor for image in images}):
                own = [image for image in images if image.sensor == sensor]
                own = own[:: -(-len(own) // _MAX_IMAGE_COUNT)]
                calibration = SensorCalibration(pole_id, sensor, (x_m, y_m, heading_rad))
                yield calibration, _build_samples(recording, pole, own, get_objects)
