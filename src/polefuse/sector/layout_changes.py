"""Carries settings, plans and objects across a change of a sector's poles or intersections."""

import cmath
import dataclasses
import math
from collections.abc import Mapping, Sequence
from typing import Any, Final, TypeAlias, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from polefuse.config.geography import LocalProjection
from polefuse.config.layout import SectorLayout
from polefuse.config.site import Intersection
from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.results.tables import (
    UNKNOWN_EVIDENCE_AGE_MS,
    AbstainReason,
    AreaTable,
    HazardTable,
    ImpairmentTable,
    ObjectTable,
    SectorOutcome,
    TokenTable,
)
from polefuse.sector.settings import SectorSettings
from polefuse.wire.plan import Plan, allocate_plan

# By object ID, for each pole that has seen it: how the pole's new pose moves the object relative to
# its centre, as east + i * north in metres, and the angle in radians by which it turns it.
ObjectMotions: TypeAlias = Mapping[int, Sequence[tuple[complex, float]]]
# Two poles whose displacements differ by less than this have moved together.
_SHIFT_TOLERANCE_M: Final = 1.0
# Two objects of one class are one road user if a survey reduces their distance by more than
# _MIN_CONVERGENCE_M, to less than _DUPLICATE_DISTANCE_M.
_DUPLICATE_DISTANCE_M: Final = 1.0
_MIN_CONVERGENCE_M: Final = 0.5
_CONFIDENT_SCORE: Final = 0.5
_UNCONFIRMED_SCORE: Final = 0.4
_TYPICAL_RANGE_M: Final = 25.0  # of an object from its pole
_Table = TypeVar("_Table", ObjectTable, HazardTable, TokenTable, ImpairmentTable, AreaTable)


def _has_same_centre(old: Intersection, new: Intersection) -> bool:
    return (old.latitude, old.longitude) == (new.latitude, new.longitude)


def adopt_fusion_inputs(settings: SectorSettings, target: SectorSettings) -> SectorSettings:
    """Return settings with the bundles and pole poses of target, if that is later.

    They affect only what a proposal contains, so replicas may disagree on them. The rows of poles
    and intersections give decided values their meaning, and so they stay: see find_departed_poles.
    So do the centres. An intersection whose centre moves therefore keeps its poses too, and
    publishes all of its new range, since its new approaches refer to the new centre.
    """
    if target.revision <= settings.revision:
        return settings
    targets = {item.id: item for item in target.sector.intersections}
    intersections = []
    for old in settings.sector.intersections:
        new = targets.get(old.id, old)
        if not _has_same_centre(old, new):
            new = replace(old, range_m=new.range_m, approaches_m=())
        poles = {pole.id: pole for pole in new.poles}
        intersections.append(replace(new, poles=tuple(poles.get(p.id, p) for p in old.poles)))
    hashes = target.sector.bundle_hashes
    sector = replace(settings.sector, intersections=tuple(intersections), bundle_hashes=hashes)
    return dataclasses.replace(settings, sector=sector)


def _find_absent_poles(settings: SectorSettings, other: SectorSettings) -> NDArray[np.bool_]:
    """Return, per pole of settings, whether the same intersection of other lacks it."""
    memberships, other_memberships = (
        [(item.id, pole.id) for item in sector.intersections for pole in item.poles]
        for sector in (settings.sector, other.sector)
    )
    retained = set(other_memberships)
    return np.array([membership not in retained for membership in memberships], np.bool_)


def find_departed_poles(settings: SectorSettings, target: SectorSettings) -> NDArray[np.bool_]:
    """Return, per pole of settings, whether a later target has taken it from its intersection."""
    return _find_absent_poles(settings, target if target.revision > settings.revision else settings)


def _index_current_intersections(
    settings: SectorSettings, restored: SectorSettings
) -> dict[int, Intersection]:
    """Return by ID the intersections of restored that settings has with the same centre."""
    old = {item.id: item for item in settings.sector.intersections}
    return {
        item.id: item
        for item in restored.sector.intersections
        if item.id in old and _has_same_centre(old[item.id], item)
    }


def find_obsolete_poles(settings: SectorSettings, restored: SectorSettings) -> NDArray[np.bool_]:
    """Return, per pole of settings, whether adopt_fusion_inputs finds no pose in restored."""
    current = _index_current_intersections(settings, restored)
    is_current = [item.id in current for item in settings.sector.intersections for _ in item.poles]
    return find_departed_poles(settings, restored) | ~np.array(is_current, np.bool_)


