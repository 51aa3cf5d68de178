# The client drops the only timely replica

**Found by** a tester model, on real processes. The fix of [spare-stream-congests-link](bug-spare-stream-congests-link.md) caused it.

**Symptom.** The paths from the first two replicas gained 500 ms. The client received 7 timely results from the third and then closed its stream.

**Cause.** Two backlogs counted as a congested link, even while the spare was ahead of both streams.

**Fix.** A spare that is ahead of both others stays open.

**Cost.** On a congested link, a spare that has just been opened stays until another stream catches up with it.

**Related.** Two paths that [slow down alike](bug-equally-slow-paths.md) did not always open the spare at all.

**Test.** `test_spare_stays_while_it_is_the_only_timely_replica`.
