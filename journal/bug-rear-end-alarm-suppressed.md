# A rear-end alarm was suppressed, and random tokens moved poles

This covers L16's alarm and K47. A reviewer model listed both from the docs and the journal.

Two vehicles in line that no pole saw together counted as one vehicle and its delayed copy. They are now distinct if the follower is faster than the leader can have been, or if a pole has ever tracked both at once.
The new tests also showed that calibration took such a pair for a latency of 1.8 s, and excluded the follower's poles. Evidence of a lag now needs an object in the known view of both poles.
A pair that no pole has ever seen together, and whose follower repeats the leader's speed, still starts no alarm: a delayed copy has the same tokens.

Random tokens left corrections on 41 of 43 seeds, and recovery depended on withdrawing them. Making a corrected pole without matches suspect was not enough, because wrong poses can agree on one object.
No correction is now adopted while over 35% of a fused pole's tokens continue no track. That share reached 0.27 in the field world, and is about 0.85 for random tokens. The cost is that such a pole delays its intersection's corrections until it is excluded.

Tests: `test_real_rear_end_conflict_raises_an_alarm`, `test_car_that_brakes_beyond_the_view_of_its_followers_poles_raises_an_alarm` and `test_random_bytes_give_finite_results_and_fusion_recovers`.

`test_poles_that_move_at_a_settled_intersection_are_reported_within_2_s` failed on the way. At 0.25 Mbit/s the planner leaves gaps of 1.7 s, which discarded the landmarks. The limit is now 2 s instead of 1.5 s.
