# After a takeover, a collision with a waiting car gets a later alarm, or none

**Found by** a tester model, on real processes, while testing [the continuity of alarms](bug-alarm-ends-at-intersection-change.md). It precedes that fix, which covers only alarms that have started.

**Symptom.** One pole sees a car that hits a waiting one at 10 m/s, 1.6 m off its axis. With a failover 2.3 s before the contact, 7 of 15 such collisions
had no alarm. With the removal of another intersection, 5 of 15 had none, and without either, 1. In virtual time, a central collision keeps its alarm, which starts up to 0.2 s later.

**Cause,** traced in virtual time. Both events seed the slots from a published result. The moving car's estimate then has about twice the standard deviation of speed
(1.2 instead of 0.6 m/s), and the slot network lowers its speed by up to 0.6 m/s. The pair's score stays near 0.5 instead of 0.69. Two parts of the seed matter:

- The slot network's inputs `is_seeded` and `seed_log_odds` last for 10 s. Resetting `seed_score`, from which they derive, alone restored the test's alarms.
- A moving object's published heading is seeded as a measured one, although the detections have none. Without that, the peak score was 0.55 to 0.62.

Copying the previous owner's noise floor, evidence or travel restored no alarm.

**Failed attempt.** A patch for detections only zeroed both inputs once a token had updated the slot, and seeded every heading as unmeasured.
A first version, which kept the headings and zeroed the inputs only for confirmed slots, passed the test but still missed a collision at 8 m/s.

With the patch, the tester's script missed 0 of 15 collisions after a failover and 0 of 15 after a removal, on real processes, in one run each. In virtual time, seven collisions at 6 to 13 m/s
had an alarm after either event, up to 0.3 s shorter than without an event, and two safe passes had none. The test passes, as do 162 related tests of failover, seeding and
maintenance, `ruff` and `mypy`.

But another tester model found a worse bug with it, on real processes. With noisy `heading_rad`, 38 pauses of the primary caused 45 false alarms instead of 8, and three times as many misplaced objects.
Detections without headings had no regression. The patch was not adopted. Discarding only the headings of slots whose tokens have none was not tried.

**Fixed later,** with [the alarms of detections](detection-alarms.md#takeovers). The test is `tests/sector/test_alarm_after_takeover.py`.
