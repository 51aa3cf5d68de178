# A returning primary published road users that had left

**Found by** a tester model, on real processes. The primary paused for 0.4 s, and the sector's last road users left while a standby served.
When the primary got the sector back, it listed them again for up to six frames, with scores up to 0.98.

**Cause.** `seed_slots` took an outcome without objects for an abstain, and kept its own slots. The back-off of 5 s is shorter than their timeout of 6 s.

**Fix.** Such an outcome removes the slots, unless they are at most three frames older. **Cost.** None was measured.

**Test.** `test_returning_primary_publishes_no_road_user_that_left_meanwhile`.
