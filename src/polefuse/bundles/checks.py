"""Reads a bundle's parameters with the code that fusion, the planner and the poles use."""

from typing import Final

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.sensor_calibration import read_sensor_settings
from polefuse.errors import InputError
from polefuse.fusion.calibration.priors import read_pole_priors
from polefuse.fusion.networks import decode_networks
from polefuse.fusion.parameters import read_filter_parameters, select_fusion_parameters
from polefuse.planner.parameters import PARAMETER_TYPES, read_parameters

_FUSION_KEYS: Final = ("format_version", "filter", "networks", "calibration")


def validate_bundle(bundle: ModelBundle) -> None:
    """Raise InputError if a sector cannot fuse and plan with bundle."""
    bundle.validate_tables()
    sections = select_fusion_parameters(bundle)
    read_filter_parameters(sections.get("filter", {}))
    decode_networks(sections.get("networks"))
    read_pole_priors(sections.get("calibration", {}), [])
    for parameter_type in PARAMETER_TYPES:
        read_parameters(parameter_type, bundle.planner_parameters)


def validate_new_bundle(bundle: ModelBundle) -> None:
    """Also raise InputError for a key that nodes would ignore, or that only poles read."""
    validate_bundle(bundle)
    if unknown_keys := bundle.fusion_parameters.keys() - _FUSION_KEYS:
        raise InputError(
            f"fusion.json: unknown key {min(unknown_keys)!r}, expected {', '.join(_FUSION_KEYS)}"
        )
    if bundle.sensor_parameters:
        read_sensor_settings(bundle)
