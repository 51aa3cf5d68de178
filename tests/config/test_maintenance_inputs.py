import contextlib
import time
from datetime import UTC, datetime, timedelta

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from polefuse.codec.bundle import load_bundle
from polefuse.codec.bundle_archive import pack_bundle, unpack_bundle
from polefuse.config import certificates, pole_edits
from polefuse.config.configuration import validate_change
from polefuse.config.geography import build_layout
from polefuse.config.pole_file import load_pole_file
from polefuse.config.site_directory import write_site_directory
from polefuse.errors import InputError
from polefuse.server.network.credentials import InstalledCredentials
from tests.support.sites import build_test_site

SITE = build_test_site()
ARCHIVE = pack_bundle("compact")


def test_removed_ids_never_return():
    current = pole_edits.record_removals(SITE, pole_edits.remove_intersections(SITE, {0}))
    validate_change(SITE, current)
    with pytest.raises(InputError, match="intersection id 0 is used 2 times"):
        validate_change(current, pole_edits.record_removals(current, SITE))
    with pytest.raises(InputError, match="removed_pole_ids must keep 5"):
        validate_change(SITE, pole_edits.remove_poles(SITE, {5}))
    empty = pole_edits.remove_intersections(
        SITE, {item.id for item in SITE.iterate_intersections()}
    )
    with pytest.raises(InputError, match="must keep an intersection"):
        validate_change(SITE, pole_edits.record_removals(SITE, empty))


def test_adopted_correction_moves_the_pole_by_its_offsets():
    corrected = pole_edits.correct_pose(SITE.get_pole("id:0"), 2, -1, -5)
    before, after = (
        build_layout(site.sectors[0])
        for site in (SITE, pole_edits.replace_poles(SITE, [corrected]))
    )
    assert after.pole_xy_m[0] - before.pole_xy_m[0] == pytest.approx([2, -1], abs=0.001)
    assert corrected.heading_deg == 355


def test_long_dotted_key_is_refused_at_once(tmp_path):
    (tmp_path / "pole.toml").write_text("a." * 100_000 + "a = 1")
    start_s = time.process_time()
    with pytest.raises(InputError, match="parts"):
        load_pole_file(tmp_path / "pole.toml")
    assert time.process_time() - start_s < 1


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.integers(-300, 100) | st.integers(0, len(ARCHIVE) - 1), st.integers(1, 255))
def test_damaged_archive_is_refused_or_gives_the_same_bundle(offset, mask):
    content = bytearray(ARCHIVE)
    content[offset] ^= mask
    with contextlib.suppress(InputError):
        bundle, expected = unpack_bundle(bytes(content)), load_bundle("compact")
        assert (bundle.hash == expected.hash) == (
            bundle.fusion_parameters == expected.fusion_parameters
        )


def test_expiry_is_that_of_the_authority_if_it_comes_first(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_VALIDITY", timedelta(days=100))
        directory = write_site_directory(tmp_path, SITE)
    directory.create_node_secrets(SITE.nodes[0])
    installed = InstalledCredentials(directory, SITE.nodes[0])
    expires_at = installed.select_credentials(directory.load_access()).status.expires_at
    assert (expires_at - datetime.now(UTC)).days == 99


def test_node_without_the_new_root_key_does_not_use_the_retired_one(tmp_path):
    directory = write_site_directory(tmp_path, SITE)
    access = replace(directory.load_access(), root_key_ids=("0" * 16,))
    credentials = InstalledCredentials(directory, SITE.nodes[0]).select_credentials(access)
    assert credentials.secrets.root_keys == ()
    assert "lacks root key" in credentials.status.error
