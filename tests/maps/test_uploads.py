"""The upload of many sectors' maps."""

import threading
from unittest.mock import Mock

import pytest

from polefuse.admin.cluster_client import ClusterError, Failure
from polefuse.admin.map_changes import change_map
from tests.support.sites import build_test_site

SECTOR_COUNT = 4


def build_connection(push_sector_map):
    site = build_test_site(sector_count=SECTOR_COUNT)
    connection = Mock(site=site, client=Mock(push_sector_map=push_sector_map))
    connection.fetch_view.return_value.statuses = site.nodes
    return connection


def change_all_maps(connection):
    keys = (sector.intersections[0].id for sector in connection.site.sectors)
    change_map(connection, {key: b'[{"properties":{"intersection":%d}}]' % key for key in keys})


def test_no_upload_waits_for_that_of_another_sector():
    barrier = threading.Barrier(SECTOR_COUNT, timeout=60)

    def push_sector_map(nodes, content):
        barrier.wait()
        return {}

    connection = build_connection(push_sector_map)
    change_all_maps(connection)
    configuration, _ = connection.commit_configuration.call_args.args
    assert len(configuration.site.map_hashes) == SECTOR_COUNT


def test_one_failed_upload_changes_nothing():
    def push_sector_map(nodes, content):
        return dict.fromkeys(nodes, Failure("disk full")) if b'"intersection":0' in content else {}

    connection = build_connection(push_sector_map)
    with pytest.raises(ClusterError, match="disk full"):
        change_all_maps(connection)
    connection.commit_configuration.assert_not_called()
