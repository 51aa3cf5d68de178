"""How long a command waits for a change, in virtual time."""

import contextlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from polefuse.admin import progress
from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.cluster_view import ClusterView, check_move
from polefuse.config.site import Replica
from tests.support.server.statuses import build_node_status, build_replica_status
from tests.support.sites import build_nodes, build_test_site

INITIAL = build_test_site(1, 1, build_nodes(4, 1))
MOVING_SECTOR = replace(
    INITIAL.sectors[0],
    replicas=tuple(Replica(node, 0) for node in (0, 1, 3)),
    retiring=(Replica(2, 0),),
)
SITE = replace(INITIAL, revision=2, sectors=(MOVING_SECTOR,))


class VirtualClock:
    now_s = 0.0

    def monotonic(self):
        return self.now_s

    def sleep(self, duration_s):
        self.now_s += duration_s
        assert self.now_s < 1000, "the command does not time out"


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(progress, "time", VirtualClock())
    return progress.time


def wait_for_move(build_replicas, moving_ids=(0,)):
    def fetch_state():
        nodes = ((SITE.get_node(node), item) for node, item in build_replicas().items())
        return SITE, ClusterView({node: build_node_status(node, item) for node, item in nodes})

    return progress.wait_for_sectors(fetch_state, [0], moving_ids, lambda _: None)


def build_copying_replicas(frame_count, **changes):
    replicas = {node: build_replica_status(node, (0, 1, 3), revision=2) for node in range(4)}
    replicas[2] = replace(replicas[2], is_retired=not frame_count)
    replicas[3] = replace(replicas[3], missing_frame_count=frame_count, **changes)
    return replicas


def build_replicas_of_old_epoch():
    return {node: build_replica_status(node, (0, 1, 2)) for node in (0, 1, 3)}


@pytest.mark.parametrize(
    "compute_lag",
    [lambda t: 100 + int(10 * t), lambda t: 100 + int(4 * t) % 3],
    ids=["up", "noise"],
)
def test_lag_that_does_not_fall_is_no_progress(clock, compute_lag):
    with pytest.raises(ClusterError, match=r"no progress for 120 s.*n3 lacks history"):
        wait_for_move(lambda: build_copying_replicas(compute_lag(clock.now_s)))
    assert clock.now_s < 122


def test_replica_that_flaps_makes_no_progress(clock):
    with pytest.raises(ClusterError, match="no progress"):
        wait_for_move(lambda: build_copying_replicas(100, is_ready=clock.now_s % 2 < 1))


def test_slow_copy_that_starts_over_is_awaited(clock):
    def build_replicas():
        return build_copying_replicas(int((500 if clock.now_s < 300 else 800) - clock.now_s))

    assert wait_for_move(build_replicas) == 0
    assert clock.now_s > 799


def test_move_onto_a_full_disk_fails_with_its_cause(clock):
    with pytest.raises(ClusterError, match=r"n3 has a disk error \(No space left\)"):
        wait_for_move(lambda: build_copying_replicas(9, is_ready=False, disk_error="No space left"))
    assert clock.now_s < 11


def test_move_fails_without_the_retiring_member(clock):
    with pytest.raises(ClusterError, match="n2 is down"):
        wait_for_move(build_replicas_of_old_epoch)
    assert clock.now_s < 11


def test_other_change_is_deferred_without_the_retiring_member(clock):
    assert wait_for_move(build_replicas_of_old_epoch, moving_ids=()) == 1
    assert clock.now_s < 11


def test_copy_continues_without_a_retiring_node_that_has_no_vote(clock):
    def build_replicas():
        replicas = build_copying_replicas(int(60 - clock.now_s))
        return {node: replicas[node] for node in (0, 1, 3)}

    assert wait_for_move(build_replicas) == 0


def test_other_change_waits_neither_for_a_copy_nor_for_a_full_disk(clock):
    replicas = build_copying_replicas(500, is_ready=False, disk_error="No space left")
    assert wait_for_move(lambda: replicas, moving_ids=()) == 0
    assert clock.now_s == 0


def test_former_member_that_is_down_blocks_a_move_only_while_it_votes():
    replicas = tuple(Replica(node, 0) for node in (1, 3, 4))
    sector = replace(MOVING_SECTOR, replicas=replicas, retiring=(Replica(2, 0), Replica(0, 0)))
    site = replace(SITE, nodes=tuple(build_nodes(5, 1)), sectors=(sector,), destroyed_node_ids=(0,))

    def check_with_members(members):
        nodes = map(site.get_node, sector.node_ids)
        statuses = {n: build_node_status(n, build_replica_status(n.id, members)) for n in nodes}
        check_move(site, MOVING_SECTOR, sector, ClusterView(statuses))

    check_with_members((0, 1, 3))
    with pytest.raises(ClusterError, match="is down"):
        check_with_members((0, 1, 2))


def test_destroyed_member_is_replaced_although_another_is_down():
    node = SITE.get_node(1)
    status = build_replica_status(1, (0, 1, 2), is_ready=False)
    statuses = {node: build_node_status(node, status)}
    site = replace(SITE, destroyed_node_ids=(2,))
    with pytest.raises(ClusterError, match="n3 is down"):
        check_move(site, INITIAL.sectors[0], MOVING_SECTOR, ClusterView(statuses))
    node = SITE.get_node(3)
    statuses[node] = build_node_status(node, build_replica_status(3, (0, 1, 2), is_ready=False))
    check_move(site, INITIAL.sectors[0], MOVING_SECTOR, ClusterView(statuses))
    node = SITE.get_node(2)
    statuses[node] = build_node_status(node, build_replica_status(2, (0, 1, 2)))
    with pytest.raises(ClusterError, match="n0 is down"):
        check_move(SITE, INITIAL.sectors[0], MOVING_SECTOR, ClusterView(statuses))


