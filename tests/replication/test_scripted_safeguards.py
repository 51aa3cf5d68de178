"""Safeguards whose removal no random schedule reveals."""

from polefuse.constants import SECOND_NS
from polefuse.replication.interface import Permit
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.membership.reconfiguration import Reconfigurer
from polefuse.replication.messages import Heartbeat, decode_message
from polefuse.simulation.schedules.checkers import find_violations
from polefuse.simulation.schedules.cluster import HISTORY_ID, Cluster
from polefuse.simulation.schedules.schedule import DiskState, FaultKind, Schedule, build_partition
from tests.support.replication.planted_faults import PlantedFault
from tests.support.replication.scripted_schedules import build_change, build_fault


class ReplayingCluster(Cluster):
    """Keeps the newest heartbeat from node 0 to node 1 before 4 s."""

    def _deliver_message(self, source, destination, payload):
        is_early = self.environment.now_ns < 4 * SECOND_NS
        if (
            is_early
            and (source, destination) == (0, 1)
            and isinstance(decode_message(payload), Heartbeat)
        ):
            self.old_heartbeat = payload
        super()._deliver_message(source, destination, payload)


def play_lost_vote_log(isolation_s):
    """Node 1 loses the epoch that it decided, and hears only a sealed node and an old heartbeat."""
    faults = (
        build_fault(isolation_s, 16 - isolation_s, FaultKind.ISOLATE, 2),
        build_fault(16, 0.1, FaultKind.CRASH, 1),
        *build_partition(16 * SECOND_NS, 10 * SECOND_NS, (1, 2)),
    )
    cluster = ReplayingCluster(Schedule(0, faults, (build_change(4, (0, 1, 3)),), False))
    cluster.environment.run_until(16 * SECOND_NS + 1)
    for name in cluster.disks[1].list_files("votes"):
        cluster.disks[1].delete(name)
    for time_ns in range(17 * SECOND_NS, 26 * SECOND_NS, SECOND_NS // 2):
        cluster.environment.call_at(time_ns, cluster._deliver_message, 0, 1, cluster.old_heartbeat)
    return find_violations(cluster.run_schedule())


def play_second_permit():
    """A node that cannot send and has an empty disk gets a permit for another history."""
    fault = build_fault(3, 0.1, FaultKind.CRASH, 1, disk=DiskState.EMPTY)
    cluster = Cluster(Schedule(0, (fault, build_fault(3, 2, FaultKind.DROP_SENT, 1)), (), False))
    cluster.environment.run_until(fault.at_ns + fault.duration_ns)
    process = cluster.processes[1]
    process.deliver_input(process.replica.apply_permit, Permit(HISTORY_ID + 1))
    return find_violations(cluster.run_schedule())


def test_trust_in_local_files_on_an_old_or_sealed_report_is_found(monkeypatch):
    fault = PlantedFault(
        Membership.confirms_epochs,
        "return self",
        "return True or self",
        "check_agreement",
        detects_losses=False,
    )
    with monkeypatch.context() as patch:
        fault.apply(patch)
        times_s = [4 + offset_ms / 1000 for offset_ms in range(600, 1600, 50)]
        failing_s = [item for item in times_s if fault.checker in play_lost_vote_log(item)]
    assert failing_s
    assert play_lost_vote_log(failing_s[0]) == {}


def test_bootstrap_by_one_replica_is_found(monkeypatch):
    assert play_second_permit() == {}
    condition = "not is_started and agreeing_nodes.issuperset(self._membership.target.members)"
    fault = PlantedFault(Reconfigurer.bootstrap_sector, condition, "True", "check_convergence")
    fault.apply(monkeypatch)
    assert fault.checker in play_second_permit()
