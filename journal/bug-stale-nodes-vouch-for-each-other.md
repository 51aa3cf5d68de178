# Nodes that had been down together vouched for each other's tokens

**Found by** a model that compared the code with [the arguments for the fault model's limits](indistinguishable-runs.md).

**Symptom.** A zone is off during `site restore --new-credentials`, and returns. Its nodes reach the restored ones, and keep serving their results to the revoked tokens. One such node alone had answered 503.
A node that started after an ordinary revocation could likewise accept the token until its next poll or announcement.

**Cause.** A poll ended with the first answer, and a peer in the same zone answers first. The rule for an unknown authority was meant for a node without a quorum, but applied only if no peer answered at all.

**Fix.** The poll before a worker serves continues until a quorum of the voters has answered, or all nodes were asked. So does a poll after a peer has shown an unknown authority, and without that quorum the node answers 503.
Every decided revocation is on one node of any quorum. Without a quorum and without such a peer, a node serves as before.

On six real nodes with TLS, two of which had missed the restore, 96 of 96 reads with the old token answered 200 before, and 503 after.

**Cost.** On three nodes none, since one peer is a quorum. On a larger site, each starting worker asks half of the voters and three more, instead of three nodes.

**Tests.** `test_starting_node_waits_for_a_quorum_if_there_is_one` and `test_only_a_quorum_serves_beside_an_unknown_authority`.
