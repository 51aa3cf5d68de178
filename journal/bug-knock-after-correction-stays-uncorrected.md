# A pole that moved after its first correction stayed uncorrected (partly open)

**Found by** a tester model, as a regression of [the review of past traffic](calibration-review.md). One of two occluded poles was corrected, and then moved by 8 m and 10°.
For over 40 s, complete results had false objects and alarms.

**Cause.** While a first correction could still be withdrawn, any further one needed five road users and 75% of matches. That rule is meant for corrections that may have joined
two lanes, but it applied to all.

**Fix.** The rule no longer applies if most past samples have matches that parallel lanes cannot explain, or if the first correction has matched eight road users.
It still applies to a shift while there is evidence of a latency.

**Result.** In virtual time, 12 of 15 sites were corrected within 8 s of the move. Before, none was.

| Attempt | Result |
|---|---|
| A share of 50% instead of 75% | No change at the sites that stayed uncorrected. |
| No exception for evidence of a latency | At 3 of 8 sites, a late pole was shifted 10 m along the lane before its latency was confirmed. |

**Second cause.** After a correction across the lanes, the misses from before it still counted, so the poles did not count as agreeing. The next correction therefore had to match the traffic from before the move.

**Second fix.** Vehicles that drive side by side have one direction, so tracks that match in both directions rule out joined lanes. A first correction that joined lanes cannot explain resets the counts.
Of 16 sites with such a correction, 10 instead of 8 were corrected within 10 s of the move, and one more within 24 s.

**Still open.** Five of the 16 took over 45 s. One had no first correction. At four, the first had turned both poles, [which equals the shift](bug-wrong-survey-attributed-to-correct-pole.md). The search then missed the move or found it late,
or the poles had not yet agreed.

**Tests.** `test_corrected_pole_that_moves_is_corrected_again`, and the expected failure `test_pole_that_moves_soon_after_a_correction_across_the_lanes_is_corrected_again`.