def _select_table(table: _Table, indices: NDArray[np.int64]) -> _Table:
    """Return the rows of the intersections at indices. An index past the last has no rows."""
    offsets = np.append(table.offsets, table.offsets[-1])
    rows = [row for index in indices for row in range(offsets[index], offsets[index + 1])]
    selected_offsets = np.append(0, np.diff(offsets)[indices].cumsum())
    columns: list[NDArray[Any]] = [np.asarray(column)[rows] for column in table[1:]]
    return type(table)(selected_offsets, *columns)


def select_intersections(outcome: SectorOutcome, intersection_ids: list[int]) -> SectorOutcome:
    """Return outcome for intersection_ids. One that it lacks abstains with `outage`."""
    known = {key: index for index, key in enumerate(outcome.intersection_ids.tolist())}
    indices = np.array([known.get(key, len(known)) for key in intersection_ids], np.int64)
    return outcome._replace(
        intersection_ids=np.array(intersection_ids, np.int64),
        abstain_reasons=np.append(outcome.abstain_reasons, np.uint8(AbstainReason.OUTAGE))[indices],
        evidence_age_ms=np.append(outcome.evidence_age_ms, UNKNOWN_EVIDENCE_AGE_MS)[indices],
        objects=_select_table(outcome.objects, indices),
        hazards=_select_table(outcome.hazards, indices),
        tokens=_select_table(outcome.tokens, indices),
        is_incomplete=np.append(outcome.is_incomplete, False)[indices],
        impairments=_select_table(outcome.impairments, indices),
        unobserved=_select_table(outcome.unobserved, indices),
        survey_statuses=np.append(outcome.survey_statuses, np.uint8(0))[indices],
    )


def transfer_outcome(
    outcome: SectorOutcome, settings: SectorSettings, restored: SectorSettings
) -> SectorOutcome:
    """Return outcome, which has the layout of settings, for the intersections of restored.

    An intersection that is new or has a new centre abstains. One with a new pole is incomplete.
    """
    if restored.is_empty:
        return select_intersections(outcome, [])
    current = _index_current_intersections(settings, restored)
    ids = restored.layout.intersection_ids.tolist()
    outcome = select_intersections(select_intersections(outcome, [*current]), ids)
    extended_rows = restored.layout.pole_intersection_rows[_find_absent_poles(restored, settings)]
    outcome.is_incomplete[extended_rows] = True
    area_rows = np.arange(len(ids))
    area_rows[extended_rows] = len(ids)  # Without rectangles, the whole area is unobserved.
    return outcome._replace(unobserved=_select_table(outcome.unobserved, area_rows))


def transfer_plan(plan: Plan, old_pole_ids: list[int], new_pole_ids: list[int]) -> Plan:
    """Return plan with one row for each of new_pole_ids. An added pole has no grant."""
    _, old_rows, new_rows = np.intersect1d(old_pole_ids, new_pole_ids, return_indices=True)
    transferred = allocate_plan(len(new_pole_ids))
    for name in Plan._fields:
        getattr(transferred, name)[new_rows] = getattr(plan, name)[old_rows]
    return transferred


