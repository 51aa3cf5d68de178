# A starting car was published as standing, and reached a pedestrian without an alarm

**Found by** a model, on real processes. A car started at 2 or 3 m/s² towards a pedestrian 4.5 m ahead, in view of two cameras at 2 to 10 Hz.
14 of 64 collisions had no alarm, and the car was published up to 4.3 m behind.

**Cause and fix.** Mostly those of [the start that was taken for an outlier](bug-start-of-a-car-taken-for-an-outlier.md). With that change, one run of the
finder's script missed 0 of 64, with errors up to 1.4 m.

**Still open** (`hard_start`). In virtual time, with more phases of the cameras, 5 of 32 starts at 3 m/s² and 1 of 12 at 2 m/s² have no alarm at 2 Hz.
None was missed from 3 Hz, but alarms lead by about 0.5 s, where the true hazard lasts about 1 s.

**Attempts,** none kept. There were 24 starts per rate. Standing road users had 0.4 m of noise, and alarms are those of 12 sites of the detection sweep.

| Filter parameters | Missed at 2 Hz | Mean lead at 2 and 10 Hz, s | Largest error at 2 and 10 Hz, m | Standing: RMS speed, m/s, and error, m | False alarms, summed over frames |
|---|--:|--:|--:|--:|--:|
| Unchanged | 2 | 0.36, 0.53 | 1.9, 1.6 | 0.057, 0.149 | 22 |
| `resting_period_frames` 1 | 1 | 0.30, 0.48 | 1.8, 1.1 | 0.069, 0.175 | 22 |
| And `position_correlation_s` 0.02 | 1 | 0.28, 0.55 | 1.8, 1.1 | 0.068, 0.177 | 11 |
| And `position_variance_scale` 0.2 | 1 | 0.36, 0.55 | 1.6, 0.9 | 0.357, 0.318 | 42 |

Each makes standing road users less steady, and none removes the misses. On 16 starts per rate, these also left 1 or 2 misses at 2 Hz: no outlier test, no sensor bias,
90 times the association odds, a mode likelihood weight of 1, and a more probable accelerating mode. Without the networks none was missed, and leads were
0.02 to 0.15 s longer; false alarms were not measured for that. Networks fitted on slow detection lists are the next thing to try.

**Tests.** `test_car_that_starts_towards_a_pedestrian_raises_an_alarm`, and the expected failure `test_hard_start_at_2_hz_raises_an_alarm_before_the_contact`.
