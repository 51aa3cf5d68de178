"""Additions to a site before and after a restore, without a cluster."""

from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration
from polefuse.config.intersection_ids import find_start_id
from polefuse.config.pole_edits import assign_key_salts
from polefuse.config.pole_table import add_pole_table
from tests.support.sites import build_nodes, build_test_site

SITE = build_test_site(1, 1, build_nodes(3))
HEADER = "name,intersection,sector,latitude,longitude,heading,former_intersection_id,former_pole_id"


def restore_site(site):
    return Configuration(site, AccessList()).start_generation(AccessList(), 0).site


def add_intersections(directory, site, name, former_id="", pole_ids=("", ""), count=1):
    """Return site with a new sector of count intersections, which have two poles each."""
    rows = [
        f"P{index},{name}{number or ''},{name},{40 + number / 500 + index / 5000},-74,"
        f"{180 * index},{former_id},{pole_id}"
        for number in range(count)
        for index, pole_id in enumerate(pole_ids)
    ]
    (path := directory / "poles.csv").write_text("\n".join([HEADER, *rows]))
    sectors = add_pole_table(site.radio_sectors, path, start_id=find_start_id(site))
    return assign_key_salts(site, replace(site, sectors=tuple(sectors)))
