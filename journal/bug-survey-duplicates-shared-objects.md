# A corrected survey published shared road users twice

**Found by** a tester, a model, on real processes.

**Symptom.** Two poles saw the same road users, and one had a heading error of 25°. After `move-pole` corrected it, 5 to 7 results had duplicates, and 3 of 5 IDs changed.

**Cause.** A regression of 34a4058, which moves objects with their poles. It moved each false object onto the correct one and seeded both.

**Fix.** Objects of one class that a survey brings over 0.5 m closer, to within 1 m, are merged. The confident one that moved least remains.
Objects that move together keep their distances, so they are never merged.

**Cost.** One distance matrix per changed intersection, not timed. Of two pedestrians within 1 m that different poles see, one can lose its track at the survey.

**Averaged objects.** After that fix, an object that averaged a correct and a wrong pole still followed only one of them, and stayed 1.4 m beside its pedestrian.
If an object's poles move apart by over 1 m, `compute_object_motions` now moves each pole's own mean measurement instead of the average.

**Tests.** `test_survey_duplicates_no_shared_object` and `test_survey_corrects_an_object_that_averaged_two_poles` in `tests/sector/test_maintenance.py`.
