# A late pole got a punctual pole excluded with it

**Found by** a tester model, as a regression of [the review of past traffic](calibration-review.md). One of four occluded poles was corrected, and then became 0.8 s late.
A second pole was reported as late and excluded for 11 s.

**Cause.** A latency that past traffic had not yet confirmed lost evidence. The same latency of that pole and a punctual one kept it, took the lead, and faced a weaker test.

**Fix.** `defer_lag` reduces the evidence of every set of poles that contains the deferred ones.

**Result.** Together with [the fix for a second move](bug-knock-after-correction-stays-uncorrected.md), a punctual pole was excluded at 0 of 14 sites instead of 7, at a detection
probability of 70%. At 60%, it was 2 of 15 instead of 12.

**Second cause.** The matches of any one pole confirmed the latency of a set. At those two sites, a punctual pole was excluded for 2 to 3 s.

**Second fix.** Each pole that a latency would exclude must match three road users of the other poles, late or punctual. At 12 sites, a punctual pole was excluded for 0 s instead of 2 s.
Poles that become late together stay in service until each has those matches.

**Test.** `test_corrected_pole_that_becomes_late_is_excluded_alone`.
