# Cyclists let calibration lay one pavement on the other

**Found by** a tester model. Two correct poles saw every car and cyclist, but only nearby pedestrians. With one cyclist per minute, 4 of 7 intersections had wrong results, and poles were moved by up to 35 m.

**Cause.** The [earlier fix](bug-pavements-laid-on-each-other.md) kept cyclists and pedestrians in one category. A distant cyclist extended the range in which pedestrians were expected,
and agreement on cyclists ended the test on past traffic for pedestrians.

**Fix.** Cyclists are a third category. Poles that have agreed on both pedestrians and vehicles still skip the test.

**Result.** The tester's script misses 1 of 114,265 road users, and reports no fault.

**Cost.** Poles that have agreed only on cyclists and vehicles now need past traffic for a correction that rests on pedestrians. The calibration benchmark was not repeated.

**Limit.** The category comes from each token, so a detector that labels distant cyclists as pedestrians still extends the pedestrians' range.

**Test.** `test_poles_that_share_cyclists_but_not_pedestrians_keep_their_survey`.
