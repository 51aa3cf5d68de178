# new-sector-placed-on-leaving-node

**Found by** a tester model, who added a sector while `replace-node` waited for its move. The sector got a replica on the old node, and the replacement failed.

**Cause.** A removed node stays in the site until its replicas have retired, and nothing told the placement that it was leaving.

**Fix.** Each step lists such a node as drained. **Cost.** To keep a node after an interrupted removal, run `undrain-node`.

**Test.** `tests/config/test_leaving_nodes.py`.
