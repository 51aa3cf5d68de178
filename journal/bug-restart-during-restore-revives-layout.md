# A restart during a restore revived the layout of the copies

**Found by** the model that fixed [the replaced survey](bug-restore-serves-replaced-survey.md), in virtual time. The model that fixed this found the second case.

**Symptom.** Results had the old poses and intersections for a few seconds if all nodes restarted between the permit and the new epoch, or if the owner missed the permit.

**Cause.** Only the processes that received the permit knew of the restore.

**Fix.** The restored target is part of the record of epochs, which reaches the vote log before the confirmation that lets the replica vote. Heartbeats carry its revision,
and a peer whose site file is at least as new marks its own. Both end once all frames of earlier revisions are decided, so a later change is not taken for a restore.

Unmarked snapshots resume without a permit. Their nodes are in the state of a power failure during a change, and apply the site file as any change.

**Cost.** One integer in each heartbeat, and one configuration in each checkpoint while a restore is pending. Older logs load.

**Tests.** `test_restart_during_a_restore_revives_no_replaced_survey` and `test_owner_that_misses_the_permit_revives_no_replaced_survey` in `tests/sector/test_restored_sites.py`.
