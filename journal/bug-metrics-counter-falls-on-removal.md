# metrics-counter-falls-on-removal

**Found by** a tester model: `polefuse_results_total` fell from 789 to 608 when an intersection was removed, which Prometheus takes for a restart.

**Cause.** Both totals were computed from the current intersections. **Fix.** A replica counts outcomes as it decodes them, which costs two additions per frame.

**Test.** `test_totals_keep_the_outcomes_of_a_removed_intersection` in `tests/sector/test_outcomes.py`.
