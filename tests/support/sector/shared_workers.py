"""Several sectors on three workers whose CPU time is limited, in virtual time."""

from collections import Counter, deque
from random import Random

from polefuse.config.site import Replica
from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.results.packing import unpack_outcome
from polefuse.sector.replica import SectorReplica
from polefuse.simulation.pole_addresses import unpack_downlink
from tests.support.sector_cluster import START_NS, Cluster

# The proportions of a 2-core server's profile, for sectors of eight poles. A frame costs about
# 30 ms on its three replicas, of which an abstain saves about half.
COSTS_MS = {
    "input": 0.3,
    "sent_message": 0.4,
    "storage_request": 0.5,
    "decision": 2.5,
    "received_datagram": 0.9,
    "sent_datagram": 0.5,
    "fusion": 6.0,
}
# Shards of 100 intersections: a frame costs about 40 ms, of which a shed one saves 85%.
SHARD_COSTS_MS = {
    "input": 0.2,
    "sent_message": 0.15,
    "storage_request": 0.3,
    "decision": 0.9,
    "received_datagram": 0.3,
    "sent_datagram": 0.4,
    "fusion": 28.0,
}
# Shards of 75 intersections, from the profile of real overloaded workers: a frame costs about
# 18 ms, of which a shed one saves two thirds. A new owner's first fusion adds "seeding".
PROFILED_COSTS_MS = {
    "input": 0.3,
    "sent_message": 0.15,
    "storage_request": 0.5,
    "decision": 0.35,
    "received_datagram": 0.1,
    "sent_datagram": 0.45,
    "fusion": 9.0,
    "seeding": 8.0,
}
# The part of a fusion before each of its yields, and after the last.
FUSION_STEP_SHARES = (0.05, 0.2, 0.15, 0.14, 0.11, 0.2, 0.15)
TICK_NS = MILLISECOND_NS
MAX_STEAL_PERIOD_NS = 80 * MILLISECOND_NS
# Phase in ms and members in priority order.
PLACEMENTS = [
    (0, (0, 1, 2)),
    (20, (1, 2, 0)),
    (40, (2, 0, 1)),
    (60, (0, 2, 1)),
    (80, (1, 0, 2)),
    (0, (2, 1, 0)),
]
DOUBLE_PLACEMENTS = [*PLACEMENTS, *(((phase + 20) % 100, nodes) for phase, nodes in PLACEMENTS)]


class QueuedCluster(Cluster):
    """A sector whose inputs wait until a Worker executes them."""

    def __init__(self, queues, loads, costs_ms, phase_ms, members):
        self._queues, self._loads, self._costs_ms = queues, loads, costs_ms
        super().__init__(phase_ms=phase_ms, replicas=tuple(Replica(node, 0) for node in members))
        random = Random(phase_ms + members[0])
        self.filter_uplink = lambda _: random.randrange(20 * MILLISECOND_NS, 70 * MILLISECOND_NS)

    def start_replica(self, node, bundle=None):
        self.worker_loads = self._loads
        super().start_replica(node, bundle)

    def deliver_uplink(self, node, datagram, address):
        super().deliver_uplink(node, datagram, address)
        self._queues[node].append(lambda: (self._costs_ms["received_datagram"], None))

    def execute_input(self, replica, method, *arguments):
        """Return the input's cost in ms without fusion, and a function that applies its effects."""
        method(replica, self.read_clocks(), *arguments)
        effects, datagrams = replica.take_effects(), unpack_downlink(replica.take_datagrams())
        counts = {
            "input": 1,
            "sent_message": len(effects.messages),
            "storage_request": len(effects.storage_requests),
            "decision": len(effects.decisions),
            "sent_datagram": len(datagrams),
        }
        cost_ms = sum(self._costs_ms[name] * count for name, count in counts.items())
        return cost_ms, lambda: self._apply_effects(replica, effects, datagrams)

    def _drive_replica(self, replica, method, *arguments):
        queue = self._queues[replica.identity.node]
        queue.append(lambda: self.execute_input(replica, method, *arguments))


