# A pedestrian within 1 m of a cyclist vanished

**Found by** a tester model; it was the known issue `within_a_metre`. One pole saw only the pedestrian, and the others only the cyclist.

**Causes.** One token cannot show a distance below its noise, and it was compared with a slot that lay between the two. A confirmed slot beside a stronger one could also get a network score
below 0.03, which removed it from the result before its floor applied.

**Fix.** `separation.py` compares the mean positions of the two labels. Confirmed slots are always listed.

| Attempt | Result |
|---|---|
| A limit of 0.5 m for single tokens | Three of six sites still merged throughout at 0.8 m |
| Means, and a merge below 0.4 m | Calibration matches the two with each other, and moved them to 0.4 m within 15 to 25 s |
| No merge while they wait | With 0.5 m of noise, a chance split of one mislabelled cyclist lasted for good |
| A merge below two standard errors; chosen | See below |

| Frames that lack one of the two, in six sites | 0.6 m | 0.8 m | 1.2 m |
|---|--:|--:|--:|
| 0.1 m of noise: before, after | 100%, 18% | 91%, 0% | 17%, 0% |
| 0.3 m of noise: before, after | 100%, 91% | 92%, 12% | 46%, 6% |

**Tests.** `test_pedestrian_within_a_metre_of_a_cyclist_is_published_although_no_pole_sees_both` and `test_adjacent_pedestrian_and_cyclist_stay_published_while_they_wait`.

**Cost.** A waiting cyclist whom one pole always calls a pedestrian, and also misplaces by 0.6 m, is listed twice; at 0.3 m it is not.
With such a pole and 0.3 to 0.5 m of noise, the frames with a duplicate rose from 2.3% to 5.7% in 18 sites. A link grows from 28 to 56 bytes.
The field world scores 95.2 before and after, with 83.8% conflict recall (seeds 701 and 702, 25 intersections, 20 s).

**Still open.** At 0.6 m with 0.3 m of noise they mostly merge: known issue `touching_a_cyclist`. Calibration should not match slots that fusion holds apart.

**A second attempt** left the residuals of a slot's first frame out of the means, so that they are significant sooner. At 0.6 m with 0.3 m of noise, 95% of the results of ten sites
still lack one of the two. Together with the [majority rule for classes](bug-waiting-cyclist-takes-minority-label.md) and the test for second slots, the share rose from 18% to 32% at 0.8 m,
and from 11% to 20% at 0.6 m with 0.1 m of noise. A site mostly fails as a whole, so each rise is about one site in ten.
