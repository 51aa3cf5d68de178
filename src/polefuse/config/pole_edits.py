"""The edits that move and remove poles and intersections. Each returns the target site."""

from collections.abc import Callable, Container, Iterable

from msgspec.structs import replace

from polefuse.config.geography import LocalProjection
from polefuse.config.revisions import hash_content
from polefuse.config.site import Intersection, Pole, Sector, Site, merge_sectors
from polefuse.errors import InputError


def _edit_intersections(site: Site, edit: Callable[[Intersection], Intersection | None]) -> Site:
    sectors = []
    for sector in site.sectors:
        intersections = tuple(filter(None, map(edit, sector.intersections)))
        for item in intersections:
            if not item.poles:
                raise InputError(
                    f"intersection {item.name!r} would have no pole; use `polefuse site "
                    "remove-intersections`"
                )
        sectors.append(replace(sector, intersections=intersections))
    return replace(site, sectors=tuple(sectors))


def replace_poles(site: Site, poles: Iterable[Pole]) -> Site:
    """Return site with each of poles instead of the pole that has its ID."""
    by_id = {pole.id: pole for pole in poles}
    return _edit_intersections(
        site, lambda item: replace(item, poles=tuple(by_id.get(old.id, old) for old in item.poles))
    )


def reassign_pole(site: Site, pole: Pole, intersection_id: int) -> Site:
    """Return site with pole as the last pole of an intersection, and of no other."""

    def edit_intersection(item: Intersection) -> Intersection:
        others = tuple(other for other in item.poles if other.id != pole.id)
        return replace(item, poles=(*others, pole) if item.id == intersection_id else others)

    return _edit_intersections(site, edit_intersection)


def remove_poles(site: Site, pole_ids: Container[int]) -> Site:
    """Return site without the poles with pole_ids."""
    return _edit_intersections(
        site, lambda item: replace(item, poles=tuple(p for p in item.poles if p.id not in pole_ids))
    )


def remove_intersections(site: Site, intersection_ids: Container[int]) -> Site:
    """Return site without the intersections with intersection_ids, and without their poles."""
    return _edit_intersections(site, lambda item: None if item.id in intersection_ids else item)


def fill_empty_sector(sector: Sector) -> Sector:
    """Return sector as its replicas run it, which is never without an intersection.

    History expires only as frames are saved, so an empty sector keeps running. Its outcomes omit
    the added intersection. The pole has no key, and so its position has no effect.
    """
    if sector.intersections:
        return sector
    pole = Pole(sector.removed_pole_ids[-1], "removed", 0.0001, 0.0, 0.0)
    intersection = Intersection(sector.removed_intersection_ids[-1], "removed", 0.0, 0.0, (pole,))
    return replace(sector, intersections=(intersection,))


def correct_pose(pole: Pole, east_m: float, north_m: float, heading_deg: float) -> Pole:
    """Return pole, moved by the offsets and turned clockwise by heading_deg."""
    projection = LocalProjection(pole.latitude, pole.longitude)
    latitude, longitude = projection.unproject_position(east_m, north_m)
    heading_deg = round((pole.heading_deg + heading_deg) % 360, 3)
    return replace(pole, latitude=latitude, longitude=longitude, heading_deg=heading_deg)


def derive_key_salt(pole: Pole, intersection_name: str) -> str:
    """Return a hexadecimal digest of the names and the position with which pole is added."""
    return hash_content(
        repr((intersection_name, pole.name, pole.latitude, pole.longitude)).encode()
    )


def assign_key_salts(current: Site, target: Site) -> Site:
    """Return target, in which the poles of current keep their key_salt and the others get one.

    A restore can forget an ID. The salt keeps that pole's key from fitting another pole, while a
    repetition of the abandoned change yields the keys that are already installed.
    """
    salts = current.key_salts

    def assign_salt(pole: Pole, intersection: Intersection) -> Pole:
        return replace(pole, key_salt=salts.get(pole.id, derive_key_salt(pole, intersection.name)))

    items = target.iterate_intersections()
    return replace_poles(target, (assign_salt(pole, item) for item in items for pole in item.poles))


def record_removals(current: Site, target: Site) -> Site:
    """Return target, in which each sector lists the IDs that it has ever lost."""
    previous, sectors = {sector.id: sector for sector in current.radio_sectors}, []
    for sector in target.radio_sectors:
        old = previous.get(sector.id, sector)
        lost_ids = {item.id for item in old.intersections} - {
            item.id for item in sector.intersections
        }
        lost_pole_ids = {pole.id for pole in old.poles} - {pole.id for pole in sector.poles}
        sectors.append(
            replace(
                sector,
                removed_intersection_ids=(*old.removed_intersection_ids, *sorted(lost_ids)),
                removed_pole_ids=(*old.removed_pole_ids, *sorted(lost_pole_ids)),
            )
        )
    return replace(target, sectors=merge_sectors(sectors))
