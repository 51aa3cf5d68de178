# A late pole got a punctual pole excluded with it (partly open)

**Found by** a tester model, as a regression of [the review of past traffic](calibration-review.md). One of four occluded poles was corrected, and then became 0.8 s late.
A second pole was reported as late and excluded for 11 s.

**Cause.** A latency that past traffic had not yet confirmed lost evidence. The same latency of that pole and a punctual one kept it, took the lead, and faced a weaker test.

**Fix.** `defer_lag` reduces the evidence of every set of poles that contains the deferred ones.

**Result.** Together with [the fix for a second move](bug-knock-after-correction-stays-uncorrected.md), a punctual pole was excluded at 0 of 14 sites instead of 7, at a detection
probability of 70%. At 60%, it was 2 of 15 instead of 12.

**Still open.** The matches of any one pole confirm the latency of a set. At those two sites, a punctual pole is excluded for 2 to 3 s, as it was before the review.
The results are marked incomplete. No fix was attempted.

**Tests.** `test_corrected_pole_that_becomes_late_is_excluded_alone`, and the expected failure `test_late_pole_among_occluded_poles_is_excluded_alone`.
