# A removed pole counted as an observer

**Found** by a tester model. `perception/removed-pole-observes-with-node-down`: 27 results claimed a dead pole's side. Now 0 of 220.

**Cause.** A departed pole was set to not impaired, and every such pole counted as working.

**Fix.** It is in neither set, and declarations count only for working poles.

**Tests.** `test_removed_pole_observes_nothing_while_a_node_is_down` in `tests/sector/test_coverage_basis.py`.

**Cost.** None.
