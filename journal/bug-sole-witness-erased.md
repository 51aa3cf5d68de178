# Road users that only one sensor saw were erased

**Found by** a tester model, on real processes. All three results were complete and claimed to observe the place.

| Reproduction | Absent before |
|---|---|
| `perception/moving-user-of-one-sensor-erased`: a radar scores unlit cyclists 0.95, and four cameras miss them | 917 of 917 |
| `perception/one-way-approach-erased`: only a radar faces a one-way street | 117 of 132 |
| `perception/faint-pedestrian-in-sole-view-erased`: one camera scores a waiting person 0.6, behind a building | 600 of 600 |

**Cause.** Each sensor's miss of a moving slot counted as independent evidence, without a limit. A sensor's visibility in a cell without traffic fell back on its
mean, which is near 1, and ignored its declaration. Only published slots taught the visibility, so an erased road user never corrected it.

**Fix.** Misses are bounded, a sensor is no witness outside its declared field or where it has seen no traffic, and a slot teaches by its own detections.
[The decision](bounded-misses.md) has the options and the costs.

**Tests.** `tests/fusion/test_sole_witnesses.py`, whose six cases fail without the fix, and `tests/fusion/test_sensor_layouts.py`.
