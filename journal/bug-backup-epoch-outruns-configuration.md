# A backup that overlaps a site change restores a sector that ignores the next change

**Found by** a tester model, on real processes.

**Symptom.** After a restore with the site directory from before the change, `site add-intersections` exited 0, but the new intersection had no outcome, and `status` found no problem.

**Cause.** A backup copies the configuration before the sectors, so it held an epoch of a later revision. That number was then decided again with other content, and replicas compare only numbers.

**Fix.** `site restore` gives the restored site a revision above that of every copy's epoch, so each sector decides it anew. It sends that revision in one step, since a repetition could not tell equal numbers apart.
Copying the configuration last would not have repaired existing or interrupted backups.

**Cost.** The overlapping change is given up, and the command says so.

The next tester model found three gaps in that fix, on real processes:

- **restore-at-equal-revision-keeps-lost-epoch.** A change before the restore made the numbers equal. The command now fetches each copy's newest epoch, from one more admin endpoint, and compares its content.
- **restore-reuses-given-up-ids.** The next intersection got the ID, the saved results and the pole key of a given-up one. The copies' unknown IDs are now recorded as removed.
  IDs that were issued after all copies, or in a given-up new sector, are still reused. For the former, nothing that the restore reads differs from a site that never had them.
  [Their keys are not](bug-lost-pole-key-reused.md).
- **replay-stops-at-given-up-removal.** A replay took any removal for final. It now ends there only if no later epoch has the intersection.

**Tests.** `test_restore_replaces_an_epoch_that_is_later_than_the_site` and `tests/server/test_given_up_epochs.py`.
