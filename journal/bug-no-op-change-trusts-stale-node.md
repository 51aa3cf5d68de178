# A site command exits 0 after hearing only one stale node

**Found by** a tester model, on real processes.

**Symptom.** `site set-budget` reached only a node that had missed a raise. It asked for the old budget and exited 0, and the site kept the higher one.

**Cause.** A target that equals the fetched site has no step, so no round verified that site.

**Fix.** Any site command without a step now needs the status of a quorum of voters, none with a later revision. A completed change is in use on a quorum, so one of them would have it.

**Cost.** One more status request in such a command.

**Test.** `test_change_that_a_stale_node_already_has_needs_a_quorum`.