def compute_object_motions(
    old: SectorLayout,
    old_fusion: SectorFusion,
    new: SectorLayout,
    new_fusion: SectorFusion,
    changed_ids: list[int],
) -> ObjectMotions:
    """Return the motions that keep the objects of old_fusion where their poles measure them.

    It covers the objects that belong to the intersections changed_ids, or that their poles see.
    """
    if not changed_ids:
        return {}
    old_positions_m, old_headings_rad = (item.tolist() for item in old_fusion.compute_pole_poses())
    positions_m, headings_rad = (item.tolist() for item in new_fusion.compute_pole_poses())
    _, old_rows, new_rows = np.intersect1d(old.pole_ids, new.pole_ids, return_indices=True)
    transforms = {}  # by old pole row
    for old_row, row in zip(old_rows.tolist(), new_rows.tolist(), strict=True):
        rotation = cmath.rect(1, headings_rad[row] - old_headings_rad[old_row])
        transforms[old_row] = rotation, positions_m[row] - rotation * old_positions_m[old_row]
    old_ids, old_centres_m = (
        old.intersection_ids.tolist(),
        (old.intersection_xy_m @ [1, 1j]).tolist(),
    )
    centres_m = dict(
        zip(new.intersection_ids.tolist(), (new.intersection_xy_m @ [1, 1j]).tolist(), strict=True)
    )
    is_changed = np.isin(old.intersection_ids, changed_ids)
    slots = old_fusion.table.slots[: old_fusion.table.counters["slot_limit"].item()]
    is_linked = np.isin(slots["link_pole_rows"], is_changed[old.pole_intersection_rows].nonzero())
    is_affected = is_changed[slots["intersection_row"]] | is_linked.any(axis=1)
    indices = np.flatnonzero(slots["is_active"] & is_affected)
    slots, motions = slots[indices], {}
    for object_id, row, position_m, pole_rows, link_count, residuals_m in zip(
        slots["object_id"].tolist(),
        slots["intersection_row"].tolist(),
        (slots["estimate"]["x_m"] + 1j * slots["estimate"]["y_m"]).tolist(),
        slots["link_pole_rows"].tolist(),
        slots["link_count"].tolist(),
        old_fusion.compute_link_residuals_m(indices).tolist(),
        strict=True,
    ):
        if old_ids[row] in centres_m:
            position_m += complex(*old_fusion.origin_xy_m)
            unmoved_m = position_m - old_centres_m[row] + centres_m[old_ids[row]]
            views = [
                (*transforms[pole_row], residual_m)
                for pole_row, residual_m in zip(pole_rows[:link_count], residuals_m, strict=False)
                if pole_row in transforms
            ]
            moved_m = [rotation * position_m + offset_m for rotation, offset_m, _ in views]
            # If its poles move apart, the object was an average of their different measurements.
            is_average = any(abs(item - moved_m[0]) > _SHIFT_TOLERANCE_M for item in moved_m)
            motions[object_id] = [
                (item + is_average * rotation * residual_m - unmoved_m, cmath.phase(rotation))
                for item, (rotation, _, residual_m) in zip(moved_m, views, strict=True)
            ]
    return motions


def _compute_ground_shift_m(old: Intersection, new: Intersection) -> complex:
    """Return how far a point with fixed coordinates moves relative to the centre."""
    projection = LocalProjection(new.latitude, new.longitude)
    return complex(*projection.project_position(old.latitude, old.longitude))


def _compute_pole_motions(old: Intersection, new: Intersection) -> list[tuple[complex, float]]:
    """Return each retained pole's shift relative to the centre, and its turn in degrees."""
    project_old, project_new = (
        LocalProjection(item.latitude, item.longitude).project_position for item in (old, new)
    )
    old_poles, motions = {pole.id: pole for pole in old.poles}, []
    for pole in new.poles:
        if old_pole := old_poles.get(pole.id):
            shift_m = complex(*project_new(pole.latitude, pole.longitude))
            shift_m -= complex(*project_old(old_pole.latitude, old_pole.longitude))
            motions.append((shift_m, math.remainder(pole.heading_deg - old_pole.heading_deg, 360)))
    return motions


def _compute_shift_m(old: Intersection, new: Intersection) -> complex:
    """Return how far a point moves relative to the centre, if it is unknown which poles see it.

    It follows a majority of the poles that move together, or else the pole that moves least.
    """
    shifts_m = [shift_m for shift_m, _ in _compute_pole_motions(old, new)]
    majority_shifts_m = [
        shift_m
        for shift_m in shifts_m
        if 2 * sum(abs(item - shift_m) < _SHIFT_TOLERANCE_M for item in shifts_m) > len(shifts_m)
    ]
    ground_m = _compute_ground_shift_m(old, new)
    return min(majority_shifts_m or shifts_m or [ground_m], key=lambda item: abs(item - ground_m))


def has_uneven_motion(old: Intersection, new: Intersection) -> bool:
    """Return whether a pole moves its objects differently from _compute_shift_m."""
    default_m = _compute_shift_m(old, new)
    return any(
        abs(shift_m - default_m) + _TYPICAL_RANGE_M * abs(math.radians(turn_deg))
        > _SHIFT_TOLERANCE_M
        for shift_m, turn_deg in _compute_pole_motions(old, new)
    )


