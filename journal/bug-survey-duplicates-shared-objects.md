# A corrected survey published shared road users twice (partly open)

**Found by** a tester, a model, on real processes.

**Symptom.** Two poles saw the same road users, and one had a heading error of 25°. After `move-pole` corrected it, 5 to 7 results had duplicates, and 3 of 5 IDs changed.

**Cause.** A regression of 34a4058, which moves objects with their poles. It moved each false object onto the correct one and seeded both.

**Fix.** Objects of one class that a survey brings over 0.5 m closer, to within 1 m, are merged. The confident one that moved least remains.
Objects that move together keep their distances, so they are never merged.

**Cost.** One distance matrix per changed intersection, not timed. Of two pedestrians within 1 m that different poles see, one can lose its track at the survey.

**Open.** An object that averaged a correct and a wrong pole follows only one of them. In one test it stayed 1.4 m beside the pedestrian for all 20 observed frames.
A wider limit would merge real neighbours, and was not tried. `test_survey_corrects_an_object_that_averaged_two_poles` is expected to fail.

**Test.** `test_survey_duplicates_no_shared_object` in `tests/sector/test_maintenance.py`.

**Later attempt.** If an object's poles move apart by over 1 m, `compute_object_motions` can move each pole's own mean measurement instead of the average.
That passes the test of the averaged object, and the other survey tests.
