# Two poles with disjoint fields listed two pedestrians as one

**Found by** a tester model, on real processes. One pole declared and saw x > 0, and another x < 0. Of two pedestrians 1 or 1.5 m apart across that border, one was absent from 440 of 440 results, without a flag. At 2 m, it scored 0.11.

**Cause.** The comparison of two small bodies allows each a deviation of 0.45 m, for the errors of two sensors that see one road user. It did so even where the declared fields said that neither pole could see the other's object. The agent had this rule for the cameras of one pole already.

**Fix.** If each of two pedestrians or cyclists lies outside the declared fields of the other's pole, that deviation is 0.1 m, for splits and for duplicates. Without declarations nothing changes.

| Missed positions | Before | Now |
|---|--:|--:|
| The tester's pairs at 1 m, of 880 | 440 | 110 |
| At 1.5 and 2 m, of 1,760 | 879 | 0 |
| In virtual time, with 0.1 m of noise, of 400: one pair at 0.8 m | 200 | 200 |
| At 1 m, cyclists at 1.2 m, and two who walk abreast at 1.2 m | 200 each | 0 |
| With 0.3 m of noise, at 1 m and at 1.5 m | 200, 174 | 200, 21 |

**A regression.** Another tester model found that this also held where both bodies were outside both fields, as on a pavement beside declared roads. If the poles disagreed by 1.5 m there, a pedestrian was doubled in 407 of 420 results.
Each must now also lie inside the fields of its own pole.

**Cost.** No other was found. Pedestrians who stand on the border or cross it were listed once in 16 scenes, with up to 0.4 m of noise and poles that disagree by up to 1 m.

**Still open.** Neighbours within about 1 m are one object, as are those within 1.5 m where the declared fields overlap. Three pairs with the same offset stayed merged at 1 m, and with 0.3 m of noise at 1.5 m; I did not trace why.

**Tests.** `tests/fusion/test_disjoint_fields.py`.
