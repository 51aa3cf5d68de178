"""Production balancers on workers whose loads follow a linear model, in virtual time."""

from collections import Counter, defaultdict
from itertools import permutations
from random import Random

from polefuse.balancing.balancer import UPDATE_INTERVAL_NS, Balancer
from polefuse.balancing.meter import WorkerTimes
from polefuse.config.site import Replica

# By member count, then by role, relative to the primary of a full group.
ROLE_COSTS = {3: (1.0, 0.35, 0.2), 2: (1.0, 0.3)}
SAMPLE_NOISE = 0.15


class SiteModel:
    """costs is a primary's load by sector ID, and slowness is by node ID. Both may be changed.

    Each worker's speed probe is wrong by a constant factor, whose deviation is probe_error.
    """

    def __init__(self, sectors, nodes, costs, slowness, seed=0, probe_error=0.1):
        self.costs, self.slowness, self.down_nodes = costs, slowness, set()
        self.domains = {node.id: node.failure_domain for node in nodes}
        self.replicas = {sector.id: sector.replicas for sector in sectors}
        self.move_count = self.now_ns = 0
        self.message_loss = 0.0
        self._random = Random(seed)
        workers = [Replica(node.id, index) for node in nodes for index in range(node.workers)]
        self._random.shuffle(workers)
        self.probe_errors = {item: self._random.lognormvariate(0, probe_error) for item in workers}
        self._busy_ns = defaultdict(Counter)
        self.balancers = {}
        for worker in workers:
            self.start_worker(worker)

    def start_worker(self, worker):
        self.balancers[worker] = Balancer(worker)
        self.balancers[worker].set_groups(self.replicas, self.domains)

    def get_assignment(self, sector):
        workers = (item for item in self.replicas[sector] if item.node not in self.down_nodes)
        return max(self.balancers[worker].groups[sector].assignment for worker in workers)

    def get_order(self, sector, lost_domain=None):
        return tuple(
            node
            for node in self.get_assignment(sector).nodes
            if node not in self.down_nodes and self.domains[node] != lost_domain
        )

    def list_orders(self, sector):
        return [*permutations(self.get_order(sector))]

    def compute_load(self, sector, order, node):
        role_cost = ROLE_COSTS[max(len(order), 2)][order.index(node)]
        return self.costs[sector] * role_cost * self.slowness[node]

    def compute_loads(self, lost_domain=None):
        """Return the true load of each running worker, at once after the loss of lost_domain."""
        loads = {
            worker: 0.0
            for worker in self.balancers
            if worker.node not in self.down_nodes and self.domains[worker.node] != lost_domain
        }
        for sector, workers in self.replicas.items():
            order = self.get_order(sector, lost_domain)
            for worker in filter(loads.__contains__, workers):
                loads[worker] += self.compute_load(sector, order, worker.node)
        return loads

    def compute_peaks(self):
        """Return the highest load now, and the highest after the loss of any failure domain."""
        domains = {*self.domains.values()}
        after_loss = max(max(self.compute_loads(domain).values()) for domain in domains)
        return max(self.compute_loads().values()), after_loss

    def run_seconds(self, second_count):
        for _ in range(second_count):
            for worker, balancer in self.balancers.items():
                self.now_ns += UPDATE_INTERVAL_NS // len(self.balancers)
                if worker.node not in self.down_nodes:
                    self._update_worker(worker, balancer)

    def _update_worker(self, worker, balancer):
        busy_ns, orders = self._busy_ns[worker], {}
        for sector in balancer.groups:
            orders[sector] = self.list_orders(sector)
            load = self.compute_load(sector, orders[sector][0], worker.node)
            noise = self._random.lognormvariate(-(SAMPLE_NOISE**2) / 2, SAMPLE_NOISE)
            busy_ns[sector] += round(load * noise * UPDATE_INTERVAL_NS)
        probe = self.slowness[worker.node] * self.probe_errors[worker]
        probe *= self._random.lognormvariate(0, SAMPLE_NOISE)
        total_ns = busy_ns.total()
        times = WorkerTimes(self.now_ns, total_ns, total_ns, 0, dict(busy_ns), probe)
        previous = [group.assignment for group in balancer.groups.values()]
        for peer, payload in balancer.update_groups(times, orders).items():
            if peer.node not in self.down_nodes and self._random.random() >= self.message_loss:
                self.balancers[peer].receive_report(self.now_ns, worker, payload)
        self.move_count += previous != [group.assignment for group in balancer.groups.values()]
