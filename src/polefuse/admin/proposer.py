"""The proposer of the Paxos round that decides the successor of a configuration."""

import contextlib
import random
import secrets
import time
from collections.abc import Collection, Iterable, Mapping
from typing import Final

from polefuse.admin.cluster_client import ClusterClient, ClusterError, Failure
from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration, merge_configurations
from polefuse.config.revisions import index_lineage
from polefuse.config.site import Node, Site
from polefuse.config.votes import (
    Proposal,
    Vote,
    compute_vote_weights,
    intersects_every_quorum,
    is_quorum,
)
from polefuse.errors import InputError

_MAX_ATTEMPT_COUNT: Final = 8
# The longest pause between attempts, relative to the time that all earlier ones took.
_BACKOFF_FACTOR: Final = 1.0
_MAX_BACKOFF_S: Final = 8.0
# Covers three polls of a node that the command's requests do not reach.
_ADOPTION_TIMEOUT_S: Final = 10.0
_ADOPTION_RETRY_INTERVAL_S: Final = 0.5
_LOSS_REMEDY: Final = "needs its peers, the current site files, or `polefuse site restore`"
# Lower than the ballot of any change.
_BOOTSTRAP_BALLOT: Final = (0, 1)


class UnknownVotesError(ClusterError):
    """A quorum has promised, but cannot rule out that the base already has a successor."""


def initialize_votes(client: ClusterClient, node: Node) -> None:
    """Let the voters of node's configuration count, if none of them has accepted a change."""
    base = client.fetch_configuration(node)
    voters, checksum = list(compute_vote_weights(base.site)), base.compute_checksum()
    answers = client.request_votes(voters, Proposal(checksum, _BOOTSTRAP_BALLOT))
    if all(
        isinstance(vote, Vote)
        and (vote.base_checksum, vote.promised) == (checksum, _BOOTSTRAP_BALLOT)
        and not vote.is_incomplete
        for vote in answers.values()
    ):
        client.request_votes(voters, Proposal(checksum, _BOOTSTRAP_BALLOT, base))


