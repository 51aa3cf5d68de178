# A standby that is 60% busy rebuilds slowly

**Found by** a reviewer model, as a [relaxed test](test-review.md).

**Cause.** `CopyBudget` halves its rate while either end is over 55% busy. The 15 points up to economy plans absorb the overshoot of its feedback.

**Failed attempt.** A receiver that owns no sector kept no such reserve. The test passed, but in the model of `test_copy_leaves_cpu_time_for_live_frames` the worker
reached 72 to 78%, for live loads of 60 to 20%, against a limit of 65%. With a reserve of 5 points it reached 65 to 72%. From 70%, a busy standby makes its
owner's plans economical, so a rebuild would cost accuracy. On real servers, a similar allowance had [gained nothing](history-copy.md#pacing). The change was dropped.

**Fix.** The overshoot comes from a rate that accumulates outdated reports. A standby's own utilization is current, so it now sets a lowest rate for each
message, in proportion to what is left below 70%, and at most 3 MiB/s. A busy source or a returning primary slows the copy as before. The table
uses the real `WorkerLoad`, with 35 ms of CPU time per MiB. Real servers were not measured.

| Live load | MiB/s before | After | Highest utilization before | After |
|---|--:|--:|--:|--:|
| 20% | 7.5 | 7.5 | 56% | 56% |
| 50% | 1.2 | 2.7 | 55% | 59% |
| 55% | 1.0 | 2.1 | 59% | 63% |
| 60% | 1.0 | 1.5 | 64% | 65% |
| 65% | 1.0 | 1.0 | 69% | 69% |

The test holds the utilization at 60% including the copy, which is about the second row. A higher live load leaves little time for any copy.

**Cost.** A rebuilding standby is up to five points busier.

**Tests.** The restored case of `test_busy_source_or_receiver_slows_a_rebuild_but_not_reads`, and `test_copy_by_a_standby_does_not_make_plans_cheaper`.
