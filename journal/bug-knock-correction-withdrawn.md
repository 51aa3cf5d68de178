# The right correction of a knocked pole is withdrawn (open)

**Found by** a tester model, on real processes. It predates 99f1ed7: the same 6 of 8 simulated sites fail, at the same times, with that commit and its parent.

**Trigger.** Two poles each see one of two adjacent lanes with independent, free-flowing traffic (15 cars a minute each). Pole 0 also sees seven
parked cars, and is turned by 15°.

**Effect.** Its own view corrects the turn at once. 20 to 40 s later the pole returns to its survey and stays there: about 99% of its parked cars are over
2 m off in complete results, and `status` reports no fault. Real processes: 1 of 4 intersections within 90 s at b11a5cf, and 2 of 4 at 99f1ed7's parent.
Control (the other lane is empty): 0 of 4. Simulator: 5 of 11 sites return to the survey within 70 s, and two more are turned by 85° and 173°.

**Cause** (read, not traced). At its survey, the turned lane crosses the other pole's lane, so cars match by chance. A candidate that returns to the survey
needs no history (`history.needs_history`) and lower log-odds (`candidates.is_candidate_verified`), although the pole's own view showed the move.

**Attempt.** Undoing that commit's correction on the newest samples changed none of the 8 sites, so it was kept. No other fix was attempted, because no time remained for a tester to check a new rule.

**Test.** `test_correction_of_a_turned_pole_is_not_withdrawn_beside_an_adjacent_lane` is expected to fail.