class Worker:
    """Like a server's event loop, alternates between all queued inputs and the first due timer."""

    def __init__(self, node, queue, clusters, costs_ms):
        self.node, self.cost_factor = node, 0.1
        self.slowdown = 1  # of all its work, by steal time in short slices
        self._runnable_ns = self._seeding_ms = 0  # The first counts only during a slowdown.
        self.load = WorkerLoad(lambda _: self._runnable_ns, lambda: self.cpu_ns)
        run_proposal, self._costs_ms = self.load.meter.run_proposal, costs_ms
        self.load.meter.run_proposal = lambda now_ns, steps: run_proposal(
            now_ns, self._charge_fusion(steps)
        )
        self._queue, self._clusters = queue, clusters
        self._busy_until_ns = self._start_ns = self._polled_count = 0
        self._apply_effects = None
        self.cpu_ns, self.stolen_share = 0, 0
        self._random, self._slice_end_ns, self._is_stopped = Random(node), 0, False

    def run_until(self, now_ns):
        if self._check_stop(now_ns):
            self._busy_until_ns += TICK_NS * (self._busy_until_ns > now_ns - TICK_NS)
            return
        while self._busy_until_ns <= now_ns:
            if self._apply_effects:
                self._apply_effects()
            if self._start_ns:
                self.load.record_work(self._start_ns - START_NS, self._busy_until_ns - START_NS)
                self._start_ns = 0
            previous_cpu_ns = self.cpu_ns
            cost_ms, self._apply_effects = self._execute_next_input(now_ns)
            if not cost_ms:
                break
            self._add_cost(cost_ms)
            self._start_ns = max(self._busy_until_ns, now_ns - TICK_NS)
            duration_ns = round(self.slowdown * (self.cpu_ns - previous_cpu_ns))
            self._busy_until_ns = self._start_ns + duration_ns
            self._runnable_ns += duration_ns * (self.slowdown > 1)

    def _add_cost(self, cost_ms):
        self.cpu_ns += round(cost_ms * self.cost_factor * MILLISECOND_NS)

    def _charge_fusion(self, steps):
        for index, share in enumerate(FUSION_STEP_SHARES):
            try:
                next(steps)
            except StopIteration as end:
                self._add_cost(self._costs_ms["fusion"] * share * (index > 0))
                return end.value
            self._add_cost(self._costs_ms["fusion"] * share + self._seeding_ms * (index == 0))
            yield
        raise AssertionError("FUSION_STEP_SHARES lacks a step")

    def _check_stop(self, now_ns):
        """Return whether the worker is in one of the slices that make up stolen_share."""
        while now_ns >= self._slice_end_ns and self.stolen_share:
            self._is_stopped = not self._is_stopped
            share = self.stolen_share if self._is_stopped else 1 - self.stolen_share
            self._slice_end_ns = now_ns + self._random.uniform(0, share * MAX_STEAL_PERIOD_NS)
        return self._is_stopped and self.stolen_share > 0

    def _execute_next_input(self, now_ns):
        if not self._polled_count:
            self._polled_count = len(self._queue)
            due = [
                (replica.get_timer_rank(now_ns - START_NS), deadline_ns, index)
                for index, replica in enumerate(item.replicas[self.node] for item in self._clusters)
                if START_NS + (deadline_ns := replica.get_deadline_ns()) <= now_ns
            ]
            if due:
                cluster = self._clusters[min(due)[-1]]
                replica = cluster.replicas[self.node]
                is_seeding = replica.outcomes.is_result_foreign
                self._seeding_ms = self._costs_ms.get("seeding", 0) * is_seeding
                return cluster.execute_input(replica, SectorReplica.handle_timer)
        if not self._polled_count:
            return 0, None
        self._polled_count -= 1
        return self._queue.popleft()()


class SharedWorkers:
    """Six sectors on three nodes with one worker each."""

    def __init__(self, costs_ms=COSTS_MS, placements=PLACEMENTS):
        queues, self.clusters = [deque() for _ in range(3)], []
        self.workers = [
            Worker(node, queue, self.clusters, costs_ms) for node, queue in enumerate(queues)
        ]
        loads = [worker.load for worker in self.workers]
        self.clusters += [QueuedCluster(queues, loads, costs_ms, *item) for item in placements]
        self.run_frames(60)

    def set_cost_factor(self, cost_factor):
        for worker in self.workers:
            worker.cost_factor = cost_factor

    def kill_node(self, node):
        self.workers = [worker for worker in self.workers if worker.node != node]
        for cluster in self.clusters:
            del cluster.replicas[node]

    def start_node(self, node, costs_ms):
        """Start the killed node again, with empty disks and the cost factor of the others."""
        queues, loads = self.clusters[0]._queues, self.clusters[0]._loads
        queues[node].clear()
        worker = Worker(node, queues[node], self.clusters, costs_ms)
        worker.cost_factor, loads[node] = self.workers[0].cost_factor, worker.load
        self.workers.append(worker)
        for cluster in self.clusters:
            cluster.start_replica(node)

    def run_frames(self, frame_count):
        """Advance the time, and return the frames that were captured meanwhile."""
        first_frame = self.clusters[0].frame
        self.run_ticks(frame_count * FRAME_PERIOD_NS // TICK_NS)
        return range(first_frame, first_frame + frame_count)

    def run_ticks(self, tick_count):
        for _ in range(tick_count):
            for cluster in self.clusters:
                cluster.run_until(cluster.now_ns + TICK_NS)
            for worker in self.workers:
                worker.run_until(self.clusters[0].now_ns)

    def compute_outcome_shares(self, frames):
        """Return the fractions of frames that are late, an on-time abstain or a result."""
        shares = Counter()
        for cluster in self.clusters:
            for frame in frames:
                kind = "late"
                if cluster.latencies_ns.get(frame, DEADLINE_NS + 1) <= DEADLINE_NS:
                    is_abstain = unpack_outcome(cluster.outcomes[frame]).abstain_reasons.any()
                    kind = "abstain" if is_abstain else "result"
                shares[kind] += 1 / (len(frames) * len(self.clusters))
        return shares
