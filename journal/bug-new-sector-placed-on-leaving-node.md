# new-sector-placed-on-leaving-node

**Found by** a tester model, who added a sector while `replace-node` waited for its move. The sector got a replica on the old node, and the replacement failed.

**Cause.** A removed node stays in the site until its replicas have retired, and nothing told the placement that it was leaving.

**Fix.** From the first step that retires one of its replicas, such a node is drained. Draining it any earlier made a refused `replace-node` take effect, which an existing test caught.

**Cost.** To keep a node after an interrupted removal, run `undrain-node`.

**Test.** `tests/config/test_leaving_nodes.py`.

## dead-replacement-cannot-be-removed

A tester model of that fix destroyed the new node during `replace-node` on a site of three. The advised `remove-node --destroyed` was refused, since the old node
counted as out of service. If too few nodes or zones would remain, that command now undrains the nodes that were handing over to the destroyed one.
The test is `test_replicas_return_to_the_leaving_node_if_its_successor_is_destroyed`.
