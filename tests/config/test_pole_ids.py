"""A pole that is added after a restore gets a forgotten ID only if it is the forgotten pole."""

from collections import Counter

import pytest
from msgspec.structs import replace

from polefuse.config.pole_table import apply_survey
from polefuse.config.site import HELLO_PERIOD_STEP, MAX_HELLO_PERIOD, MAX_ID
from polefuse.errors import InputError
from tests.support.restored_sites import HEADER, SITE, add_intersections, restore_site


def get_poles(site, name):
    return site.get_intersection(name).poles


@pytest.mark.parametrize("name", ["Oak", "4711"])
@pytest.mark.parametrize("base", [SITE, restore_site(SITE)], ids=["first", "second"])
def test_addition_after_a_restore_gets_no_forgotten_ids(tmp_path, base, name):
    forgotten = add_intersections(tmp_path, base, "Elm").sectors[-1]
    added = add_intersections(tmp_path, restore_site(base), name).sectors[-1]
    assert {*added.used_pole_ids}.isdisjoint(forgotten.used_pole_ids)
    assert {*added.used_intersection_ids}.isdisjoint(forgotten.used_intersection_ids)


@pytest.mark.parametrize("base", [SITE, restore_site(SITE)], ids=["first", "second"])
def test_repeated_addition_gets_the_ids_and_salts_of_its_key_files(tmp_path, base):
    forgotten = add_intersections(tmp_path, base, "Elm").get_intersection("Elm")
    site = add_intersections(tmp_path, restore_site(base), "Elm", forgotten.id)
    assert site.get_intersection("Elm") == forgotten


def test_additions_can_be_repeated_in_any_order_and_after_new_ones(tmp_path):
    forgotten = add_intersections(tmp_path, add_intersections(tmp_path, SITE, "Elm"), "Ash")
    elm, ash = map(forgotten.get_intersection, ("Elm", "Ash"))
    restored = add_intersections(tmp_path, restore_site(SITE), "Oak")
    assert get_poles(add_intersections(tmp_path, restored, "Elm", elm.id), "Elm") == elm.poles
    for item in (ash, elm):
        pole_ids = [pole.id for pole in item.poles]
        restored = add_intersections(tmp_path, restored, item.name, item.id, pole_ids)
        assert restored.get_intersection(item.name) == item


@pytest.mark.parametrize("pole_ids", [(0, ""), (900, 900), ("x", ""), (MAX_ID + 1, "")])
def test_used_or_invalid_former_pole_id_is_refused(tmp_path, pole_ids):
    with pytest.raises(InputError, match="former_pole_id"):
        add_intersections(tmp_path, restore_site(SITE), "Elm", "", pole_ids)


def test_surveyed_pole_gets_a_forgotten_id_only_by_its_column(tmp_path):
    def add_pole(site, name, is_restored, former_id=""):
        item = site.sectors[0].intersections[0]
        header = HEADER.replace("former_intersection_id,", "")
        row = f"{name},id:{item.id},,{item.latitude},{item.longitude},0,{former_id}"
        (path := tmp_path / "survey.csv").write_text(f"{header}\n{row}\n")
        return replace(site, sectors=apply_survey(site.sectors, path, is_restored))

    forgotten = add_pole(SITE, "old", False).get_pole("old")
    site = add_pole(restore_site(SITE), "new", True)
    assert site.get_pole("new").id != forgotten.id
    assert add_pole(site, "old", True, forgotten.id).get_pole("old") == forgotten


def test_new_ids_spread_evenly_over_the_hello_slots(tmp_path):
    site = add_intersections(tmp_path, restore_site(SITE), "Elm", count=50)
    pole_ids = site.sectors[-1].used_pole_ids
    assert len({*pole_ids}) == 100 and max(pole_ids) <= MAX_ID
    for period in range(HELLO_PERIOD_STEP, MAX_HELLO_PERIOD + 1, HELLO_PERIOD_STEP):
        assert max(Counter(key % period for key in pole_ids).values()) == -(-100 // period)
