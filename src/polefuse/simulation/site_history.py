"""The configurations that a scenario's site events lead to, in time order."""

from typing import NamedTuple

from msgspec.structs import replace

from polefuse.codec.bundle import load_bundle
from polefuse.codec.bundle_archive import pack_bundle
from polefuse.config import site_edits
from polefuse.config.site import Sector, Site, merge_sectors
from polefuse.errors import InputError
from polefuse.simulation.scenario import (
    AddIntersections,
    AddNode,
    DrainNode,
    ReplaceNode,
    Scenario,
    SetBudget,
    SetBundle,
    SiteEvent,
)


class SiteChange(NamedTuple):
    offset_ns: int  # from the start of warm-up
    target: Site
    bundle_archive: bytes = b""  # that the change rolls out


class SiteHistory(NamedTuple):
    """complete is initial plus the intersections that add_intersections events add later."""

    complete: Site
    initial: Site
    changes: tuple[SiteChange, ...]


def find_sector(site: Site, sector: int) -> Sector | None:
    """Return the radio sector of a simulated site, or None if it has not been added yet."""
    for shard in site.sectors:
        if shard.id == sector or any(item.id == sector for item in shard.joined_sectors or ()):
            return next(item for item in shard.radio_sectors if item.id == sector)
    return None


def list_spare_nodes(scenario: Scenario) -> set[int]:
    """Return the nodes that start without replicas."""
    added = {event.node for event in scenario.events if isinstance(event, AddNode)}
    return added | {event.by for event in scenario.events if isinstance(event, ReplaceNode)}


def plan_site_history(scenario: Scenario, complete: Site) -> SiteHistory:
    """Apply the site events of scenario to complete. InputError names an impossible event."""
    added_count = sum(item.count for item in scenario.events if isinstance(item, AddIntersections))
    if added_count >= scenario.site.intersections:
        raise InputError(f"events: count adds up to {added_count}, which leaves no initial site")
    site = initial = _resize_site(complete, complete, scenario.site.intersections - added_count)
    changes = []
    for index, event in sorted(enumerate(scenario.events), key=lambda item: item[1].at_s):
        if isinstance(event, SiteEvent):
            try:
                site = _apply_event(site, complete, event)
            except InputError as error:
                raise InputError(f"events[{index}]: {error}") from None
            archive = pack_bundle(event.bundle) if isinstance(event, SetBundle) else b""
            changes.append(SiteChange(event.start_offset_ns, site, archive))
    return SiteHistory(complete, initial, tuple(changes))


def _apply_event(site: Site, complete: Site, event: SiteEvent) -> Site:
    match event:
        case AddNode():
            site = site_edits.set_drained(site, str(event.node), False)
            site = site_edits.rebalance_sectors(site, {})
        case DrainNode():
            site = site_edits.set_drained(site, str(event.node), True)
        case ReplaceNode():
            site = site_edits.set_drained(site, str(event.by), False)
            site = site_edits.replace_node(
                site, str(event.node), str(event.by), destroyed=event.destroyed
            )
        case SetBudget():
            sectors = [
                replace(item, budget_mbit_s=event.budget_mbit_s)
                if event.sector in (None, item.id)
                else item
                for item in site.radio_sectors
            ]
            site = site_edits.set_sectors(site, merge_sectors(sectors))
        case SetBundle():
            bundle, initial = load_bundle(event.bundle), load_bundle(site.bundle)
            if bundle.token_width != initial.token_width:
                raise InputError(
                    f"bundle has token_width {bundle.token_width}, but model.bundle has "
                    f"{initial.token_width}"
                )
            ids = {item.shard_id for item in site.radio_sectors if event.sector in (None, item.id)}
            sectors = [sector for sector in site.sectors if sector.id in ids]
            site = site_edits.set_bundle(site, sectors, bundle.hash, initial.hash)
        case AddIntersections():
            count = sum(len(sector.intersections) for sector in site.sectors) + event.count
            site = site_edits.set_sectors(site, _resize_site(site, complete, count).sectors)
    return site


def _resize_site(site: Site, complete: Site, intersection_count: int) -> Site:
    """Return site with the first intersection_count intersections of complete."""
    sectors = []
    for sector in complete.radio_sectors:
        if kept := tuple(item for item in sector.intersections if item.id < intersection_count):
            sectors.append(replace(find_sector(site, sector.id) or sector, intersections=kept))
    return replace(site, sectors=merge_sectors(sectors))
