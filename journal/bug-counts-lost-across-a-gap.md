# Road users who moved through a gap of 3 to 6 s were no longer counted

**Found by** a tester model, on real processes, as a regression of [the renewed IDs](bug-stale-slots-after-a-gap.md). With a pole blind for 3.5 and 4.5 s, 7 and 4 of 10 road users were counted, where all had been.

**Cause.** The ID had bridged up to 6 s. The studies joined moving tracks only up to 3 s, and neither half was a passage or a crossing.

**Fix.** They join them up to 6 s, if both move in one direction and the position's error is within 60% of the usual limit. Without the direction, a vehicle that leaves could continue as one that enters there.

All 10 are counted again, also beside a working pole. In congested traffic, 31 and 30 of 32 are right, as before the regression. Without gaps, the counts and conflicts of a field world (seed 7412, 860 vehicles) have the same scores with and without the fix.

**Test.** `test_road_users_who_move_through_a_gap_are_counted_once`.
