# A correct pole of a parallel street is turned at startup (partly open)

**Found by** a model that tried further seeds of `test_wrong_survey_neither_turns_nor_excludes_a_pole_of_a_parallel_street`, in virtual time.

**Symptom.** Poles 0 and 1 watch one street, and pole 0 is surveyed 4 m wrongly. Pole 3 alone watches a parallel street. Three seconds after the start, calibration turns pole 3 by about 11° and reports it as misaligned,
which displaces its objects by up to 6 m. The correction is withdrawn after 10 s with seed 198, and after 7 s with seed 208, where poles 0 and 1 are briefly turned too.

Seed 197 was also reported, but passes that test. It shifts pole 1 instead of pole 0, which is the known issue `not_attributed`.

**Causes** (traced). The shift of pole 0 equals a turn of poles 0 and 1, so a common heading error is adopted first. Of seeds 190 to 289, nine then moved pole 3.

1. The turn was kept for each pole that gained a quarter as many matches as the best. Pole 3 sees the most pedestrians, and gained up to a third by chance (six seeds).
2. Where the turn was undone for pole 3, its surveyed heading was a gross error relative to the common one. The prior no longer held it, and least squares followed false pairs by up to 5° (two seeds).

**Fix.** A pole must also gain half as many matches per sighting as the second best. A pole that stays near its surveyed heading, and far from the common one, has its prior at the survey.

**Failed attempts.** Subtracting the matches of decoys and ignoring opposite directions only lowered the highest chance gain from 34% to 24% of the best, with a limit of 25%.

**Cost.** Under a real common heading error, a pole that shares far less of its view than two others needs a correction of its own.

**Still open** (`chance_matches`). In 2 of the 100 seeds, pole 3 is moved for 4 to 9 s by a correction of its own, which pedestrians of the two streets support by chance.
Seed 215 had that cause before, and seed 194 had the first. The matches of seed 215 have no more contradictions or divergences than those of a right correction under occlusion, which
[must be accepted](bug-occlusion-blocks-first-correction.md).

**Tests.** `test_wrong_survey_neither_turns_nor_excludes_a_pole_of_a_parallel_street`, with seeds 198 and 208 for the first cause, and 233 and 282 for the second.
`test_chance_matches_of_pedestrians_move_no_pole_of_a_parallel_street` is expected to fail.
