# After a restart at a small budget, results were complete before the poles were back

**Found by** a tester, a model, on real processes.

**Symptom.** With a `hello_period` of 45, about half of the restarts of all nodes gave one intersection up to 2 s of complete results without its waiting pedestrian.

**Cause.** Restarted nodes grant a pole only after its next hello. `Resumptions` awaited it for a fixed 25 frames.

**Fix.** It waits for three hello periods, in which a pole tries every replica, and 10 frames more. At the shortest period, that is still 25.

A new owner continues that wait from the sector's latest gap.

**What failed.** With the longer timeout for every wait, a plain failover flagged an intersection with a dead pole for 16 s.

**Cost.** At the longest period, an intersection with a dead pole is incomplete for 16 s after a gap. A pole that loses three hellos in a row counts as cut off.

**Test.** `tests/sector/test_resumption.py`.
