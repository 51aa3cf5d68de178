# After a restart at a small budget, results were complete before the poles were back

**Found by** a tester, a model, on real processes.

**Symptom.** With a `hello_period` of 45, about half of the restarts of all nodes gave one intersection up to 2 s of complete results without its waiting pedestrian.

**Cause.** Restarted nodes grant a pole only after its next hello. `Resumptions` awaited it for a fixed 25 frames.

**Fix.** It waits for three hello periods, in which a pole tries every replica, and 10 frames more. At the shortest period, that is still 25.

A new owner continues that wait from the sector's latest gap.

**What failed.** With the longer timeout for every wait, a plain failover flagged an intersection with a dead pole for 16 s.

**Cost.** At the longest period, an intersection with a dead pole is incomplete for 16 s after a gap. A pole that loses three hellos in a row counts as cut off.

**Review.** The fix raised the warm-up of `DetectorCluster` at small budgets from 130 to 230 frames, and a second model checked why.
The tests that fail at 130 run fewer poles than their intersection has, and forbid `is_incomplete`. At a period of 50, a pole has had only two hello slots by then,
and a running pole that loses both leaves its pedestrians out of frame 130. So those tests were wrong, and keep 230. Fixtures that run all poles use 130 again.

The review found one needless wait: after each gap of one intersection, a pole that was already cut off was awaited for three periods again. The owner now
counts the results since each pole's last image, and awaits such a pole for 25 frames. A new owner lacks the count, and waits in full.

**Tests.** `tests/sector/test_resumption.py`.
