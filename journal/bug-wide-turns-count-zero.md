# Right turns at a large intersection counted 0

**Found by** a tester model, on real processes. With roads 25 m wide, a right turn passes 22 m from the centre. All cars were published, and 0 of 10 were counted, at full coverage. The same held for U-turns at a median, and for an unmapped crosswalk 22 m out.

**Cause.** A passage needed a sample within 20 m of the centre, and an unmapped crosswalk had to lie within 20 m.

**Fix.** A trajectory that stays outside those 20 m counts if it turns by 45° or more within 38 m, and the lines on which it enters and leaves both pass within the 20 m. That excludes parallel streets and driveways.
An unmapped crosswalk may lie up to 13 m beyond the outermost lane of the cross street in which that minute has traffic.

| Field world, seeds 9301 to 9303 | Error of 8,512 vehicles | Error of 1,636 crossings |
|---|--:|--:|
| Before | 0.29% | 1.7% |
| Crosswalks anywhere within 30 m | 0.34% | 45.8% |
| The lane is any sample's offset | 0.34% | 2.3% |
| **The lane is a vehicle's least offset** | 0.34% | 1.6% |

The first attempt counted everyone who crosses mid-block, and the second followed tracks that drift.

A tester model then showed that U-turns at a median opening 28 m out counted too, and a driveway at 21 m sometimes. A U-turn must now come within 24 m, and the lines within 17 m. The table predates that.

**Cost.** Four more false turns in 8,512, in a world without wide turns. The one that we traced was an ID that jumped backwards along a queue.
Without a map, a distant crossing is still missed in a minute without traffic in the outer lanes.

**Tests.** `test_wide_right_turn_is_counted_once`, `test_turn_before_the_intersection_is_not_counted`, `test_only_turns_between_the_legs_count_outside_the_intersection` and `test_distant_crossing_counts_only_beside_a_wide_street`.
