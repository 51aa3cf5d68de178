# A restore published results with the poses that a survey had replaced

**Found by** a tester, a model, on real processes.

**Symptom.** After a backup, `update-poles` corrected a heading by 45° and the centre by 1 m. After a restore, a waiting
pedestrian was published 11 m from its position in 25 results, without `is_incomplete`.

**Cause.** The sector resumed in the epoch of the copies, and fused with its layout until a new epoch started, 2 to 4 s later.

**Fix.** A replica that gets the restore's permit before its first live decision remembers its target. While an earlier epoch has
another layout, it fuses nothing and proposes the target's outage abstain. No register rule changes: only the proposed outcome does.

Two alternatives were rejected on reading. Fusing with the new poses at once would move the centre before the epoch that tells readers
of it. Deciding the frames as lost would give subscribers no outcome where an abstain is true.

**Cost.** The outage of such a sector ends 2 to 4 s later, for all its intersections. If the epoch also moves a replica and a member
fails in those seconds, the sector abstains until that member returns or is declared destroyed.

**Open.** The mark is in memory. If the nodes restart between the permit and the decision of the epoch, the old layout is used again
until the epoch starts. Unmarked snapshots, which resume without a permit, should behave alike (read, not run). Applying the rule at every start was rejected:
a power failure during a blocked change would then stop all results. `test_restart_during_a_restore_revives_no_replaced_survey` is expected to fail.

**Test.** `test_restore_publishes_no_result_with_a_replaced_survey` in `tests/sector/test_restored_sites.py`.
