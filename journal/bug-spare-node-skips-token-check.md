# A node without replicas served tokens before a restore

This was a tester model's lead. Restored nodes answer tokens with 503, because their access list may predate a revocation. They know that they are copies from their replicas. A node without any counted as ready, so it
accepted a revoked token, also an administrator's, and the others would have fetched any configuration that it was given.

Such a node now serves tokens only after a peer that serves them has stated its access revision, and it has that revision. `test_node_without_replicas_serves_no_token_before_a_restore` in `tests/server/test_key_accidents.py`
shows it. After a start it may wait for one poll, 3 s, and a peer of 0.2.0 cannot confirm it. Commands with `admin/` are not affected.
