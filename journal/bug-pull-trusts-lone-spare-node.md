# `site pull` exits 0 if only a node without replicas answers

**Found by** a tester model, on real processes.

**Symptom.** The pull wrote an old revision and exited 0. Other commands advised `site restore --without-data`.

**Cause.** The site counted as unmounted if no answering node had a history, also if none of them should have one.

**Fix.** That conclusion needs the answers of a quorum of the voters. Otherwise the pull exits 1, and the other commands name the voters that are down. This costs nothing.

**Test.** `test_lone_spare_node_does_not_pass_for_an_unmounted_site`.
