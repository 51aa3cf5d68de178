# A used lane of 5.2 m called constantly

**Found** by a tester model, on real processes. Without a declared field, 5 of the 24 zones of such lanes kept calling after six cars each. It was a regression of [the rule for blind parts](bug-zone-with-blind-stop-line.md).

**Cause.** The block of learned coverage that holds a lane's traffic can end at its centre line. In a lane of over 4.4 m, the remaining strip is wide enough for a car.

**Fix.** A zone under 5.9 m wide is one lane, and a part of it counts only if it is also half as wide as the zone. In the tester's script, none of those zones calls.

| Option | Verdict, by geometry alone |
|---|---|
| A minimum width of 2.7 m in all zones | A zone of two 3.5 m lanes, one of them unseen, would call for 42% of the grid's offsets instead of 51%. |
| Traffic along a block's edge also covers the next cells | It would also help zones that are drawn off centre, but that share falls to 35%, and results get more rectangles. |
| Half of the width of a one-lane zone (chosen) | Zones of several lanes are unchanged. |

**Test.** `test_zone_of_one_lane_ignores_a_strip_beside_its_centre`.

**A regression.** Another tester model found that a zone 5.5 m long across two lanes also counted as one lane, and so lost the call for its unseen lane at 1 of 12 offsets of the grid.
One lane must now also be 2.8 times as long as it is wide (`test_short_zone_across_several_lanes_calls_for_its_unseen_lane`). A shorter zone in a wide lane can call needlessly, which is the safe side.

**Cost.** In a lane of 5.2 m, an unseen stop line counts from a depth of 2.6 m instead of 2.2 m.

**Unchanged.** A zone can still call until a vehicle has driven in its strip, if it joins such a lane with another one, or if all traffic keeps 0.9 m from its centre. Neither can be told from an unseen lane.
