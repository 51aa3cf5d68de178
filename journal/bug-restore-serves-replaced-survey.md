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

**Later fixes** made the mark [durable](bug-restart-during-restore-revives-layout.md), and limited the abstain to the
[intersections that need it](bug-restore-abstains-until-node-returns.md).

**Test.** `test_restore_publishes_no_result_with_a_replaced_survey` in `tests/sector/test_restored_sites.py`.
