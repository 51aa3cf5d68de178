# A pole that is suddenly turned often stays uncorrected and unreported

**Found by** a tester model, on real processes.

**Symptom.** A lone pole sees 12 standing cars, and turns by 20°. At 2 to 5 of 6 poles, nearly all cars stayed over 2 m off in complete
results, and `status` did not name the pole.

**Causes.**

1. The turned tokens get new slots, so the sightings from just before the turn stay. They match the landmarks and hide the deficit, and
   the turned sightings then become landmarks. This depends on the turn's phase in the comparison period.
2. `may_be_traffic` rejects every motion whose matches lie in a band of 15 m along their mean displacement. A turn of a pole that faces
   a street meets that test, although it moves the cars across the lanes.

**Fix.**

1. If the newest upload contradicts the landmarks as much as five unmatched sightings do, and the earlier uploads of the period match
   them, the comparison starts at the newest upload.
2. A motion is not traffic if it matches 70% of the sightings, and their displacements across the carriageway differ by over 2.5 m.

| Turn | Corrected of 12, before | After |
|---|---|---|
| 8° | 3 | 12 |
| 20° | 0 | 12 |
| -45° | 8 | 12 |
| 120° | 7 | 12 |

**Cost.** Each comparison also scores the newest upload alone; its CPU time was not measured. Five cases of
`benchmarks.pole_calibration`, four of them without a fault, gave the same figures as before.

**Remainder.** A turn of 4°, which moves these cars by 0.6 to 1.6 m, stays uncorrected in 12 of 12 runs.

**Failed attempt.** Accepting a turn that scores 4 more than the mean shift corrected none of 32 turns of 3 to 5°, and was dropped. Within their declared noise of 0.3 m, the turned cars still match
their landmarks, so no motion is fitted. A perfect fit would gain an estimated 8, where 12 are needed to rule out chance.

**Test.** `test_sudden_turn_of_a_lone_pole_is_corrected`. `test_small_turn_of_a_lone_pole_is_corrected` is an expected failure.
