"""Carries settings, plans and objects across a change of a sector's poles or intersections."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from polefuse.config.geography import LocalProjection
from polefuse.config.site import Intersection
from polefuse.results.tables import ObjectTable
from polefuse.server.sector.settings import SectorSettings
from polefuse.wire.plan import Plan, allocate_plan


def adopt_fusion_inputs(settings: SectorSettings, target: SectorSettings) -> SectorSettings:
    """Return settings with the bundles and pole poses of target, if that is later.

    They affect only what a proposal contains, so replicas may disagree on them. The rows of poles
    and intersections give decided values their meaning, and so they stay: see find_departed_poles.
    So do the centres. An intersection whose centre moves therefore keeps its poses too.
    """
    if target.revision <= settings.revision:
        return settings
    targets = {item.id: item for item in target.sector.intersections}
    intersections = []
    for old in settings.sector.intersections:
        new = targets.get(old.id, old)
        if (new.latitude, new.longitude) != (old.latitude, old.longitude):
            new = old
        poles = {pole.id: pole for pole in new.poles}
        intersections.append(replace(new, poles=tuple(poles.get(p.id, p) for p in old.poles)))
    hashes = target.sector.bundle_hashes
    sector = replace(settings.sector, intersections=tuple(intersections), bundle_hashes=hashes)
    return dataclasses.replace(settings, sector=sector)


def find_departed_poles(settings: SectorSettings, target: SectorSettings) -> NDArray[np.bool_]:
    """Return, per pole of settings, whether a later target has taken it from its intersection."""
    memberships, target_memberships = (
        [(item.id, pole.id) for item in sector.intersections for pole in item.poles]
        for sector in (settings.sector, target.sector)
    )
    retained = set(target_memberships if target.revision > settings.revision else memberships)
    return np.array([membership not in retained for membership in memberships], np.bool_)


def transfer_plan(plan: Plan, old_pole_ids: list[int], new_pole_ids: list[int]) -> Plan:
    """Return plan with one row for each of new_pole_ids. An added pole has no grant."""
    _, old_rows, new_rows = np.intersect1d(old_pole_ids, new_pole_ids, return_indices=True)
    transferred = allocate_plan(len(new_pole_ids))
    for name in Plan._fields:
        getattr(transferred, name)[new_rows] = getattr(plan, name)[old_rows]
    return transferred


def _compute_shift_m(old: Intersection, new: Intersection) -> NDArray[np.float64]:
    """Return how far a point that the poles see moves, relative to the centre.

    It does not move if the poles and the centre are surveyed at another place together.
    """
    project_old, project_new = (
        LocalProjection(item.latitude, item.longitude).project_position for item in (old, new)
    )
    offsets_m = {pole.id: project_old(pole.latitude, pole.longitude) for pole in old.poles}
    shifts_m = [
        np.subtract(project_new(pole.latitude, pole.longitude), offsets_m[pole.id])
        for pole in new.poles
        if pole.id in offsets_m
    ]
    return np.asarray(np.median(shifts_m or [project_new(old.latitude, old.longitude)], axis=0))


def transfer_objects(
    objects: ObjectTable, old: Sequence[Intersection], new: Sequence[Intersection]
) -> ObjectTable:
    """Return objects, which belong to old, for the intersections and the centres of new."""
    old_indices = {item.id: index for index, item in enumerate(old)}
    rows: list[int] = []
    offsets, xy_m = [0], objects.position_xy_m.copy()
    for item in new:
        if (index := old_indices.get(item.id)) is not None:
            start, stop = objects.offsets[index : index + 2]
            if item != old[index]:
                xy_m[start:stop] += _compute_shift_m(old[index], item)
            rows += range(start, stop)
        offsets.append(len(rows))
    columns = (column[rows] for column in objects._replace(position_xy_m=xy_m)[1:])
    return ObjectTable._make((np.array(offsets, objects.offsets.dtype), *columns))
