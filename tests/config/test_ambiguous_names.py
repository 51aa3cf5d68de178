"""Names that match several poles or sectors, and the form id:N."""

import pytest
from msgspec.structs import replace

from polefuse.config import pole_edits, site_edits
from polefuse.config.pole_table import apply_survey
from polefuse.errors import InputError
from tests.support.sites import build_nodes, build_test_site

SITE = build_test_site()


def survey_poles(tmp_path, site, *rows):
    """Return site after a survey that gives heading 33 to each (name, intersection) of rows."""
    lines = [f"{name},{intersection},37.9001,-122.6999,33\n" for name, intersection in rows]
    path = tmp_path / "survey.csv"
    path.write_text("name,intersection,latitude,longitude,heading\n" + "".join(lines))
    return replace(site, sectors=apply_survey(site.sectors, path))


def move_pole_with_name(name):
    return pole_edits.reassign_pole(SITE, replace(SITE.get_pole("id:5"), name=name), 0)


def rename_sectors(*names):
    pairs = zip(SITE.sectors, names, strict=True)
    return replace(SITE, sectors=tuple(replace(sector, name=name) for sector, name in pairs))


@pytest.mark.parametrize("name", ["P0-0", "p0-0"])
def test_survey_row_that_matches_two_poles_is_refused(tmp_path, name):
    site = move_pole_with_name(name)
    with pytest.raises(InputError, match="id:0 or id:5"):
        survey_poles(tmp_path, site, ("P0-0", "Crossing 0"))
    assert survey_poles(tmp_path, site, ("P0-1", "Crossing 0")).get_pole("id:1").heading_deg == 33


@pytest.mark.parametrize(("pole_id", "intersection"), [(0, "Crossing 0"), (5, "id:0")])
def test_survey_selects_a_pole_by_id_and_keeps_its_name(tmp_path, pole_id, intersection):
    site = move_pole_with_name("P0-0")
    pose = {"latitude": 37.9001, "longitude": -122.6999, "heading_deg": 33}
    expected = pole_edits.replace_poles(site, [replace(site.get_pole(f"id:{pole_id}"), **pose)])
    assert survey_poles(tmp_path, site, (f"id:{pole_id}", intersection)) == expected


@pytest.mark.parametrize("name", ["id:5", "id:99"])
def test_survey_adds_no_pole_for_an_id_outside_the_intersection(tmp_path, name):
    with pytest.raises(InputError, match="no pole with this ID"):
        survey_poles(tmp_path, SITE, (name, "Crossing 0"))


@pytest.mark.parametrize("second_row", [("P0-0", "0"), ("id:0", "Crossing 0")])
def test_survey_with_two_rows_for_one_pole_is_refused(tmp_path, second_row):
    with pytest.raises(InputError, match="appears twice"):
        survey_poles(tmp_path, SITE, ("P0-0", "Crossing 0"), second_row)


@pytest.mark.parametrize(("argument", "expected_id"), [("id:0", 0), ("id:1", 1), ("1", 0), (1, 1)])
def test_sectors_and_nodes_with_numeric_names_are_selected_by_id(argument, expected_id):
    nodes = tuple(replace(node, name=str(node.id + 1)) for node in build_nodes(3))
    site = replace(rename_sectors("1", "2"), nodes=nodes)
    assert site.get_sector(argument).id == site.get_node(argument).id == expected_id


def test_name_of_two_sectors_is_refused():
    site = rename_sectors("Town", "Town")
    with pytest.raises(InputError, match="matches 2 sectors"):
        site_edits.set_budget(site, "Town", 5)
    assert site_edits.set_budget(site, "id:1", 5).sectors[1].budget_mbit_s == 5


@pytest.mark.parametrize("cell", ["id: 0", "ID : 0", "id:0.0"])
def test_survey_accepts_other_spellings_of_an_id(tmp_path, cell):
    expected = survey_poles(tmp_path, SITE, ("id:0", "id:0"))
    assert survey_poles(tmp_path, SITE, (cell, "Crossing 0")) == expected
    assert survey_poles(tmp_path, SITE, ("P0-0", cell)) == expected


@pytest.mark.parametrize("cell", ["id:", "id:-1", "id:O"])
def test_survey_adds_no_pole_for_a_malformed_id(tmp_path, cell):
    with pytest.raises(InputError, match="no pole with this ID"):
        survey_poles(tmp_path, SITE, (cell, "Crossing 0"))