class ConfigurationProposer:
    """Proposes one successor of base to those of its voters that are in reachable_ids.

    With awaits_restore, all nodes that answer have lost their disks. Those that lack their earlier
    votes then count for a change of the node list, without which a restore needs every old address.
    """

    def __init__(
        self,
        client: ClusterClient,
        base: Configuration,
        reachable_ids: Collection[int],
        awaits_restore: bool = False,
    ) -> None:
        self._awaits_restore = awaits_restore
        self._client = client
        self._base = self._newest = base
        self._base_checksum = base.compute_checksum()
        self._weights = voters = compute_vote_weights(base.site)
        self._voters = [node for node in voters if node.id in reachable_ids]
        self._refusals = {node: "is down" for node in voters if node.id not in reachable_ids}
        self._highest_number = 0
        self._was_offered = self._is_void = self._lacks_votes = False

    def decide_successor(self, proposed: Configuration) -> Configuration:
        """Return a decided configuration after the base, which may be another command's.

        If proposed is the base, return the change of an interrupted command, or else the base. In
        that case no change that was proposed earlier can take effect any more.

        The message of a ClusterError says whether proposed can still take effect.
        """
        start_s = time.monotonic()
        for _ in range(_MAX_ATTEMPT_COUNT):
            if not self._is_quorum(self._voters):
                break
            voter_count = len(self._voters)
            self._run_ballot(proposed)
            if self._newest != self._base or self._is_void:
                return self._newest
            if len(self._voters) < voter_count:
                start_s = time.monotonic()  # No later attempt waits for the excluded voter.
            backoff_s = min(_BACKOFF_FACTOR * (time.monotonic() - start_s), _MAX_BACKOFF_S)
            time.sleep(random.uniform(0, backoff_s))
        reasons = [f"node {node.name} {text}" for node, text in self._refusals.items()]
        quorum = f"{len(self._weights) // 2 + 1} nodes"
        if len(set(self._weights.values())) > 1:
            quorum = "more nodes, in at least two zones"
        raise (UnknownVotesError if self._lacks_votes else ClusterError)(
            f"the change needs the votes of {quorum}, but "
            f"{', '.join(reasons[:3]) or 'other commands preempted it'}; "
            + self._describe_consequence()
        )

    def was_applied(self, proposed: Configuration, decided: Configuration) -> bool:
        """Return whether decided includes proposed. Raise ClusterError if that cannot be told."""
        newest: Site | AccessList = decided.site
        own: Site | AccessList = proposed.site
        if proposed.site == self._base.site:
            newest, own = decided.access, proposed.access
        if own.revision >= min(index_lineage(newest)):
            return decided.descends_from(proposed)
        if self._was_offered:
            raise ClusterError(
                "too many other changes have followed to tell whether this one was applied; run "
                "`polefuse site pull`, and repeat it if necessary"
            )
        return False

    def can_skip_slow_nodes(self, responders: Iterable[Node]) -> bool:
        """Return whether responders are a quorum. Before a restore, every node's answer matters."""
        return self._is_quorum(responders) and not self._awaits_restore

    def wait_for_adoption(self, decided: Configuration, holders: Collection[Node]) -> set[Node]:
        """Return the nodes that use decided, once they are a quorum. holders have saved it.

        A vote does not tell a node that the change was decided, so until then a failure of holders
        can leave the site serving the base. Raise ClusterError after a timeout.
        """
        holders, deadline_s = set(holders), time.monotonic() + _ADOPTION_TIMEOUT_S
        while not self._is_quorum(holders.intersection(self._weights)):
            pending = [node for node in self._weights if node not in holders]
            if time.monotonic() >= deadline_s:
                raise ClusterError(
                    "the change is decided, but too few nodes have adopted it, so it may not be in "
                    f"effect on {', '.join(node.name for node in pending)}; run `polefuse site "
                    "pull` to finish it"
                )
            time.sleep(_ADOPTION_RETRY_INTERVAL_S)
            statuses = self._client.fetch_statuses(pending)
            running = [node for node in pending if not isinstance(statuses[node], Failure)]
            failures = self._client.push_configuration(
                running, decided, lambda nodes: self.can_skip_slow_nodes(holders.union(nodes))
            )
            holders.update(running - failures.keys())
            for node in failures:  # It may have fetched the change from a peer.
                with contextlib.suppress(ClusterError):
                    if self._client.fetch_configuration(node).descends_from(decided):
                        holders.add(node)
        return holders

    def _is_quorum(self, nodes: Iterable[Node]) -> bool:
        return is_quorum(self._weights, nodes)

    def _has_sufficient_votes(self, votes: Mapping[Node, Vote]) -> bool:
        """Return whether the voters with intact records allow skipping the slow ones."""
        return self.can_skip_slow_nodes(
            node
            for node, vote in votes.items()
            if not (vote.is_incomplete or vote.lacks_earlier_votes)
        )

    def _run_ballot(self, proposed: Configuration) -> None:
        ballot = (self._highest_number + 1, secrets.randbits(52))
        promises = self._collect_votes(Proposal(self._base_checksum, ballot))
        changes_nodes = proposed.site.trusted_nodes != self._base.site.trusted_nodes
        prepares_restore = self._awaits_restore and changes_nodes
        # A destroyed voter's record is gone for good, as if it had answered from an empty disk.
        answers = {
            node: Vote(self._base_checksum, lacks_earlier_votes=True)
            for node in self._weights
            if node.id in proposed.site.destroyed_node_ids
        } | promises
        if not (prepares_restore or intersects_every_quorum(self._weights, answers)):
            self._lacks_votes |= self._is_quorum(promises)
            for node in [node for node, vote in promises.items() if vote.lacks_earlier_votes]:
                del promises[node]
                self._refusals[node] = (
                    "has no record of its earlier votes and counts only once the other nodes have "
                    "answered, if necessary from empty data directories"
                )
        if not self._is_quorum(promises) or self._newest != self._base:
            return
        # An earlier ballot may have decided the change that it has had accepted.
        accepted = {
            item.accepted.ballot: item.accepted for item in promises.values() if item.accepted
        }
        successor = (accepted[max(accepted)].successor if accepted else None) or proposed
        self._was_offered |= successor == proposed
        votes = self._collect_votes(Proposal(self._base_checksum, ballot, successor))
        if self._is_quorum(votes):
            self._is_void = successor == self._base
            self._newest = merge_configurations(self._newest, successor)

    def _describe_consequence(self) -> str:
        if self._was_offered:
            return "it may still take effect with the next command, so repeat this one"
        return "nothing was changed"

    def _collect_votes(self, proposal: Proposal) -> dict[Node, Vote]:
        """Return the votes in favour of proposal. A voter that is only slow is not excluded."""
        votes = {}
        answers = self._client.request_votes(self._voters, proposal, self._has_sufficient_votes)
        for node, answer in answers.items():
            if isinstance(answer, Failure):
                self._exclude_voter(node, answer.message)
            elif answer.base_checksum != self._base_checksum:
                self._reconcile_voter(node)
            elif answer.is_incomplete:
                self._refusals[node] = f"has lost a later revision and {_LOSS_REMEDY}"
            else:
                self._highest_number = max(self._highest_number, answer.promised[0])
                if answer.promised == proposal.ballot:
                    votes[node] = answer
        return votes

    def _reconcile_voter(self, node: Node) -> None:
        """Update node if it is behind the base, and learn its configuration if it is ahead."""
        if failures := self._client.push_configuration([node], self._base):
            self._exclude_voter(node, failures[node].message)
            return
        try:
            configuration = self._client.fetch_configuration(node)
            self._newest = merge_configurations(self._newest, configuration)
        except (ClusterError, InputError) as error:
            self._exclude_voter(node, str(error))

    def _exclude_voter(self, node: Node, reason: str) -> None:
        self._voters.remove(node)
        self._refusals[node] = f"failed ({reason})"
