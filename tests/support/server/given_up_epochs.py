"""Shared helpers for the tests of given up epochs."""

import pytest

from tests.support.process_cluster import Cluster


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, 1, 1) as cluster:
        yield cluster


def write_intersection_table(cluster, name, offset_deg):
    sector, path = cluster.site.sectors[0], cluster.path / f"{name}.csv"
    origin = sector.intersections[0]
    rows = (
        f"{sector.name},{name},{name}-{index},{origin.latitude + offset_deg + index / 5000},"
        f"{origin.longitude},{180 * index}\n"
        for index in range(2)
    )
    path.write_text("sector,intersection,pole,latitude,longitude,heading_deg\n" + "".join(rows))
    return path
