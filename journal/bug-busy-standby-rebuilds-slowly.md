# A standby that is 60% busy rebuilds slowly (open)

**Found by** a reviewer model, as a [relaxed test](test-review.md).

**Cause.** `CopyBudget` halves its rate while either end is over 55% busy. The 15 points up to economy plans absorb the overshoot of its feedback.

**Failed attempt.** A receiver that owns no sector kept no such reserve. The test passed, but in the model of `test_copy_leaves_cpu_time_for_live_frames` the worker
reached 72 to 78%, for live loads of 60 to 20%, against a limit of 65%. With a reserve of 5 points it reached 65 to 72%. From 70%, a busy standby makes its
owner's plans economical, so a rebuild would cost accuracy. On real servers, a similar allowance had [gained nothing](history-copy.md#pacing). The change was dropped.

**Test.** `test_moderately_busy_standby_rebuilds_at_full_speed` is expected to fail.
