# After a takeover, a collision with a waiting car gets a later alarm, or none

**Found by** a tester model, on real processes, while testing [the continuity of alarms](bug-alarm-ends-at-intersection-change.md). It precedes that fix, which covers only alarms that have started.

**Symptom.** One pole sees a car that hits a waiting one at 10 m/s, 1.6 m off its axis. With a failover 2.3 s before the contact, 7 of 15 such collisions
had no alarm. With the removal of another intersection, 5 of 15 had none, and without either, 1. In virtual time, a central collision keeps its alarm, which starts up to 0.2 s later.

**Cause.** Both events seed the slots from a published result, after which the pair's score is lower for seconds: 0.45 instead of 0.69.
Which part of the lost state matters has not been isolated. Candidates are the fixed `_VELOCITY_VARIANCE` and the reset motion modes of `_seed_modes`.

**Open.** No fix has been attempted.

**Test.** `tests/known_issues/test_alarm_after_takeover.py`, an expected failure.
