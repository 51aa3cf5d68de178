# A survey error of 26 to 38 m across the street was never corrected

**Found by** a tester model. Four poles saw the same 21 or more road users. Results had about 1,000 false objects in 10 s, and `status` reported no problem.

**Cause** (read, not traced). The survey put the pole's street outside the known views of the others. Nothing contradicted it, and a candidate must resolve a contradiction.

**Fix.** A pole that has never agreed is tried at the shift for which ten of its sightings vote. The shift is adopted if past traffic has ten more road users that match over 12 m each,
and 75% of the moving sightings match. [Matches in a crowd do not count](bug-parallel-crosswalks-joined.md).

**Cost.** At most one vote per intersection and sample, while a pole has not agreed. Its CPU time was not measured. With fewer than ten shared objects in view, such a survey stays uncorrected.

**Test.** `test_survey_that_puts_a_view_beside_all_others_is_corrected`.
