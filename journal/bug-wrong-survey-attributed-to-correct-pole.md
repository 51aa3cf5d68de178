# A wrong survey is attributed to a correct pole (open)

**Found by** a developer model, and measured by another in virtual time. Two of four poles shared a street, and one of the two was surveyed 4 m off.
In 5 of 6 scenes, the correct pole was moved by 4 m and reported as misaligned. In all 6, every pole was also reported as ambiguous.

**Cause.** The sightings of two poles show only their relative error. If one pole is 4 m south of its survey, the tokens equal those of a world in which the other pole and all traffic are 4 m further north.
No rule can attribute both cases correctly, so the choice is between a guess and no correction.

**Failed attempt.** `experiments/surveyed_ambiguous_poses.patch`, deleted with [the old policy](bounded-calibration.md), fuses with the surveyed poses while a correction is ambiguous, and still reports it. Each row has 8 sites of two poles, from 40 to 70 s.

| Survey error | Missed per 100 road users: guess, no correction | False objects per 100 | Alarms in 2,400 results, all false |
|---|---|---|---|
| 4 m along a street | 38, 4 | 40, 92 | 0, 0 |
| 3.6 m and 15° | 28, 0 | 29, 101 | 0, 1,289 |
| 4 m at a crossing | 42, 2 | 43, 96 | 0, 301 |

A wrong guess shifts each road user, which counts as one missed and one false. Without a correction, every site publishes each road user twice, and the copies collide. The change was dropped for those alarms.
It would also end the correction of a knock that the pole's own view does not show, where only two poles share road users.

**Related fix.** A shift across the line between two poles equals a turn of both, and was corrected as one without being called ambiguous. `adopt-corrections` would have saved two wrong headings.
At an intersection with two poles, a correction of both is now ambiguous, unless both were seen to move or other intersections have the same heading error.
`test_shift_that_equals_a_common_turn_of_two_poles_is_reported_as_ambiguous` shows it.

**Not reproduced.** A [first report of a correct pole](bug-occluded-pole-of-four-never-corrected.md) among four that share a street: in 59 occluded scenes, the first report always named the wrong survey's pole.

**Test.** `test_wrong_survey_is_not_attributed_to_the_correct_pole_of_a_pair` is expected to fail.
