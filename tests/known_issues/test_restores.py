"""What a restore cannot know."""

from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration
from polefuse.config.intersection_ids import find_start_id
from polefuse.config.pole_table import add_pole_table
from tests.support.known_issues import mark_known_issue
from tests.support.sites import build_nodes, build_test_site


@mark_known_issue("a repeated addition needs its old IDs, and the command cannot recognize one")
def test_addition_after_a_restore_gets_no_forgotten_ids(tmp_path):
    def add_sector(site, name):
        header = "name,intersection,sector,latitude,longitude,heading"
        (path := tmp_path / "poles.csv").write_text(f"{header}\n{name},{name},{name},40,-74,0\n")
        return add_pole_table(site.radio_sectors, path, start_id=find_start_id(site))[-1]

    site = build_test_site(1, 1, build_nodes(3))
    restored = Configuration(site, AccessList()).start_generation(AccessList(), 0).site
    forgotten, added = add_sector(site, "Elm"), add_sector(restored, "Oak")
    assert added.id != forgotten.id and added.used_pole_ids != forgotten.used_pole_ids
