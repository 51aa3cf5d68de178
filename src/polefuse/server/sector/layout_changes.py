"""Carries settings, plans and objects across a change of a sector's poles or intersections."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from polefuse.config.geography import LocalProjection
from polefuse.config.site import Intersection
from polefuse.results.tables import ObjectTable
from polefuse.server.sector.settings import SectorSettings
from polefuse.wire.plan import Plan, allocate_plan


def adopt_fusion_inputs(settings: SectorSettings, target: SectorSettings) -> SectorSettings:
    """Return settings with the bundles and the pole poses of target, if that is a later revision.

    They affect only what a proposal contains, so replicas may disagree on them. The rows of the
    poles and the centres of the intersections give decided values their meaning, and so they stay.
    """
    if target.revision <= settings.revision:
        return settings
    poles = {pole.id: pole for pole in target.sector.poles}
    intersections = tuple(
        replace(item, poles=tuple(poles.get(old.id, old) for old in item.poles))
        for item in settings.sector.intersections
    )
    hashes = target.sector.bundle_hashes
    sector = replace(settings.sector, intersections=intersections, bundle_hashes=hashes)
    return dataclasses.replace(settings, sector=sector)


def transfer_plan(plan: Plan, old_pole_ids: list[int], new_pole_ids: list[int]) -> Plan:
    """Return plan with one row for each of new_pole_ids. An added pole has no grant."""
    _, old_rows, new_rows = np.intersect1d(old_pole_ids, new_pole_ids, return_indices=True)
    transferred = allocate_plan(len(new_pole_ids))
    for name in Plan._fields:
        getattr(transferred, name)[new_rows] = getattr(plan, name)[old_rows]
    return transferred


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
            project = LocalProjection(item.latitude, item.longitude).project_position
            xy_m[start:stop] += project(old[index].latitude, old[index].longitude)
            rows += range(start, stop)
        offsets.append(len(rows))
    columns = (column[rows] for column in objects._replace(position_xy_m=xy_m)[1:])
    return ObjectTable._make((np.array(offsets, objects.offsets.dtype), *columns))
