# Adjacent queues that leave one signal are joined (open)

**Found by** a tester model, on real processes. A second model repeated it and measured its extent. It predates 99f1ed7.

**Trigger.** Two correctly surveyed poles each see one of two adjacent lanes, and have never agreed. Arrivals are independent, at 15 cars a minute
in each lane. Calibration starts as the signal turns green for both queues. No fault is needed, and the traffic is not identical, as it is in the
[known limit](bug-poles-on-adjacent-lanes-recalibrated.md): the queues differ in length, and only their first cars leave side by side.

**Effect.** After about 15 s, one pole is shifted by a lane, or both are turned by 9°. On real processes, this happened at two of three intersections.
Between 70% and 100% of the parked cars that pole 0 alone saw were then missed. One intersection recovered after 30 s. The other was still wrong when the run ended at 90 s,
and `status` reported both of its poles as misaligned (ambiguous).

It depends on how alike the drivers are. In virtual time:

| Drivers | Sites joined | Duration of a run |
| --- | --- | --- |
| Alike, as in the test | 6 of 8, of which 5 until the end | 89 s |
| Alike, with another car-following model | 5 of 7 | 40 s |
| Acceleration and time gap within ±11%, speed within ±6% | 5 of 8 | 40 s |
| Twice that spread | 0 of 6 | 89 s |

**Cause,** traced on the test's two seeds. Cars that start together from one stop line match for the 14 s that `history._check_history` requires of a shift across
the lanes, although only four or five tracks support it. Later traffic has up to 0.5 and 1.0 contradictions per match in the two views. The retest still does not withdraw
the correction, because `_is_occluded` attributes up to 2 contradictions per match to occlusion.

**Failed attempt.** `experiments/adjacent_queues.patch`, deleted with [the old policy](bounded-calibration.md), changes pairs of poles whose matches have one direction, fit parallel lanes, and include a vehicle that starts from rest. Their support counts half, and occlusion
does not excuse their contradictions in a retest. The two parts were not measured separately.

With the patch, 0 of 12 sites of the test's kind were joined in 88 s. The test passes, as do 265 related tests of calibration, `ruff` and `mypy`.
But on real processes, another tester model still found the lanes joined at two of three intersections, in one run. The patch also withdrew 3 of 5 right corrections
on a heavily occluded one-way street, where the product withdraws none. It was not adopted.

**Cost of the patch.** A wrong survey takes longer to correct if its only evidence is one queue. Identical queues 3.3 m apart, which give the same tokens, were joined
after 28 to 30 s instead of 16 s, on four seeds. The patch therefore does not help if two queues stay alike for that long.

**Test.** `test_adjacent_queues_with_independent_arrivals_keep_their_survey` is expected to fail.
