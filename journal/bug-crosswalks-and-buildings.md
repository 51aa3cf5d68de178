# Wide crosswalks counted nobody, and buildings made pedestrians unobserved

Tester models found these on real processes.

## A crosswalk wider than its street (`archive/wide-crosswalk-counts-zero`)

**Cause.** Its longer sides were assumed to run across the road, so the counting line lay along the pedestrians' path.

**Fix.** If its sides differ by less than a factor of 3, the traffic within it decides: vehicles move along the road, and pedestrians across it. A pedestrian who crosses is therefore their own evidence, also at night.

| Rejected | Why |
|---|---|
| The road points at the centre | At a slip lane, the crossing does. |
| Count on both axes | People on the pavement cross the second one. |

**Test.** `test_crosswalk_of_any_width_counts_only_those_who_cross`.

## Corner buildings (`archive/healthy-intersection-ranks-last`)

**Cause.** Pedestrians were observed only if a whole square of 30 m was.

**Fix.** The ground that must be observed is the central square of 16 m, and the mapped crosswalks or, without any, 15 by 12 m of each leg that the traffic has shown.
A fixed cross would have put the buildings of diagonal streets inside it, and a disc those of narrow streets.

**Cost.** A mapped crosswalk that no sensor sees now makes the pedestrians unobserved, instead of reading as zero. Minutes that are already archived keep their flags.

**Test.** `test_pedestrians_are_observed_if_their_crossings_are`.

## A ranking of all kinds used the vehicles' coverage

It said `observed_share` 1 while no pedestrian could be seen. It now needs both, which the fix above makes affordable. An intersection without a rate is sorted by its conflicts over the whole period, which is a lower bound.
Two tests expected the vehicles' hours for all kinds, and now expect the joint ones.

**Tests.** `test_ranking_states_that_pedestrians_were_unobserved` and `test_intersection_without_a_rate_ranks_by_the_conflicts_that_were_seen`.
