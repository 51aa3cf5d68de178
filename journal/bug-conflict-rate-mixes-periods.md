# One failed pole multiplied an intersection's conflicts per hour

**Found by** a tester, a model, on real processes (`archive/rate-counts-unobserved-conflicts`): over 1,900 an hour instead of 120.

**Cause.** The other poles still saw conflicts. The rate divided those of all frames by the observed frames only.

**Fix.** The query subtracts the episodes that lie in results which are not observed. `conflicts` and `expected_conflicts` still count all.
Dividing by all archived time was rejected, because unseen conflicts would then read as none. Totals of the observed episodes would be faster, but need a new format, and existing archives would stay wrong.

**Cost.** The daily totals have no frames, so a day with such a result is also read from its episodes. CPU time of `rank_intersections` for a generated month of 500 intersections, in three alternating runs:

| Archive | Before | After |
|---|--:|--:|
| Outages are abstains, as in `benchmarks/study_speed.py` | 0.22 to 0.26 s | 0.34 to 0.46 s |
| Every day has partly observed results | 0.30 to 0.32 s | 1.56 to 1.78 s |

**Test.** `test_rate_has_only_the_conflicts_of_the_observed_time`.

The reproduction now gives that intersection a rate of 0 for its few observed seconds, beside its 4 conflicts. A rate with a small `observed_share` is still a poor estimate.
