# A sector that a restore gave up does not start when it is added again

**Found by** a tester model, on real processes.

**Symptom.** The repeated `site add-intersections` failed after 30 s, and all nodes stayed unready until `site restore --without-data`.

**Cause.** The sector got the same ID. Its members' host records named the given-up history, so they refused the permit.

**Fix.** The command that has itself added a sector to a serving site knows that it is new. If all members are still empty after 5 s, it sends the permit of a restore for that sector.
Reserving the ID was rejected, since neither the copies nor the site directory have it.

**Cost.** Such a sector starts 5 s later, and those frames can read as lost.

**Limit.** If that command is interrupted, the sector still needs `site restore --without-data`.

**Test.** `test_sector_that_a_restore_gave_up_can_be_added_again`.