def test_move_with_frames_that_no_member_can_prove_fails_with_its_remedy(clock):
    replicas = {
        node: replace(replica, uncertain_frame_count=62)
        for node, replica in build_copying_replicas(62).items()
    }
    with pytest.raises(ClusterError, match=r"62 frames .* `polefuse site restore`, and repeat"):
        wait_for_move(lambda: replicas)
    assert clock.now_s < 11


def test_other_change_does_not_wait_for_a_member_that_is_cut_off(clock):
    site = replace(INITIAL, revision=2)
    first, second, isolated = members = site.sectors[0].node_ids

    def fetch_state():
        revision = 1 if clock.now_s < 3 else 2
        replicas = {
            first: build_replica_status(first, members, [isolated], revision=revision),
            second: build_replica_status(second, members, [isolated], revision=revision),
            isolated: build_replica_status(isolated, members, [first, second], is_ready=False),
        }
        nodes = ((site.get_node(node), item) for node, item in replicas.items())
        return site, ClusterView({node: build_node_status(node, item) for node, item in nodes})

    assert progress.wait_for_sectors(fetch_state, [0], (), lambda _: None) == 0
    assert clock.now_s == 3


def wait_for_change(replicas, report=lambda _: None):
    """Wait for revision 2 of a sector that keeps its members. replicas is by node ID."""
    site = replace(INITIAL, revision=2)
    nodes = ((site.get_node(node), item) for node, item in replicas.items())
    view = ClusterView({node: build_node_status(node, item) for node, item in nodes})
    return progress.wait_for_sectors(lambda: (site, view), [0], (), report)


@pytest.mark.parametrize("revision", [1, 2])
@pytest.mark.parametrize(
    ("is_heard", "hears_peers"), [(False, False), (False, True), (True, False)]
)
def test_change_in_force_does_not_wait_for_a_member_without_a_two_way_link(
    clock, revision, is_heard, hears_peers
):
    *others, isolated = members = INITIAL.sectors[0].node_ids
    replicas = {
        node: build_replica_status(node, members, [] if is_heard else [isolated], revision=2)
        for node in others
    }
    replicas[isolated] = build_replica_status(
        isolated, members, [] if hears_peers else others, revision=revision, is_ready=False
    )
    assert wait_for_change(replicas) == 0
    assert clock.now_s == 0


@pytest.mark.parametrize("has_status", [True, False], ids=["not ready", "hung worker"])
def test_change_in_force_reports_a_member_that_stalls(clock, has_status):
    members, reports = INITIAL.sectors[0].node_ids, []
    replicas = {node: build_replica_status(node, members, revision=2) for node in members}
    replicas[members[2]] = replace(replicas[members[2]], is_ready=False) if has_status else None
    assert wait_for_change(replicas, reports.append) == 0
    assert clock.now_s < 11
    assert f"in force, but sector 0 on node n{members[2]}" in reports[-1]


@pytest.mark.parametrize("running_count", [2, 3])
def test_change_is_deferred_while_no_two_members_are_connected(clock, running_count):
    members = INITIAL.sectors[0].node_ids
    replicas = {
        node: build_replica_status(node, members, members, is_ready=False)
        for node in members[:running_count]
    }
    assert wait_for_change(replicas) == 1
    assert clock.now_s < 11


@pytest.mark.parametrize("isolated", [1, 3])
def test_move_fails_while_a_new_member_is_cut_off(clock, isolated):
    replicas = build_copying_replicas(50)
    replicas[isolated] = build_replica_status(isolated, (0, 1, 3), range(4), is_ready=False)
    with pytest.raises(ClusterError, match=f"n{isolated} is cut off"):
        wait_for_move(lambda: replicas)
    assert clock.now_s < 11


@pytest.mark.parametrize("bytes_per_s", [10, 16_000])
def test_transfer_within_one_segment_is_progress(clock, bytes_per_s):
    def fetch_state():
        worker, statuses = SimpleNamespace(fetched_history_bytes=bytes_per_s * clock.now_s), {}
        for node_id, item in build_copying_replicas(4096 * (clock.now_s < 500)).items():
            node = SITE.get_node(node_id)
            statuses[node] = replace(build_node_status(node, item), workers=[worker])
        return SITE, ClusterView(statuses)

    with contextlib.suppress(ClusterError):
        progress.wait_for_sectors(fetch_state, [0], (0,), lambda _: None)
    assert clock.now_s == pytest.approx(500 if bytes_per_s > 10 else 120, abs=2)


def wait_during_changes(clock, build_changes):
    """Wait for a move while the revision rises every second, and the replicas follow in 3 s."""

    def fetch_state():
        count = min(int(clock.now_s), 60)
        site = replace(SITE, revision=2 + count, **build_changes(count))
        revision = int(clock.now_s) - 1
        replicas = (replace(item, revision=revision) for item in build_copying_replicas(0).values())
        nodes = zip(SITE.nodes, replicas, strict=True)
        return site, ClusterView({node: build_node_status(node, item) for node, item in nodes})

    progress.wait_for_sectors(fetch_state, [0], (0,), lambda _: None)
    return clock.now_s


def test_saves_of_maps_do_not_prolong_a_move(clock):
    assert wait_during_changes(clock, lambda count: {"map_hashes": ((0, f"{count:064}"),)}) < 4


def test_move_waits_for_other_changes(clock):
    assert wait_during_changes(clock, lambda count: {"retention_days": 1 + count}) >= 63
