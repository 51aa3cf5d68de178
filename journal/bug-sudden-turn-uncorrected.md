# A pole that is suddenly turned often stays uncorrected and unreported

**Open. Found by** a tester model, on real processes.

**Symptom.** A lone pole sees 12 standing cars, and turns by 20°. At 2 to 5 of 6 poles, nearly all cars stayed over 2 m off in complete
results, and `status` did not name the pole.

**Causes.**

1. The turned tokens get new slots, so the sightings from just before the turn stay. They match the landmarks and hide the deficit, and
   the turned sightings then become landmarks. This depends on the turn's phase in the comparison period.
2. `may_be_traffic` rejects every motion whose matches lie in a band of 15 m along their mean displacement. A turn of a pole that faces
   a street meets that test, although it moves the cars across the lanes.

**Test.** `test_sudden_turn_of_a_lone_pole_is_corrected`.
