# A survey error of 42 m along a crowded street was corrected late, and cost CPU time (partly open)

**Found by** a tester model. One of four poles was 42 m from its survey, along a street with about 55 walking pedestrians.

| In virtual time, for one intersection | Before [the review of past traffic](calibration-review.md) | With it |
|---|---|---|
| First report of the pole | 3 s | 45 s |
| Calibration's CPU time per frame, 95th percentile | 8 ms | 17 ms |
| The same, maximum | 32 ms | 59 ms, and 76 ms in a second run |

A healthy intersection takes at most 1.5 ms. The machine was busy during all runs.

**Cause.** The search ended at 40 m, so it could not propose this shift. In a crowd it also missed one of 30 m: chance matches kept it within 12 m, and random draws rarely pair the same people.
While the pole disagreed, past traffic was replayed again and again.

**Attempt.** `_has_support` stopped once a proposal was 48 matches short of its share. The 95th percentile stayed at 17 ms, so the change was dropped.

**Fix.** In each search, all pairs of sightings vote for one shift of up to 80 m, on a grid of 1 m. It is a hypothesis if ten sightings vote for it, and faces the usual tests.
A replay no longer fits a shift whose gate is 0, and transforms each sighting once.

| 7 sites with shifts of 20 to 70 m | Before | After |
|---|---|---|
| Corrected within 60 s | 1 | 7, within 3 s |
| Calibration's CPU time per frame, maximum | 84 ms | 10 ms |

**Cost.** With a quarter of the poles moved by 30 m and turned by 5°, the field world's accuracy at 20 Mbit/s fell from 89.8 to 89.4, for 2 seeds.

**Still open.** A pole that is 25 m along that street and turned by 180° stays unreported. Its frames take up to 23 ms, instead of 39 ms.

**Tests.** `test_large_shift_along_a_crowded_street_is_corrected`, and the expected failure `test_reversed_pole_that_is_far_along_a_crowded_street_is_reported`. No test measures the CPU time.
