from polefuse.simulation.faults import FaultSchedule, NodeFaults
from polefuse.simulation.scenario_file import parse_scenario


class RecordingTarget:
    """A cluster whose primary is its lowest node that is not killed."""

    def __init__(self):
        self.calls = []
        self.is_killed = [False, False, False]

    def rank_replicas(self, sector):
        primary = self.is_killed.index(False)
        return [primary, *(node for node in range(3) if node != primary)]

    def set_faults(self, node, faults):
        self.is_killed[node] = faults.is_killed
        self.calls.append((node, faults))

    def snapshot_disks(self, event_index):
        self.calls.append("snapshot")

    def alter_disk(self, node, disk, event_index):
        self.calls.append((node, disk))


def play_events(*events):
    target = RecordingTarget()
    schedule = FaultSchedule(parse_scenario({"events": events}), target)
    for _ in schedule.list_offsets_ns():
        schedule.apply_next_step()
    return target.calls


def test_roles_are_resolved_when_the_event_fires():
    calls = play_events(
        {"kind": "pause_node", "node": "primary:0", "at_s": 2},
        {"kind": "fill_disk", "node": "standby:0", "at_s": 3},
        {"kind": "kill_node", "node": "primary:0", "at_s": 1},
    )
    assert calls == [
        (0, NodeFaults(is_killed=True)),
        (1, NodeFaults(is_paused=True)),
        (2, NodeFaults(is_disk_full=True)),
    ]


def test_stale_disk_is_copied_before_the_kill_and_restored_before_the_restart():
    calls = play_events({"kind": "kill_node", "node": 1, "duration_s": 1, "disk": "stale"})
    assert calls == ["snapshot", (1, NodeFaults(is_killed=True)), (1, "stale"), (1, NodeFaults())]


def test_overlapping_faults_last_until_the_last_one_ends():
    calls = play_events(
        {"kind": "pause_node", "node": 0, "at_s": 1, "duration_s": 2},
        {"kind": "pause_node", "node": 0, "at_s": 2, "duration_s": 2},
    )
    assert [faults.is_paused for _, faults in calls] == [True, True, True, False]


def test_one_way_partition_drops_only_what_the_node_sends():
    calls = play_events({"kind": "partition_node", "node": 0, "from": "peers", "one_way": True})
    assert calls == [(0, NodeFaults(drops_to_peers=True))]


def test_inbound_partition_drops_only_what_the_node_receives():
    calls = play_events({"kind": "partition_node", "node": 0, "one_way": "inbound"})
    assert calls[0][-1] == NodeFaults(drops_from_peers=True, drops_from_poles=True)
