# new-sector-placed-on-leaving-node

**Found by** a tester model, who added a sector while `replace-node` waited for its move. The sector got a replica on the old node, and the replacement failed.

**Cause.** A removed node stays in the site until its replicas have retired, and nothing told the placement that it was leaving.

**Fix.** From the first step that retires one of its replicas, such a node is drained. Draining it any earlier made a refused `replace-node` take effect, which an existing test caught.

**Cost.** To keep a node after an interrupted removal, run `undrain-node`.

**Test.** `tests/config/test_leaving_nodes.py`.
