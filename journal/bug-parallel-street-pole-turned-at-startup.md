# A correct pole of a parallel street is turned at startup (partly open)

**Found by** a model that tried further seeds of `test_wrong_survey_neither_turns_nor_excludes_a_pole_of_a_parallel_street`, in virtual time.

**Symptom.** Poles 0 and 1 watch one street, and pole 0 is surveyed 4 m wrongly. Pole 3 alone watches a parallel street. Three seconds after the start, calibration turns pole 3 by about 11° and reports it as misaligned,
which displaces its objects by up to 6 m. The correction is withdrawn after 10 s with seed 198, and after 7 s with seed 208, where poles 0 and 1 are briefly turned too.

Seed 197 was also reported, but passes that test. It shifts pole 1 instead of pole 0, which is the known issue `not_attributed`.

**Causes** (traced). The shift of pole 0 equals a turn of poles 0 and 1, so a common heading error is adopted first. Of seeds 190 to 289, nine then moved pole 3.

1. The turn was kept for each pole that gained a quarter as many matches as the best. Pole 3 sees the most pedestrians, and gained up to a third by chance (six seeds).
2. Where the turn was undone for pole 3, its surveyed heading was a gross error relative to the common one. The prior no longer held it, and least squares followed false pairs by up to 5° (two seeds).

**Fix** (second cause only). A pole that stays near its surveyed heading, and far from the common one, has its prior at the survey.

**Undone attempt** (first cause). A pole also had to gain half as many matches per sighting as the second best, which left 2 of the 100 seeds. A tester model then showed that
[a real common heading error stayed uncorrected](bug-common-heading-error-uncorrected.md) for 30 s or more, with 70% of the road users missed. That was worse than this bug.

**Failed attempts.** Subtracting the matches of decoys and ignoring opposite directions only lowered the highest chance gain from 34% to 24% of the best, with a limit of 25%.

**Still open.** Seven of the seeds move pole 3, for 7 to 14 s. Six have the first cause (`turned_at_startup`). With seed 215, pole 3 gets a correction of its own, which pedestrians of the two streets
support by chance (`chance_matches`). So did seed 194 under the undone attempt. The matches of seed 215 have no more contradictions or divergences than those of a right correction under occlusion, which
[must be accepted](bug-occlusion-blocks-first-correction.md).

**Tests.** `test_wrong_survey_neither_turns_nor_excludes_a_pole_of_a_parallel_street`, with seeds 233 and 282 for the second cause.
`test_correct_pole_of_a_parallel_street_is_not_turned_at_startup` and `test_chance_matches_of_pedestrians_move_no_pole_of_a_parallel_street` are expected to fail.
