# A late pole was shifted along the street, and then excluded

**Found by** a tester model. One of two correctly surveyed poles was 300 ms late. At 3 of 8 intersections, a pole stayed shifted by 4 m, and the late one was often excluded as 600 ms late.

**Cause.** While all cars drive one way, a shift matches as well as the latency. Oncoming cars were then explained by twice the latency. No hypothesis combined the surveyed poses with a new latency.

**Fix.** After an adoption that leaves a pole shifted, `replace_shift_by_lag` tries latencies under the surveyed poses, on the scene and on past traffic. One that matches about as well replaces the shift.

**Result.** The tester's script reports latencies of 299 to 305 ms and no pose fault at all 8 intersections. In one process, all 34 scenes with 200 to 450 ms end with the survey and the latency.

**Cost.** Up to 38 comparisons of the scene per pole, and two of the history, at each such adoption. Their CPU time was not measured.
A real shift along a street with only one-way traffic can be taken for a latency. In 12 scenes with a shift of 3.9 m, the outcomes did not change.

**Regression.** The CI found that the first version excluded three healthy poles as late when a fourth sent scaled positions, in about 21 of 28 scenes. The healthy poles' matches with each other outweighed the faulty pole's.
Only the matches between the late poles and the others now count, and the latency must explain the history at least as well as the plain survey. None of the 28 scenes excludes a healthy pole.
`test_pole_with_scaled_positions_makes_no_healthy_pole_late` shows it.

**Later fixes.** In 3 of the 34 scenes, the shift was reported until oncoming cars appeared. In the traced one, new slots had no velocity, so only a shift could match them.
They now take the other pole's velocity. `before_oncoming_traffic` in `tests/fusion/test_surveyed_street.py` shows it.

The opposite error showed in 8 of those 12 scenes: the real shift was taken for a latency, mostly of each pole in turn. With [the review of past traffic](calibration-review.md), the shift replaces the latency
once it matches three more road users (`along_the_street` in the same file). While all traffic has one velocity, no data separates the two.
An attempt to fit a shift to the history whenever the late pole changed corrected none of 8 such scenes, for a reason that was not found, and was dropped.

**Test.** `test_late_pole_on_a_two_way_street_ends_with_its_latency_and_its_survey`.
