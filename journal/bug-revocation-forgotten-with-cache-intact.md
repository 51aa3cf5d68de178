# A revoked token read results after one data disk was lost

**Found by** a tester model, on real processes. In version 0.2.0 the sector waited, so the read got 503.

**Symptom.** A token was revoked while node 2 was down. Node 0 then went down, and node 1 lost its data directory but kept its cache directory.
Nodes 1 and 2 resumed the sector with the old access list, and answered the token with 200.

**Cause.** The cache directory held only the node's vote, which restricted later rounds but not serving.

**Fix.** The cache directory also holds the decided configuration. While that copy follows the configuration in use, the node serves no token and no
pole. It adopts the copy once the site evidently awaits no restore: one of its replicas is confirmed, or a peer serves tokens with the same
configuration. The peers then fetch it as usual. This covers any number of lost changes, of the site and of the access list.
Accepting another proposal discards the copy, as it resets the vote; a restore does that before it confirms a replica. Nodes that do not vote
cannot learn of that, so they discard the copy instead of adopting it.

The first version broke revocations on copies, as an existing test showed: a waiting node closed all open requests on each change, including
the one that delivered it. It now closes them only when it begins to wait.

**Rejected.** Adopting the copy at the start would bring a rotation whose key is lost into a restore, and lock the administrator out. Only refusing
tokens would leave node 2 serving them. The vote alone does not show that a change was decided.

**Cost.** One more durable write of the configuration per change and node, and that file in the cache directory.

**Limit.** The peer that missed the revocation uses its old list until it hears of the new one, as [after a partition](bug-old-access-list-in-use.md). Nothing is recovered if the cache directory is lost too.

**Test.** `tests/server/test_lost_revisions.py`. Its first version also waited for the two replicas to be ready, which needs poles to confirm the time.
