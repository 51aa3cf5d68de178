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

**Cause** (read, not traced). Cars that start together from one stop line match for the 14 s that `history._check_history` requires of a shift across
the lanes. Why later traffic often fails to withdraw the correction was not examined.

**Fix.** None was attempted, for lack of time. The argument that no fix is possible holds only while the traffic is identical, so it does not cover this bug.

**Test.** `test_adjacent_queues_with_independent_arrivals_keep_their_survey` is expected to fail.
