# A restart during a restore revived the layout of the copies

**Found by** the model that fixed [the replaced survey](bug-restore-serves-replaced-survey.md), in virtual time. The model that fixed this found the second case.

**Symptom.** Results had the old poses and intersections for a few seconds if all nodes restarted between the permit and the new epoch, or if the owner missed the permit.

**Cause.** Only the processes that received the permit knew of the restore.

**Fix.** The restored target is part of the record of epochs, which reaches the vote log before the confirmation that lets the replica vote. Heartbeats carry its revision,
and a peer whose site file is at least as new marks its own. Both end once all frames of earlier revisions are decided.

A tester model suspected that a later change could still pass for a restore, and it did: a node that had failed during the restore returned beside a new disk and a pending change.
An intersection with a new centre then abstained with `outage` for 29 to 34 frames. A replica now ignores a restore whose epoch precedes its target, and has no such abstain
(`test_node_that_missed_the_end_of_a_restore_costs_a_later_change_no_result`).

Unmarked snapshots resume without a permit. Their nodes are in the state of a power failure during a change, and apply the site file as any change.

**Cost.** One integer in each heartbeat, and one configuration in each checkpoint while a restore is pending. Older logs load.

**Tests.** `test_restart_during_a_restore_revives_no_replaced_survey` and `test_owner_that_misses_the_permit_revives_no_replaced_survey` in `tests/sector/test_restored_sites.py`.
