import contextlib
import stat

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from polefuse.config.access import derive_pole_keys, hash_token
from polefuse.config.configuration import Configuration, merge_configurations
from polefuse.config.geography import LocalProjection, build_layout
from polefuse.config.pole_file import load_pole_file
from polefuse.config.revisions import seal_revision
from polefuse.config.site_builder import build_sectors
from polefuse.config.site_directory import write_site_directory
from polefuse.config.site_file import format_site, parse_site
from polefuse.errors import InputError
from tests.support.sites import build_test_site

SITE = build_test_site()
SITE_TEXT = format_site(SITE)


@settings(derandomize=True, deadline=None)
@given(st.text(min_size=1, max_size=30))
def test_any_name_survives_a_round_trip(name):
    site = replace(SITE, name=name, sectors=tuple(replace(s, name=name) for s in SITE.sectors))
    assert parse_site(format_site(site)) == site


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.integers(0, len(SITE_TEXT)), st.integers(0, 12), st.text('019-.e"[]{},=\ninf', max_size=6)
)
def test_damaged_file_is_parsed_or_rejected_with_input_error(start, length, insertion):
    with contextlib.suppress(InputError):
        site = parse_site(SITE_TEXT[:start] + insertion + SITE_TEXT[start + length :])
        assert parse_site(format_site(site)) == site


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("retention_days = 1.0", "retention_days = -1", "retention_days"),
        ("retention_days = 1.0", "retention = 1", "retention"),
        ("budget_mbit_s = 20.0", "budget_mbit_s = nan", "budget_mbit_s"),
        ("format_version = 1", "format_version = 2", "format_version"),
        ('name = "n1"', 'name = "n0"', "node name 'n0' is used 2 times"),
        ('name = "n1"', 'name = "../x"', r"nodes\[1\].name"),
        ("port = 7700", "port = 7401", "TCP 127.0.0.1:740.. is used 2 times"),
        ("port = 7700", "port = 65534", "above 65535"),
        ("{ id = 1, name", "{ id = 0, name", "pole id 0 is used 2 times"),
        ("{ node = 2,", "{ node = 9,", "unknown node 9"),
        ("[[sectors]]", "[[sectors]", "line"),
    ],
)
def test_invalid_value_is_named(old, new, message):
    assert old in SITE_TEXT
    with pytest.raises(InputError, match=message):
        parse_site(SITE_TEXT.replace(old, new, 1))


def test_projection_matches_the_lengths_of_a_degree_at_45_north():
    x_m, y_m = LocalProjection(45, 179.995).project_position(45.01, -179.995)
    assert (x_m, y_m) == pytest.approx((788.47, 1111.32), abs=0.02)


def test_compass_heading_becomes_anticlockwise_from_east():
    headings_rad = build_layout(SITE.sectors[0]).pole_heading_rad
    assert headings_rad[:3] == pytest.approx([np.pi / 2, 0, -np.pi / 2])


def test_layout_survives_conversion_to_degrees():
    layouts = [build_layout(sector) for sector in SITE.sectors]
    for expected, sector in zip(layouts, build_sectors(layouts, 20), strict=True):
        np.testing.assert_allclose(build_layout(sector).pole_xy_m, expected.pole_xy_m, atol=1e-3)


def test_pole_file_holds_only_its_own_secret(tmp_path):
    directory = write_site_directory(tmp_path, SITE)
    keys = directory.load_pole_keys(range(16))
    assert len(set(keys.values())) == 16
    assert load_pole_file(directory.get_pole_path(5)).key == keys.pop(5)
    text = directory.get_pole_path(5).read_text()
    assert not any(key.hex() in text for key in [*keys.values(), directory.load_root_keys()[0]])


def test_secrets_are_private_and_tokens_are_stored_hashed(tmp_path):
    directory = write_site_directory(tmp_path, SITE)
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    readable = {path.name for path in files if path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)}
    assert readable == {"site.toml", "access.json", "ca.pem"}
    token, access_text = directory.load_token("admin"), directory.access_path.read_text()
    assert hash_token(token) in access_text
    assert token not in access_text


def test_existing_site_is_not_overwritten(tmp_path):
    root_key = write_site_directory(tmp_path, SITE).load_root_keys()[0]
    with pytest.raises(InputError, match="already exists"):
        write_site_directory(tmp_path, SITE)
    assert (tmp_path / "admin/pole-root.key").read_text() == root_key.hex()


def test_key_changes_affect_only_their_poles(tmp_path):
    directory = write_site_directory(tmp_path, SITE)
    before = directory.load_pole_keys(range(3))
    access = replace(directory.load_access(), key_generations={0: 1}, revoked_poles={1})
    after = derive_pole_keys(directory.load_root_keys()[0], access, range(3))
    assert (after[0] != before[0], 1 in after, after[2] == before[2]) == (True, False, True)


def test_merge_keeps_the_higher_revisions_and_rejects_a_conflict(tmp_path):
    access = write_site_directory(tmp_path, SITE).load_access()
    newer_site, newer_access = seal_revision(SITE, SITE), seal_revision(access, access)
    merged = merge_configurations(
        Configuration(newer_site, access), Configuration(SITE, newer_access)
    )
    assert merged == Configuration(newer_site, newer_access)
    with pytest.raises(InputError, match="already has other content"):
        merge_configurations(
            merged, Configuration(seal_revision(replace(SITE, name="Other"), SITE), access)
        )
