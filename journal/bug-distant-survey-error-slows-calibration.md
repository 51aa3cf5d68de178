# A survey error of 42 m along a crowded street is corrected late, and costs CPU time (open)

**Found by** a tester model. One of four poles was 42 m from its survey, along a street with about 55 walking pedestrians.

| In virtual time, for one intersection | Before [the review of past traffic](calibration-review.md) | With it |
|---|---|---|
| First report of the pole | 3 s | 45 s |
| Calibration's CPU time per frame, 95th percentile | 8 ms | 17 ms |
| The same, maximum | 32 ms | 59 ms, and 76 ms in a second run |

A healthy intersection takes at most 1.5 ms. The machine was busy during all runs.

**Cause.** Not traced.

**Attempt.** `_has_support` stopped once a proposal was 48 matches short of its share. The 95th percentile stayed at 17 ms, so the change was dropped.

**Test.** The expected failure `test_pole_that_is_42_m_along_a_crowded_street_is_reported` shows the delay. No test measures the CPU time.
