# A correct pole of a parallel street is turned at startup (open)

**Found by** a model that tried further seeds of `test_wrong_survey_neither_turns_nor_excludes_a_pole_of_a_parallel_street`, in virtual time.

**Symptom.** Poles 0 and 1 watch one street, and pole 0 is surveyed 4 m wrongly. Pole 3 alone watches a parallel street. Three seconds after the start, calibration turns pole 3 by about 11° and reports it as misaligned,
which displaces its objects by up to 6 m. The correction is withdrawn after 10 s with seed 198, and after 7 s with seed 208, where poles 0 and 1 are briefly turned too.

Seed 197 was also reported, but passes that test. It shifts pole 1 instead of pole 0, which is the known issue `not_attributed`.

**Cause and fix.** The cause has not been investigated, and no fix has been attempted.

**Test.** `test_correct_pole_of_a_parallel_street_is_not_turned_at_startup` is expected to fail.
