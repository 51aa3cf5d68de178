# A token's expiry followed one node's wrong clock

A tester model found both directions. A node that started 60 days ahead refused a valid token for good (`restore/clock-ahead-ends-valid-token`). A node without replicas that started a day behind accepted an expired admin token (`restore/spare-node-accepts-expired-token`).

**Causes.** An expiry deleted the token, before any replica had learned the group's time. And only a replica ever corrected that time.

**Fix.** Expiry is a comparison at each request. It gives 401 only if a ready replica or a peer has confirmed the time within 10 s, and 503 otherwise. Nodes with a ready replica add the group time to their answers to peers,
and a node without one adopts it at each poll, every 3 s. Following the node's own corrected clock would have fixed only the reproduction, and not a clock that stays wrong.

**Cost.** One optional header between nodes. A lone node answers an expired token with 503 instead of 401.

**Test.** `tests/server/test_token_expiry.py`.
