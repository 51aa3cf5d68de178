# A collision that only one pole saw had no alarm

**Found by** a tester model, on real processes: 9 of 9 collisions of two cars, with one 10 Hz camera and 0.1 m of noise.

**Cause.** The sampled probability of the overlap was 0.95, but the pair network lowered the imminence to between 0.1 and 0.6, and an alarm needs about 0.7.
It was not fitted on detections. With four poles it did not dismiss these pairs. Which input misleads it was not isolated.

**Fix.** With detections, the network cannot lower a sampled probability that is at least 0.8 in two consecutive frames. Boxes that already overlap
are excepted, since they may be one object.

The table applies each limit to recorded pairs. There were 180 scripted collisions of six kinds with one to four poles, half of them with the sweep's random sensors.
The false alarms are those of 90 near misses, 18 left turns and 55 intersection-minutes of traffic without conflicts.

| Least probability | Collisions without an alarm | Mean warning | False alarms |
|---|--:|--:|--:|
| No rule | 23 | 1.22 s | 9 |
| 0.95 | 8 | 1.32 s | 9 |
| 0.9 | 2 | 1.36 s | 9 |
| 0.85 | 2 | 1.37 s | 10 |
| 0.8 (chosen) | 0 | 1.39 s | 11 |
| 0.7 | 0 | 1.40 s | 12 |

On as many new seeds, a limit of 0.85 missed 2 collisions, with 11 false alarms, 10 of them in [left turns](bug-left-turn-causes-head-on-alarm.md).
A limit of 0.8 would have missed none of those at no further cost.

**Cost.** Two more false alarms in the table. Bundles of features are unchanged.

**Still open** (`noisy_head_on`). With one pole, scores near 0.5 and 0.4 to 0.5 m of noise, 7 of 24 head-on collisions have no alarm (12 with a limit of 0.85). All 48 rear-end and crossing ones have one.

**Tests.** `tests/fusion/test_collision_alarms.py`, and the expected failure `test_noisy_head_on_collision_that_one_pole_sees_has_an_alarm`.
