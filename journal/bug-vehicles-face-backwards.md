# Vehicles faced backwards

**Found by** tester models (K15): on the Mcity recording, and with a detector that mirrors its headings in a slow turn.

**Causes.** A reversed heading outvoted the motion until 3 m/s or 10 m, although that lidar reverses over half of its headings. In the turn, the mirrored headings turned the axis through the course.
They also made the velocity so noisy that it passed for a stop, which allowed 10 m of reversing.

**Fix.** Each sensor's share of reversed headings is learned from vehicles over 3 m/s. Above a fifth, motion decides from 1 m/s. A driving motor vehicle whose axis is over 55° from its trailing point's course takes that course.

**What failed.** Replacing implausible headings from 0.8 instead of 2 m/s changed nothing, because the velocity's deviation reached 1 m/s. The trailing point depends on positions only.

| Mcity, objects over 2 m/s that face backwards | Before | Now |
|---|--:|--:|
| Test half, of 2,930 | 68 | 1 |
| Fit half, of 1,560 | 23 | 21 |

I did not trace the fit half's errors. The share is learned again after a takeover, and until a vehicle has driven, a reversed heading cannot be told from a reversing car.

**Cost.** With such a sensor, a car that really reverses at over 1 m/s faces the wrong way.

**Tests.** The last two of `tests/fusion/test_reversed_headings.py`.
