# `site adopt-corrections` saved a knock that fusion doubted

**Found by** a tester model. A lone pole was knocked by 15°, and straightened to 7° while it was off, so it was rightly `doubtful`. The command without names then saved the stale 15°, which ended the doubt.
Complete results missed 3,469 of 6,585 positions, and `status` saw no problem.

**Cause.** The command skipped only ambiguous corrections. A provisional one that the pole's own traffic contradicts is not marked as ambiguous.

**Fix.** It skips the provisional correction of a doubtful pole, also if the pole is named, and says to survey it.

**Test.** `test_provisional_correction_of_a_doubtful_pole_is_skipped`.
