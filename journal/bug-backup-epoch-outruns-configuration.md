# A backup that overlaps a site change restores a sector that ignores the next change

**Found by** a tester model, on real processes.

**Symptom.** After a restore with the site directory from before the change, `site add-intersections` exited 0, but the new intersection had no outcome, and `status` found no problem.

**Cause.** A backup copies the configuration before the sectors, so it held an epoch of a later revision. That number was then decided again with other content, and replicas compare only numbers.

**Fix.** `site restore` gives the restored site a revision above that of every copy's epoch, so each sector decides it anew. It sends that revision in one step, since a repetition could not tell equal numbers apart.
Copying the configuration last would not have repaired existing or interrupted backups.

**Cost.** The overlapping change is given up, and the command says so.

**Test.** `test_restore_replaces_an_epoch_that_is_later_than_the_site`.
