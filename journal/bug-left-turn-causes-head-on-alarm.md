# A left turn causes a head-on alarm (open)

**Found by** a tester model, on real processes: 9 alarms in 12 intersection-minutes.

**Symptom.** A vehicle completes a left turn in its own lane, and gets a `head_on` alarm of under 1 s with one that waits in the opposite lane.
In virtual time, that traffic gave 5 in 32 intersection-minutes, with four 10 Hz cameras, 0.1 m of noise and no headings. By the definition of a hazard, they are false.

**Cause.** Without measured headings, the motion filter represents a turn as a sideways acceleration, which outlasts the turn. The course overshoots by 0.10 to 0.16 rad, about two of its standard deviations,
until 0.9 s after the turn. The score is right for the published velocity, so the error is the tracker's lag. These turns end abruptly at 3.7 m/s², which is the hardest case for a filter of positions.

**Failed attempt.** A vehicle without a heading, whose velocity is less certain across its course than along it, needed a higher imminence to start an alarm.
The rule was applied to the recorded pairs of [the rear-end fix](bug-safe-stop-behind-truck-causes-alarm.md), including its design seeds.

| Least imminence | False head-on alarms | Conflicts with an alarm, of 480 |
|---|--:|--:|
| None (kept) | 5 | 436 |
| 0.8 | 1 | 426 |
| 0.9 | 0 | 417 |

Both limits lose true conflicts, so neither was kept.

**A second attempt** made the sideways acceleration of a vehicle without a heading decay faster. There were 24 turns past a waiting truck and 24 into a standing pedestrian,
at 5 to 7.5 m/s, with two or four poles, 5 or 10 Hz, and 0.1 or 0.25 m of noise. The figures predate [the alarm for clear collisions](bug-collision-without-alarm.md).

| Change | Turns with a false alarm | Collisions without an alarm | Velocity error in and after the turn, m/s |
|---|--:|--:|--:|
| None (kept) | 20 | 6 | 1.10, 0.64 |
| The accelerating mode retains 0.6 times as much per frame | 10 | 10 | 1.17, 0.51 |
| Every mode retains 0.7 times as much | 7 | 11 | 1.20, 0.56 |
| The acceleration turns with the velocity | 19 | 5 | 1.09, 0.67 |
| That and the first change, with a turning mode that lasts longer and has five times the noise | 9 | 8 | 1.05, 0.48 |
| No retention, and 10 to 30 times the noise | 9 | 8 | 1.16, 0.57 |

None of eleven variants passes the test, and each that removes half of the false alarms loses true ones. The field world has headings, and does not show that cost: in 25 intersections
for 20 s with seeds 301 to 303, the first change leaves the recall at 82 of 98 conflicts and the false alarms at 24 an hour, and the hazard AP falls from 86.01 to 85.95.

**Test.** `test_left_turn_past_a_waiting_truck_causes_no_alarm` is expected to fail.
