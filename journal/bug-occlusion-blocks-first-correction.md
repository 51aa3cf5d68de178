# Heavy occlusion blocked the first correction (partly open)

**Found by** a tester model. Each of two poles missed 40 to 50% of the road users for seconds at a time. A survey that was wrong by 3.6 m and 15° stayed uncorrected and unreported at 3 of 10 intersections.

**Cause.** The [test on past traffic](bug-poles-on-adjacent-lanes-recalibrated.md) counted each occluded road user as a contradiction, and allowed 0.15 per match.

**Fix.** Tracks that match by chance diverge again while both poles still see them. Occluded tracks only end. Up to 2 contradictions per match are now allowed if the correction joins 8 tracks,
with at most 0.3 divergences per track. Road users that move in opposite directions no longer match.

**Cost.** Such a correction takes up to about 30 s at 50% occlusion.

**Still open.** A shift across the lanes needs 24 tracks within a minute, because queues in adjacent lanes start alike and do not diverge. With 24 cars per minute and 40% occlusion, 3 of 4
such sites were still uncorrected after 100 s, as before. So was 1 of 4 with the tester's error and 60% occlusion (4 of 4 before). Neither is reported.

**Failed attempt.** Queues have one direction, so 8 tracks in several directions were accepted instead of 24. Of 8 sites, 4 instead of 2 were then reported within 60 s, but their results were no better,
because two poles cannot show which of them is wrong. The test's poles share only 2 or 3 tracks a minute, as many as adjacent lanes share by chance. The change was dropped.

**Tests.** `test_wrong_survey_is_reconciled_although_half_of_the_road_users_are_occluded`. `occluded_street` in `tests/known_issues/test_calibration.py` is expected to fail.
