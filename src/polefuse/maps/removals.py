"""Names what a new map of an intersection removes."""

from collections import Counter
from collections.abc import Sequence

import msgspec

from polefuse.config.site import Intersection
from polefuse.maps.documents import Feature
from polefuse.maps.geometry import FeatureError, build_intersection_map


def _decode_features(array: bytes) -> list[Feature]:
    return msgspec.json.decode(array, type=list[Feature])


def _list_called_phases(centre: Intersection, features: Sequence[Feature]) -> set[tuple[int, str]]:
    """Return the phase and the kind of each zone that has a phase."""
    try:
        zones = build_intersection_map(features, centre.latitude, centre.longitude).zones
    except FeatureError:  # A map that a survey has made invalid can still be replaced.
        return set()
    return {(zone.phase, zone.kind) for zone in zones if zone.phase}


def describe_unserved_phases(centre: Intersection, old_array: bytes, new_array: bytes) -> list[str]:
    """Return a phrase for each phase that has a zone of some kind only in old_array."""
    phases = _list_called_phases(centre, _decode_features(old_array))
    if phases:
        phases -= _list_called_phases(centre, _decode_features(new_array))
    return [f"the last {kind} zone of phase {phase}" for phase, kind in sorted(phases)]


def _count_labels(array: bytes) -> Counter[str]:
    """Count the features, and the settings that controllers depend on. Names may change."""
    labels = Counter[str]()
    for properties in (feature.properties for feature in _decode_features(array)):
        kind = properties["kind"].replace("_", " ")
        label = f"{kind} {properties.get('detector')}" if kind.endswith("detector") else kind
        labels[label] += 1
        for key in ("phase", "permissive_phase", "priority_strategy"):
            if key in properties:
                labels[f"{key} {properties[key]} of {label}"] += 1
    return labels


def describe_removals(centre: Intersection, old_array: bytes, new_array: bytes) -> list[str]:
    """Return a phrase for each feature or setting of old_array that new_array lacks."""
    removed = _count_labels(old_array) - _count_labels(new_array)
    return describe_unserved_phases(centre, old_array, new_array) + [
        label if count == 1 else f"{label} ({count} times)" for label, count in removed.items()
    ]
