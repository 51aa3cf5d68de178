# A token's expiry followed one node's wrong clock

A tester model found both directions. A node that started 60 days ahead refused a valid token for good (`restore/clock-ahead-ends-valid-token`). A node without replicas that started a day behind accepted an expired admin token (`restore/spare-node-accepts-expired-token`).

**Causes.** An expiry deleted the token, before any replica had learned the group's time. And only a replica ever corrected that time.

**Fix.** Expiry is a comparison at each request. It gives 401 only if a ready replica or a peer has confirmed the time, or the node has started within 10 minutes of its previous run's end, and 503 otherwise. Nodes with a ready replica add the group time to their answers to peers,
and a node without one adopts it at each poll, every 3 s. Following the node's own corrected clock would have fixed only the reproduction, and not a clock that stays wrong.

**Cost.** One optional header between nodes. A lone node that was down for longer answers an expired token with 503 instead of 401.
Our first version did so after every restart, which `test_isolated_node_that_missed_a_revocation_ends_the_token_when_it_expires` showed in CI.

**Test.** `tests/server/test_token_expiry.py`.
