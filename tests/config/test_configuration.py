import pytest
from msgspec.structs import replace

from polefuse.config import site_edits
from polefuse.config.configuration import validate_change
from polefuse.config.files import load_client_tls, parse_token
from polefuse.config.site import ZoneLink
from polefuse.config.site_file import format_site, parse_header, parse_site
from polefuse.errors import InputError
from tests.support.sites import build_nodes, build_test_site

SITE = build_test_site(nodes=build_nodes(4))


def test_old_site_file_cannot_restore_a_destroyed_node():
    current = site_edits.remove_node(SITE, "n3", destroyed=True)
    validate_change(SITE, current)
    with pytest.raises(InputError, match="removed_node_ids must keep 3"):
        validate_change(current, SITE)
    with pytest.raises(InputError, match="destroyed_node_ids must keep 3"):
        validate_change(current, replace(current, destroyed_node_ids=()))


def test_deleting_a_node_table_cannot_free_its_id():
    target = replace(site_edits.remove_node(SITE, "n3"), removed_node_ids=())
    with pytest.raises(InputError, match="node n3 is missing"):
        validate_change(SITE, target)


@pytest.mark.parametrize(
    "host",
    ["delta:7500", "0.0.0.0", "::", "a..example", ".example", "x" * 64, "10.0.0.300", "10.1", "."],
)
def test_unusable_host_is_refused(host):
    with pytest.raises(InputError, match=f"host = '{host}'"):
        validate_change(SITE, site_edits.add_node(SITE, "d", host, 7400, 1))


def test_site_that_already_has_a_malformed_host_can_be_read_and_corrected():
    current = parse_site(format_site(site_edits.add_node(SITE, "d", "a..example", 7400, 1)))
    validate_change(current, site_edits.set_budget(current, "0", 5))
    validate_change(current, site_edits.remove_node(current, "d"))


@pytest.mark.parametrize(
    "fields",
    [
        {"destroyed_node_ids": (4,)},
        {"removed_node_ids": (65535,)},
        {"zone_links": (ZoneLink(("east", "west"), 10.0),)},
    ],
)
def test_reference_to_an_unknown_node_or_zone_is_refused(fields):
    with pytest.raises(InputError, match=f"{min(fields)} names"):
        validate_change(SITE, replace(SITE, **fields))


def test_nodes_are_read_wherever_they_are_in_the_file():
    text = format_site(SITE)
    assert parse_header(text + "not TOML").nodes == SITE.nodes
    text += '\n[[nodes]]\nid = 9\nname = "last"\nhost = "127.0.0.9"\n'
    assert parse_header(text).nodes == parse_site(text).nodes


@pytest.mark.parametrize("content", ["", "clé"])
def test_file_without_certificates_never_selects_the_system_authorities(tmp_path, content):
    (tmp_path / "ca.pem").write_text(content, "utf-8")
    with pytest.raises(InputError, match="PEM format"):
        load_client_tls(tmp_path / "ca.pem")


@pytest.mark.parametrize("text", ["", "secret\nsecret", "secret\N{ZERO WIDTH SPACE}"])
def test_invalid_token_is_refused_without_being_printed(text):
    with pytest.raises(InputError) as raised:
        parse_token(text)
    assert "secret" not in str(raised.value)
