# A site command exits 0 after hearing only one stale node

**Found by** a tester model, on real processes.

**Symptom.** `site set-budget` reached only a node that had missed a raise. It asked for the old budget and exited 0, and the site kept the higher one.

**Cause.** A target that equals the fetched site has no step, so no round verified that site.

**Fix.** Any site command without a step now runs an empty round, and fails if that shows another site.
The first version only fetched the status of a quorum. A second tester model's case passes that: an interrupted change that one node has accepted, and that any later round decides.

**Cost.** One round in such a command. Like any round, it can finish the interrupted change, which may already have been decided.

**Tests.** `test_change_that_a_stale_node_already_has_needs_a_quorum` and `test_unchanged_site_is_not_confirmed_beside_an_interrupted_change`.
