"""What a restore cannot know."""

from tests.support.known_issues import mark_known_issue
from tests.support.restored_sites import SITE, add_intersections, restore_site


@mark_known_issue("a sector's ID is its UDP port, so a restored site has no unused range")
def test_forgotten_sector_keeps_its_port_when_it_is_repeated_after_another(tmp_path):
    forgotten = add_intersections(tmp_path, SITE, "Elm").sectors[-1]
    site = add_intersections(tmp_path, restore_site(SITE), "Oak")
    former_id = forgotten.intersections[0].id
    assert add_intersections(tmp_path, site, "Elm", former_id).sectors[-1].id == forgotten.id
