"""An image of node 0 starts beside node 2, across a partition. The poles reach both sides."""

import copy

import pytest

from tests.support.sector_cluster import Cluster


class SplitCluster(Cluster):
    """Each replica sees only those of its side. The base class asserts one outcome per frame."""

    sides = ()

    def split_nodes(self):
        near = {node: self.replicas[node] for node in (0, 1)}
        self.sides = [(near, {**self._storages}), ({2: self.replicas[2]}, {**self._storages})]

    def start_image(self, disk):
        self._run_on_side(self.sides[1], self.start_replica, 0, None, disk)

    def _run_on_side(self, side, function, *arguments):
        previous = self.replicas, self._storages
        self.replicas, self._storages = side
        function(*arguments)
        self.replicas, self._storages = previous

    def _drive_replica(self, replica, method, *arguments):
        sides = (side for side in self.sides if replica in side[0].values())
        side = next(sides, (self.replicas, self._storages))
        self._run_on_side(side, super()._drive_replica, replica, method, *arguments)


def start_image(delay_frames):
    cluster = SplitCluster()
    cluster.run_frames(40)
    disk = copy.deepcopy(cluster.disks[0])
    cluster.split_nodes()
    cluster.run_frames(delay_frames)
    cluster.start_image(disk)
    return cluster


def is_far_side_ready(cluster):
    replicas = cluster.sides[1][0].values()
    return any(replica._replica.is_ready for replica in replicas)


@pytest.mark.parametrize("delay_frames", [40, 100])
def test_image_does_not_serve_while_the_poles_use_the_original(delay_frames):
    cluster = start_image(delay_frames)
    assert len(cluster.run_frames(300)) >= 299
    assert not is_far_side_ready(cluster)


def test_image_serves_once_the_other_side_has_stopped():
    cluster = start_image(60)
    cluster.run_frames(20)
    cluster.sides[0][0].clear()
    cluster.replicas, cluster._storages = cluster.sides[1]
    cluster.run_frames(50)
    assert is_far_side_ready(cluster)
