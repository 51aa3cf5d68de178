"""Declarations of fields of view: their validation, their fragments and their reassembly."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from polefuse.errors import InputError
from polefuse.pole.declaration import convert_field_of_view
from polefuse.sector.coverage.declarations import (
    AWAITED_DECLARATION,
    DeclarationTable,
    find_faced_cells,
)
from polefuse.sector.coverage.grid import CELL_CENTRES_M
from polefuse.wire.crypto import PoleKey
from polefuse.wire.field_of_view import (
    Declaration,
    FieldOfView,
    join_fragments,
    parse_fragment,
    seal_fragment,
    split_declaration,
    verify_fragment,
)

TRIANGLE_M = ((0.0, 0.0), (250.0, -250.0), (30.125, 20.0))
SQUARE_M = ((0.0, 0.0), (10.0, 0.0), (10.0, 10.0), (0.0, 10.0))
DECLARATION = Declaration((FieldOfView(TRIANGLE_M, ()), FieldOfView(SQUARE_M, SQUARE_M)), True)


def get_declaration(table, boot_id=1, frame=0):
    session = SimpleNamespace(boot_id=boot_id, boot_frame=0)
    sessions = SimpleNamespace(by_pole={7: session}, newest_boot_frame=boot_id)
    return table.get_sensor_sets(sessions, frame)[7].declaration


def test_fragments_reassemble_in_any_order_for_the_current_boot_only():
    table, (first, second) = DeclarationTable(), split_declaration(7, 5, DECLARATION)
    assert get_declaration(table) == Declaration()
    assert table.add_fragment(1, second) and get_declaration(table) == AWAITED_DECLARATION
    assert table.add_fragment(1, first) and get_declaration(table) == DECLARATION
    assert get_declaration(table, boot_id=2) == AWAITED_DECLARATION
    assert get_declaration(table, boot_id=2, frame=1200) == Declaration()


def test_newer_revision_withdraws_the_older_one_which_a_replay_does_not_restore():
    table, old = DeclarationTable(), split_declaration(7, 2**16 - 1, DECLARATION)
    assert all(table.add_fragment(1, item) for item in old)
    assert table.add_fragment(1, split_declaration(7, 0, DECLARATION)[0])
    assert not any(table.add_fragment(1, item) for item in old)
    assert get_declaration(table) == AWAITED_DECLARATION


def build_fragments(polygon_count, vertex_count):
    polygons = [
        tuple((float(index), float(vertex)) for vertex in range(vertex_count))
        for index in range(polygon_count)
    ]
    return split_declaration(7, 5, Declaration(tuple(map(FieldOfView, polygons)), True))


@pytest.mark.parametrize(("polygon_count", "vertex_count"), [(17, 3), (1, 13), (1, 2), (148, 1)])
def test_declaration_beyond_the_limits_faces_nothing(polygon_count, vertex_count):
    table = DeclarationTable()
    for fragment in build_fragments(polygon_count, vertex_count):
        table.add_fragment(1, fragment)
    assert get_declaration(table) == AWAITED_DECLARATION


def test_only_the_fragments_of_the_largest_declaration_are_parsed():
    key, fragments = PoleKey(bytes(32)), build_fragments(16, 12)
    assert [parse_fragment(seal_fragment(key, 1, item)) for item in fragments] == fragments
    assert len(join_fragments(fragments).fields) == 16
    assert join_fragments(fragments[:-1]) is None
    further = fragments[-1]._replace(position=len(fragments))
    assert parse_fragment(seal_fragment(key, 1, further)) is None


def test_fragment_is_valid_only_unchanged_and_for_its_boot():
    key, fragment = PoleKey(bytes(32)), split_declaration(7, 5, DECLARATION)[0]
    datagram = seal_fragment(key, 1, fragment)
    assert parse_fragment(datagram) == fragment and verify_fragment(key, 1, datagram, fragment)
    assert not verify_fragment(key, 2, datagram, fragment)
    for index in range(len(datagram)):
        changed = datagram[:index] + bytes([datagram[index] ^ 1]) + datagram[index + 1 :]
        parsed = parse_fragment(changed)
        assert parsed is None or not verify_fragment(key, 1, changed, parsed)
    assert all(parse_fragment(datagram[:length]) is None for length in range(18))


def test_faced_cells_follow_the_pose_and_the_kind_of_road_user():
    is_faced = find_faced_cells(Declaration((FieldOfView(SQUARE_M, ()),)), 4, -2, math.pi / 2)
    expected = {complex(x_m, y_m) for x_m in range(-5, 4, 2) for y_m in range(-1, 8, 2)}
    assert set(CELL_CENTRES_M[is_faced[0]]) == expected and not is_faced[1].any()


def test_field_is_one_polygon_or_one_by_kind():
    assert convert_field_of_view(np.array(SQUARE_M)) == FieldOfView(SQUARE_M, SQUARE_M)
    assert convert_field_of_view({"vehicles": SQUARE_M}) == FieldOfView(SQUARE_M, ())
    assert convert_field_of_view(FieldOfView((), SQUARE_M)) == FieldOfView((), SQUARE_M)


@pytest.mark.parametrize(
    "value",
    [
        [],
        4 * SQUARE_M,
        [*SQUARE_M, (251, 0)],
        [*SQUARE_M, (math.nan, 0)],
        {"cars": SQUARE_M},
        "all",
    ],
)
def test_invalid_field_is_refused(value):
    with pytest.raises(InputError, match="field_of_view_m"):
        convert_field_of_view(value)
