# The right correction of a knocked pole is withdrawn (open)

**Found by** a tester model, on real processes. It predates 99f1ed7: the same 6 of 8 simulated sites fail, at the same times, with that commit and its parent.

**Trigger.** Two poles each see one of two adjacent lanes with independent, free-flowing traffic (15 cars a minute each). Pole 0 also sees seven
parked cars, and is turned by 15°.

**Effect.** Its own view corrects the turn at once. 20 to 40 s later the pole returns to its survey and stays there: about 99% of its parked cars are over
2 m off in complete results, and `status` reports no fault. Real processes: 1 of 4 intersections within 90 s at b11a5cf, and 2 of 4 at 99f1ed7's parent.
Control (the other lane is empty): 0 of 4. Simulator: 5 of 11 sites return to the survey within 70 s, and two more are turned by 85° and 173°.

**Cause** (traced at five failing sites in virtual time). The poles share no road user, so the right pose has no matches, and any pose that crosses the other lane
wins on a few coincidences. In each case an adopted candidate replaced the correction, and the poles had never agreed.

- At three sites it was the survey, with a lead of only 5 to 7. Such a candidate gets up to 5.5 log-odds in `candidates.is_candidate_verified`, and skips
  both `history.check_candidate_history` and `review.check_candidate_users`.
- At two sites it was a wrong turn. It passed the history check, and `check_candidate_users` tests no single pole that needs history and has never agreed.

**Attempt.** Undoing that commit's correction on the newest samples changed none of the 8 sites, so it was kept.

**Second attempt.** A candidate that replaces the correction of a pole that has never agreed had to match three
road users over 12 m, and 75% of the sightings in view. Corrections that are still being retested are exempt.
With it, 11 of 11 simulated sites keep the correction until 80 s, including the five traced ones, and so do 4 of 4 intersections on real processes in one run of the tester's script.
But another tester model showed that a pole which is put back during a gap then keeps its obsolete correction, at 7 of 7 intersections without shared moving traffic.
Without the rule, they recover within 5 s. A failover exposes every corrected pole to that, since the snapshot omits `is_proven`. That is worse, so the rule was not adopted.

**Test.** `test_correction_of_a_turned_pole_is_not_withdrawn_beside_an_adjacent_lane` is expected to fail.
