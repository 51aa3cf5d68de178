# A map with only a turning lane named through traffic after it

**Found by** a tester model: 6 of 10 through cars were `right`.

**Cause.** The lanes' movements name the exits if their numbers agree. Until a car had turned, the straight exit was the only one, and any angle from 0° fitted `right`.

**Fix.** If the approach is 2.5 m wider than its mapped lanes, an exit within 22° of straight takes no turn's name. Lanes that fill the approach name the exits as before, also at a fork.

**Test.** `test_map_with_only_a_turning_lane_keeps_the_straight_exit`. The tester's run on real nodes was not repeated.
