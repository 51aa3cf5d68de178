# A late pole discarded another pole's correction

**Found by** a tester model, and by the CI. One of two northern poles had a verified correction of 4 m. When a southern pole started 300 ms late, the correction was discarded, and parked cars appeared twice for about 10 s. The CI showed an intersection with four wrong surveys that was no longer reported.

**Cause.** A regression of [the latency fix](bug-late-pole-shifted-and-excluded.md). `replace_shift_by_lag` resets the pose of every pole, but compared only the late poles with the others.

**Fix.** The survey is not restored if that separates any two poles on the same side, in past traffic.

**Result.** The tester's script keeps the correction and reports only the late pole, at 3 of 3 intersections.

**Cost.** Two more comparisons of the history per pair of poles, when a latency is about to replace a shift.

**Tests.** `test_late_pole_does_not_discard_the_correction_of_another_pole` and `test_intersection_with_four_wrong_surveys_stays_ambiguous[6]` fail without the fix.
