"""Only the nodes on which a sector was created may start its history."""

import pytest
from msgspec.structs import replace

from polefuse.config import site_edits
from polefuse.config.configuration import validate_founders
from polefuse.config.site import Replica, Sector
from polefuse.errors import InputError
from polefuse.server.sector.settings import build_sector_settings
from tests.config.sites import build_intersection, build_nodes, build_test_site
from tests.config.test_placement import list_steps

SITE = build_test_site(1, 1, build_nodes(6))
FOUNDERS = SITE.sectors[0].founders
OTHER_NODES = tuple(node for node in range(6) if node not in FOUNDERS)


def is_foundable(site, index=0):
    return (
        build_sector_settings(site, site.sectors[index]).build_configuration("0" * 16).is_foundable
    )


def move_sector(site, nodes, **changes):
    sector = replace(site.sectors[0], replicas=tuple(Replica(node, 0) for node in nodes), **changes)
    return replace(site, sectors=(sector,), revision=site.revision + 1)


def test_sector_that_returns_to_its_founders_cannot_be_founded_again():
    outward = list_steps(SITE, move_sector(SITE, OTHER_NODES))
    back = list_steps(outward[-1], SITE)
    assert back[-1].sectors[0].node_ids == FOUNDERS
    assert [site.revision for site in outward + back if is_foundable(site)] == [SITE.revision]


def test_added_sector_and_changed_budget_stay_foundable():
    target = site_edits.set_sectors(
        SITE, [*SITE.sectors, Sector(1, "New", (build_intersection(9),))]
    )
    final = list_steps(SITE, site_edits.set_budget(target, "0", 5))[-1]
    assert is_foundable(final, 0)
    assert is_foundable(final, 1)


def test_first_revision_without_founders_is_refused():
    site = replace(move_sector(SITE, FOUNDERS, founders=()), revision=1)
    with pytest.raises(InputError, match=r"sector 0: founders = \[\] .* never run"):
        validate_founders(site)
