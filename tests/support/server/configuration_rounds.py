"""Shared helpers for the tests of configuration rounds."""

import collections
import contextlib
from random import Random

from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterError, Failure
from polefuse.admin.proposer import ConfigurationProposer
from polefuse.config import site_edits
from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.errors import InputError
from polefuse.server.configuration.store import ConfigurationStore
from tests.support.sites import build_nodes, build_test_site

SITE = build_test_site(1, 1, build_nodes(5, 1))
INITIAL = Configuration(SITE, AccessList())
MEMBERS = SITE.sectors[0].node_ids
SPARES = tuple(node for node in range(5) if node not in MEMBERS)


def change_budget(base, budget_mbit_s):
    site = site_edits.set_budget(base.site, "0", budget_mbit_s)
    return replace(base, site=seal_revision(site, base.site))


class LossyCluster:
    """A ClusterClient that loses requests and replies, restarts nodes, and interleaves commands."""

    def __init__(self, path, seed, has_pulls=False):
        self.has_pulls, self.interrupted = has_pulls, collections.defaultdict(set)
        self.path, self.rng = path, Random(seed)
        self.stores, self.decided, self.refused = {}, collections.defaultdict(set), set()
        self.command_count = self.depth = 0
        for node in MEMBERS:
            (path / str(node)).mkdir(parents=True)
            self.restart_node(node)
        for node in MEMBERS:
            self.recover_vote(node, MEMBERS)

    def recover_vote(self, node, peers):
        self.stores[node].recover_vote({peer: self.stores[peer].get_vote() for peer in peers})
        self.stores[node].save_configuration()

    def restart_node(self, node):
        self.stores[node] = ConfigurationStore(
            self.path / str(node), node, INITIAL, self.path / f"host-{node}"
        )

    def run_command(self):
        self.command_count += 1
        base = self.stores[self.rng.choice(MEMBERS)].configuration
        if self.has_pulls and self.rng.random() < 0.3:
            return self.pull_configuration(base)
        proposed = change_budget(base, 20 + self.command_count)
        try:
            decided = ConfigurationProposer(self, base, MEMBERS).decide_successor(proposed)
        except ClusterError as error:
            if "nothing was changed" in str(error):
                self.refused.add(proposed.site.lineage[-1])
            else:
                self.interrupted[base.compute_checksum()].add(proposed.site.lineage[-1])
            return
        for revision, checksum in enumerate(decided.site.lineage, 1):
            self.decided[revision].add(checksum)
        if not decided.descends_from(proposed):
            self.refused.add(proposed.site.lineage[-1])
        self.push_configuration(list(map(SITE.get_node, MEMBERS)), decided)

    def pull_configuration(self, base):
        interrupted = set(self.interrupted[base.compute_checksum()])
        with contextlib.suppress(ClusterError):
            decided = ConfigurationProposer(self, base, MEMBERS).decide_successor(base)
            if decided == base:
                self.refused |= interrupted
            for revision, checksum in enumerate(decided.site.lineage, 1):
                self.decided[revision].add(checksum)

    def call_node(self, node, method, argument):
        if self.depth < 2 and self.command_count < 12 and self.rng.random() < 0.1:
            self.depth += 1
            self.run_command()
            self.depth -= 1
        if self.rng.random() < 0.1:
            self.restart_node(node.id)
            return Failure("request lost")
        with contextlib.suppress(InputError):
            answer = getattr(self.stores[node.id], method)(argument)
            self.stores[node.id].save_configuration()
            if self.rng.random() > 0.1:
                return answer
        return Failure("reply lost")

    def request_votes(self, nodes, proposal, is_sufficient=None):
        return {node: self.call_node(node, "record_vote", proposal) for node in nodes}

    def push_configuration(self, nodes, configuration, is_sufficient=None):
        answers = {n: self.call_node(n, "adopt_configuration", configuration) for n in nodes}
        return {node: item for node, item in answers.items() if isinstance(item, Failure)}

    def fetch_configuration(self, node):
        return self.stores[node.id].configuration


class ReliableCluster(LossyCluster):
    def call_node(self, node, method, argument):
        answer = getattr(self.stores[node.id], method)(argument)
        self.stores[node.id].save_configuration()
        return answer


def empty_data_directory(cluster, node):
    for path in (cluster.path / str(node)).iterdir():
        path.unlink()
    cluster.restart_node(node)
