"""A new site from an old one."""

from polefuse.config.pole_edits import record_removals, remove_intersections
from polefuse.config.site_builder import extract_sectors
from tests.support.sites import build_test_site


def test_ids_of_an_emptied_sector_stay_reserved():
    site = build_test_site(2, 2)
    [sector] = extract_sectors(record_removals(site, remove_intersections(site, [2, 3])))
    assert sector.used_intersection_ids == [0, 1, 2, 3]
    assert sector.used_pole_ids == [pole.id for item in site.sectors for pole in item.poles]
