"""Secrets that are open to more parties than need them."""

from polefuse.config.access import derive_pole_keys
from polefuse.config.site_directory import write_site_directory
from tests.support.known_issues import mark_known_issue
from tests.support.sites import build_nodes, build_test_site


@mark_known_issue("every node holds the root key")
def test_node_cannot_derive_the_pole_keys_of_a_sector_that_it_does_not_host(tmp_path):
    site = build_test_site(1, 1, build_nodes(4))
    directory = write_site_directory(tmp_path, site)
    (spare,) = (node for node in site.nodes if node.id not in site.sectors[0].node_ids)
    (root_key,) = directory.load_root_keys(spare)
    assert derive_pole_keys(root_key, directory.load_access(), [0]) != directory.load_pole_keys([0])
