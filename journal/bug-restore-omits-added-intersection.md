# After a restore, an intersection that was added since the backup had frames without an outcome

**Found by** a tester, a model, on real processes.

**Symptom.** After the lost range, 27 to 39 frames of that intersection read as HTTP 404. `export` neither wrote nor listed them.

**Cause.** The outage abstains and the first live frames had the layout of the copies' epoch.

**Fix.** That of [the replaced survey](bug-restore-serves-replaced-survey.md), with its cost and its open case. In addition, the rounds that fill
the frames between the nodes' start and the permit use the target's outage abstain. History that is recovered without a manifest counts as
unserved if it has the outage abstain of any known epoch, so these frames do not advance the expiry.

**Test.** `test_restore_leaves_no_frame_of_an_added_intersection_without_an_outcome` in `tests/sector/test_restored_sites.py`.
