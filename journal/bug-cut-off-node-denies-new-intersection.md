# A cut-off node answers 404 for delivered frames of a new intersection

**Found by** a tester model.

**Symptom.** A node that had missed `site add-intersections` answered "unknown intersection", which a client takes as final.

**Cause.** The node took its own site revision for the newest.

**Fix.** Before it denies an intersection or a sector, a worker asks the voters for their revisions. It answers 404 only if a quorum serves no later one, and 503 otherwise.
A command exits 0 only once a quorum has adopted its change, so the two quorums share a node. A recent decision of one of the node's sectors would prove less, since a sector can decide frames in a minority of the site.

**Cost.** Such a 404 takes a round trip to the peers' API ports. Requests share a check for 0.5 s, which bounds the work that a client can cause.

**Test.** `test_node_that_may_have_missed_an_addition_answers_503`.
