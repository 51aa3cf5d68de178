"""Shared helpers for the tests of calibration."""

import dataclasses

import numpy as np

from polefuse.fusion.calibration.priors import PolePrior
from polefuse.fusion.poles import BEARING_BIN_COUNT
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.simulation.scenario_file import parse_scenario
from tests.support.fusion.scenes import BUNDLE, simulate_sector

SETTINGS = {"seed": 21, "site": {"intersections": 4}}
FRAME_COUNT = 200


def simulate_world(frame_count=FRAME_COUNT, **settings):
    return simulate_sector(parse_scenario(SETTINGS | settings), frame_count)


def fuse_batches(layout, batches, bundle=BUNDLE):
    """Return the fusion, its results, and [frame, pole] whether the pole was excluded."""
    fusion, results, exclusions = SectorFusion(layout, bundle), [], []
    for batch in batches:
        results.append(fusion.fuse_frame(*batch))
        fusion.calibration.monitor.run_steps()
        exclusions.append(fusion.pole_weights == 0)
    return fusion, results, np.array(exclusions)


def survey_wrongly(layout, is_faulty, angle_deg=0.0, offset_xy_m=(0.0, 0.0)):
    return dataclasses.replace(
        layout,
        pole_heading_rad=layout.pole_heading_rad - np.radians(angle_deg) * is_faulty,
        pole_xy_m=layout.pole_xy_m - np.outer(is_faulty, offset_xy_m),
    )


def replace_fields(batch, **fields):
    arrays = {name: np.asarray(value, np.float32) for name, value in fields.items()}
    return *batch[:3], batch[3]._replace(**arrays)


def export_priors(fusion):
    """Return the estimates as the `calibration` section of a bundle's fusion parameters."""
    calibration = fusion.calibration
    errors = calibration._state.groups["estimate"]["errors"][calibration._pole_index]
    rows = np.column_stack([errors, calibration._poles["variance_scale"]]).round(5).tolist()
    priors = (dict(zip(PolePrior.__struct_fields__, row, strict=True)) for row in rows)
    return {"poles": {str(pole_id): prior for pole_id, prior in enumerate(priors)}}


def list_estimates(fusion, name):
    return np.array([prior[name] for prior in export_priors(fusion)["poles"].values()])


def shift_to_surfaces(batches, frames, share):
    """Return batches with each token moved by share of the way to its object's near surface."""
    shifted = []
    for batch, frame in zip(batches, frames, strict=True):
        candidates = frame.sensors.candidates[frame.sensors.candidate_indices[batch[1:3]]]
        sources = frame.sensors.sources[candidates["source_index"]]
        positions = batch[3].position_xy_m
        angles = np.arctan2(*positions.T[::-1]) - sources["heading_rad"]
        surface_m = 0.5 * np.minimum(
            sources["length_m"] / (abs(np.cos(angles)) + 1e-6),
            sources["width_m"] / (abs(np.sin(angles)) + 1e-6),
        )
        scales = 1 - share * surface_m / (np.hypot(*positions.T) + 1e-3)
        shifted.append(replace_fields(batch, position_xy_m=positions * scales[:, None]))
    return shifted


def measure_surface_share_errors():
    """Yield the error of each pole's estimate, without a surface bias and with one."""
    layout, batches, frames = simulate_world()
    for tokens, expected in ((batches, 0.0), (shift_to_surfaces(batches, frames, 0.4), 0.4)):
        yield list_estimates(fuse_batches(layout, tokens)[0], "surface_share") - expected


def estimate_visibilities():
    """Return the visibility of each pole and bearing, and its angle from the camera's axis."""
    layout, batches, _ = simulate_world(sensors={"camera_field_deg": 100})
    visibilities = fuse_batches(layout, batches)[0].pole_health.visibilities
    bearings = (np.arange(BEARING_BIN_COUNT) + 0.5) * 2 * np.pi / BEARING_BIN_COUNT
    angles_deg = np.degrees(np.arccos(np.cos(bearings - layout.pole_heading_rad[:, None])))
    return visibilities, angles_deg


def accept_health(layout, health):
    """Return layout with the reported poses and latencies, as `site adopt-corrections` would."""
    return dataclasses.replace(
        layout,
        pole_xy_m=layout.pole_xy_m + health.offset_xy_m * health.is_misaligned[:, None],
        pole_heading_rad=layout.pole_heading_rad + health.heading_error_rad * health.is_misaligned,
        pole_latency_s=layout.pole_latency_s + health.latency_s * health.is_stale,
    )
