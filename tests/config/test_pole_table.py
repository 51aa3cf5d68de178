import pytest
from msgspec.structs import replace

from polefuse.config.pole_table import add_pole_table
from polefuse.errors import InputError
from tests.support.sites import build_test_site

TABLE = """name,intersection,sector,latitude,longitude,heading
NE,Wharf & Brighton,Harbour,37.9101,-122.6859,225
SW,Wharf & Brighton,Harbour,37.9099,-122.6861,-315
NE,Mesa & Olema,Zone 1,37.9151,-122.6959,180
"""


def read_table(tmp_path, text, sectors=()):
    path = tmp_path / "poles.csv"
    path.write_text(text, encoding="utf-8")
    return add_pole_table(sectors, path)


def test_rows_are_grouped_and_centred(tmp_path):
    harbour, zone = read_table(tmp_path, TABLE)
    (intersection,) = harbour.intersections
    assert (harbour.name, zone.name, intersection.name) == ("Harbour", "Zone 1", "Wharf & Brighton")
    assert (intersection.latitude, intersection.longitude) == (37.91, -122.686)
    assert [(pole.id, pole.heading_deg) for pole in intersection.poles] == [(0, 225), (1, 45)]


def test_spreadsheet_variant_gives_the_same_sectors(tmp_path):
    rows = TABLE.replace(",", ";").replace(".", ",").splitlines()[1:]
    header = "Pole name;INTERSECTION;Sector;Lat;Lon;Heading (deg)"
    variant = "\r\n".join(["\ufeffPole survey", "", header, *rows, ";;;;;"])
    assert read_table(tmp_path, variant) == read_table(tmp_path, TABLE)


def test_composed_and_decomposed_accents_name_one_intersection(tmp_path):
    composed = TABLE.replace("Wharf", "Ca\u00f1ada")
    mixed = composed.replace("SW,Ca\u00f1ada", "SW,Can\u0303ada")
    assert read_table(tmp_path, mixed) == read_table(tmp_path, composed)


def test_existing_sector_is_extended_with_unused_ids(tmp_path):
    existing = build_test_site().sectors
    unchanged, extended, created = read_table(tmp_path, TABLE, existing)
    assert (unchanged, extended.replicas) == (existing[0], existing[1].replicas)
    assert [item.id for item in extended.intersections] == [2, 3, 5]
    assert (created.id, [pole.id for pole in created.poles]) == (2, [16, 17])


def test_numbered_intersections_keep_their_numbers(tmp_path):
    text = TABLE.replace("Wharf & Brighton", "1042").replace("Mesa & Olema", "7")
    assert [sector.intersections[0].id for sector in read_table(tmp_path, text)] == [1042, 7]


def test_one_named_intersection_does_not_renumber_the_others(tmp_path):
    text = TABLE.replace("Mesa & Olema", "7.0")
    assert [sector.intersections[0].id for sector in read_table(tmp_path, text)] == [8, 7]


def test_rows_must_agree_on_the_centre(tmp_path):
    header, first, second, _ = TABLE.splitlines()
    text = (
        f"{header},intersection_latitude,intersection_longitude\n"
        f"{first},37.91,-122.686\n{second},37.9102,-122.686\n"
    )
    with pytest.raises(InputError, match="line 3: intersection_latitude"):
        read_table(tmp_path, text)


@pytest.mark.parametrize(
    "rows",
    [
        ["37.9099,-122.6861,45", "37.9099,-122.6859,315"],
        ["37.9099,-122.6861,45", "37.9099,-122.6859,315", "37.9101,-122.6859,225"],
    ],
)
def test_t_junction_needs_its_centre(tmp_path, rows):
    header, lines = TABLE.splitlines()[0], [f"P{key},T,Town,{row}" for key, row in enumerate(rows)]
    with pytest.raises(InputError, match="add the columns intersection_latitude"):
        read_table(tmp_path, "\n".join([header, *lines]))
    header += ",intersection_latitude,intersection_longitude"
    (town,) = read_table(
        tmp_path, "\n".join([header, *(f"{line},37.91,-122.686" for line in lines)])
    )
    assert town.intersections[0].latitude == 37.91


def test_oversized_sector_is_refused_at_the_first_surplus_pole(tmp_path):
    lines = [f"A,I{row},Town,37.9,-122.6,0" for row in range(100_000)]
    with pytest.raises(InputError, match=r"line 2050: .* limit of 2048"):
        read_table(tmp_path, "\n".join([TABLE.splitlines()[0], *lines]))


def test_wrapped_name_becomes_one_line(tmp_path):
    path = tmp_path / "poles.csv"
    path.write_text('name,intersection,sector,latitude,longitude,heading\n"N\r\n\tE",A,B,38,9,0\n')
    assert add_pole_table([], path, 20)[0].poles[0].name == "N E"


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("37.9101", "97.9", "line 2: latitude"),
        ("37.9101", "37.9201", "m from the centre of 'Wharf & Brighton'"),
        ("SW,", "\x1b[2JSW,", "line 3: name = .* control character"),
        ("37.9151,-122.6959", "0,0", "line 4: latitude .* expected a surveyed position"),
        ("Zone 1,37.9151", "Harbour,-37.9151", "line 4: .* km from 'Wharf & Brighton'"),
        ("SW,", "ne,", "line 3: name = 'ne': appears twice"),
        ("Harbour,37.9099", "Hill,37.9099", "line 3: sector = 'Hill'"),
        ("Mesa & Olema", "", "line 4: intersection"),
        ("Mesa & Olema", "crossing 0", "line 4: .* already has it"),
    ],
)
def test_invalid_row_is_named(tmp_path, old, new, message):
    with pytest.raises(InputError, match=message):
        read_table(tmp_path, TABLE.replace(old, new), build_test_site().sectors)


def write_former_ids(path, *cells):
    rows = (
        f"P{index},{name},North,37.9,{-122.7 + ord(name) / 100},0,{former_id}\n"
        for index, (name, former_id) in enumerate(cells)
    )
    header = "name,intersection,sector,latitude,longitude,heading,former_intersection_id\n"
    path.write_text(header + "".join(rows))
    return path


def test_ids_are_the_former_ones_or_the_free_ones_from_start_id(tmp_path):
    path = write_former_ids(tmp_path / "poles.csv", ("A", ""), ("B", 2), ("C", ""), ("D", 501))
    [sector] = add_pole_table([], path, start_id=500)
    assert [item.id for item in sector.intersections] == [500, 2, 502, 501]


def test_numbered_intersection_returns_with_its_name_and_a_new_id(tmp_path):
    [sector] = add_pole_table([], write_former_ids(tmp_path / "poles.csv", ("7", ""), ("8", "")))
    sector = replace(sector, intersections=sector.intersections[1:], removed_intersection_ids=(7,))
    [sector] = add_pole_table([sector], write_former_ids(tmp_path / "poles.csv", ("7", "")))
    assert [(item.id, item.name) for item in sector.intersections] == [(8, "8"), (9, "7")]


@pytest.mark.parametrize("cells", [[("A", "x")], [("A", 1), ("A", 2)], [("A", 1), ("B", 1)]])
def test_invalid_or_contradictory_former_id_is_refused(tmp_path, cells):
    with pytest.raises(InputError, match=r"former_intersection_id|already has it"):
        add_pole_table([], write_former_ids(tmp_path / "poles.csv", *cells))
