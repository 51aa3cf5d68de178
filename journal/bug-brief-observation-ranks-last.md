# An intersection with seven conflicts ranked last after a pole had failed

**Found by** a tester model, on real processes. One of four poles failed 10 s into a period of two minutes. The others saw all seven conflicts, but none fell in the observed 10 s, so the rate was 0.

**Cause.** The ranking used the conflicts that were seen, over the whole period, as a lower bound only where there was no rate at all. One observed frame switched that off.

**Fix.** It sorts by the larger of the two. The printed rate is unchanged, and `observed_share` says how little it rests on.
We did not shrink a high rate from a short time: it is the best estimate that there is, and any prior would be arbitrary.

**Test.** `test_briefly_observed_intersection_ranks_by_the_conflicts_that_were_seen`.
