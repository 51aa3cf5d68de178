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

Both limits lose true conflicts, so neither was kept. A faster decay of the sideways acceleration in the filter has not been tried.

**Test.** `test_left_turn_past_a_waiting_truck_causes_no_alarm` is expected to fail.
