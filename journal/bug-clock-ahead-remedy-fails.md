# clock-ahead-remedy-fails, operator-restore-on-mount-point, deleted-sector-directory-never-rebuilt

**Found by** tester models, who followed the manual's restore steps.

**Symptom.** After a start with all clocks a day ahead, restoring one server after another left the site
down, and so did every later restore.

**Cause.** The first restored node was confirmed by its unrestored peers, above their frames of the future.
Every vote log and host record kept that confirmation, and every fence covered it.

**Fix.** `site restore` sends the time of the administrator's machine. A replica discards the confirmations that
are over 10 s ahead of both that time and its group's, once no member holds a frame of the future. It then
takes a new confirmation and a new fence, as after a start. This is the one case in which a host record
forgets. `status` names the condition, and the manual stops all nodes first.

Ignoring such confirmations without an administrator is unsafe: after a restart with slow clocks, they are what
keeps served frames from being decided again. `losses.pml` has no time beyond its one frame, so it is unchanged.

The same steps failed where the data directory is a mount point; they now work on its content. A replica whose
directory or `identity` is deleted while it runs now creates it again.

**Cost.** The permit has a new field, so `site restore` needs nodes of this release. The frames that were
delivered under future numbers are lost by this remedy, and those numbers are served again, as before.

**Test.** `test_backups_that_are_installed_in_turn_undo_a_start_with_clocks_ahead` in
`tests/replication/test_clock_steps.py`, and `tests/replication/test_replica_directory.py`.
