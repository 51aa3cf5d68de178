# A restore of an emptied sector crashed its replicas

**Found by** a tester, a model, on real processes. It was a regression of [serving during a restore](bug-restore-abstains-until-node-returns.md).

**Symptom.** If the copies predated the removal of a sector's last intersection, its replicas could fail with `IndexError` in a loop, and `site restore` never ended.

**Cause.** `transfer_outcome` gave the empty sector no rows, and then flagged the row of its placeholder intersection, whose pole the copies lacked.

**Fix.** It returns the outcome without rows at once. That has no cost.

**Test.** `test_restore_of_copies_from_before_a_sector_was_extended_and_emptied`.