def limit_scores(
    objects: ObjectTable, is_selected: NDArray[np.bool_], motions: ObjectMotions
) -> tuple[ObjectTable, NDArray[np.bool_]]:
    """Limit the score of each object that has no motion, in the selected intersections.

    Only tokens can show where such an object is. Return the objects, and by intersection whether
    it has such an object.
    """
    rows = np.arange(len(is_selected)).repeat(np.diff(objects.offsets))
    has_motion = np.isin(objects.object_ids, [key for key, items in motions.items() if items])
    is_limited = is_selected[rows] & ~has_motion
    limits = np.where(is_limited, _UNCONFIRMED_SCORE, 1)
    scores = np.minimum(objects.scores, limits, dtype=objects.scores.dtype)
    is_uncertain = np.bincount(rows[is_limited], minlength=len(is_selected)) > 0
    return objects._replace(scores=scores), is_uncertain


def _move_objects(
    objects: ObjectTable, rows: slice, shift_m: complex, motions: ObjectMotions
) -> None:
    """Apply to each of rows the one of its motions that is nearest to shift_m, or else shift_m."""
    chosen = [
        min(motions.get(key) or [(shift_m, 0.0)], key=lambda motion: abs(motion[0] - shift_m))
        for key in objects.object_ids[rows].tolist()
    ]
    shifts_m, turns_rad = (np.array([motion[index] for motion in chosen]) for index in range(2))
    velocities_m_s = objects.velocity_xy_m_s[rows] @ [1, 1j] * np.exp(1j * turns_rad)
    objects.position_xy_m[rows] += np.column_stack([shifts_m.real, shifts_m.imag])
    objects.velocity_xy_m_s[rows] = np.column_stack([velocities_m_s.real, velocities_m_s.imag])
    objects.heading_rad[rows] = np.angle(np.exp(1j * (objects.heading_rad[rows] + turns_rad)))


def _find_duplicates(
    objects: ObjectTable, rows: slice, unmoved_m: NDArray[np.complex128]
) -> NDArray[np.bool_]:
    """Return which of rows duplicate another, now that they have moved from unmoved_m.

    Objects that moved together keep their distances, and are never merged. Of a road user's
    objects, the confident one that moved least remains, since it was published in the right place.
    """
    positions_m, classes = objects.position_xy_m[rows] @ [1, 1j], objects.class_indices[rows]
    distances_m = np.abs(positions_m[:, None] - positions_m)
    has_converged = np.abs(unmoved_m[:, None] - unmoved_m) - distances_m > _MIN_CONVERGENCE_M
    is_pair = has_converged & (distances_m < _DUPLICATE_DISTANCE_M) & (classes[:, None] == classes)
    groups = np.arange(len(positions_m))
    for first, second in np.argwhere(is_pair)[np.argsort(distances_m[is_pair], kind="stable")]:
        is_first, is_second = groups == groups[first], groups == groups[second]
        if has_converged[np.ix_(is_first, is_second)].all():
            groups[is_second] = groups[first]
    order = np.lexsort((np.abs(positions_m - unmoved_m), objects.scores[rows] < _CONFIDENT_SCORE))
    is_duplicate = np.ones(len(groups), np.bool_)
    is_duplicate[order[np.unique(groups[order], return_index=True)[1]]] = False
    return is_duplicate


def transfer_objects(
    objects: ObjectTable,
    old: Sequence[Intersection],
    new: Sequence[Intersection],
    motions: ObjectMotions,
) -> ObjectTable:
    """Return objects, which belong to old, for the intersections, centres and poses of new."""
    old_indices = {item.id: index for index, item in enumerate(old)}
    rows: list[int] = []
    offsets, objects = [0], ObjectTable._make(column.copy() for column in objects)
    for item in new:
        if (index := old_indices.get(item.id)) is not None:
            start, stop = objects.offsets[index : index + 2]
            kept_rows = np.arange(start, stop)
            if item != old[index]:
                ground_m = _compute_ground_shift_m(old[index], item)
                positions_m = objects.position_xy_m[start:stop] @ [1, 1j]
                unmoved_m = np.asarray(positions_m + ground_m, np.complex128)
                shift_m = _compute_shift_m(old[index], item)
                _move_objects(objects, slice(start, stop), shift_m, motions)
                kept_rows = kept_rows[~_find_duplicates(objects, slice(start, stop), unmoved_m)]
            rows += kept_rows.tolist()
        offsets.append(len(rows))
    columns = (column[rows] for column in objects[1:])
    return ObjectTable._make((np.array(offsets, objects.offsets.dtype), *columns))
