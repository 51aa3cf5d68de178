# A correct pole was moved onto the parallel crosswalk (partly open)

**Found by** a tester model, on real processes. It was a regression of [the fix for a survey across the street](bug-survey-error-across-street-unreported.md).

**Symptom.** Two poles each saw one of two crosswalks with a common signal. One pole was shifted by 22 m at 3 of 3 intersections, and complete results showed its crosswalk as empty.

**Cause.** The voted shift needed a match within 1.5 m for 75% of the moving sightings. In a group of pedestrians, nearly every point has one.

**Fix.** A match counts only if the other pole has no second sighting within 3 m. Unmatched sightings count as before. At any density of randomly placed road users, chance then gives under 27%.
None of 10 simulated pairs of crosswalks and 3 pairs of pavements has a moved pole.

**Cost.** A survey that puts a view beside all others needs ten road users that walk or drive apart from the rest, so [pedestrians in pairs prevent its correction](bug-paired-pedestrians-block-correction.md).

**Still open** (`distant_crosswalk`). If a pole sees only the far crosswalk, the near one lies in its known view and contradicts it. An ordinary candidate then joined the crosswalks at 3 of 10 sites,
with 10 to 16 pedestrians per kerb.

**Failed attempt.** The chance tracks of such a site diverged 0.5 to 0.7 times each. The tracks of a crowd that two poles really share diverged 0.5 to 1.0 times with 0.5 m of noise, so no limit separates them.

**Tests.** `test_poles_of_parallel_crosswalks_with_one_signal_keep_their_survey`. `test_pole_that_sees_only_the_distant_crosswalk_keeps_its_survey` is expected to fail.
