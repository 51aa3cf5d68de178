# A shared stream does not learn of a removal while a node is cut off

**Found by** a tester model, on real processes.

**Symptom.** A client that followed two intersections still yielded `is_removed=False` 25 s after one was removed.

**Cause.** A shared stream omits a removed intersection instead of answering 410, so the subscription kept asking the cut-off node for the route.

**Fix.** The next route request goes first to a replica that omits the intersection, or answers 404 or 410. Only the route decides whether it is removed.

**Cost.** None: only the order of the requests changes.

**Test.** `test_shared_stream_learns_a_removal_from_the_node_that_omits_it`.
