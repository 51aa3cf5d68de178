# After a restore with an old site directory, running poles ignored later replica moves

**Found by** a tester, a model, on real processes.

**Symptom.** A restore took the site from revision 12 to 2. After three `replace-node` commands, every frame abstained until the pole was restarted.

**Cause.** A pole took replicas and bundles only from replies with the highest revision that it had ever seen.

**Fix.** `RevisionFilter` also accepts a lower revision, if one replica states a lower one than it did before, or if all replicas do. Only first
replies to hellos that were sent after the last confirmation count, so delayed or replayed replies cannot lower it. After such a fall,
earlier announcements cannot raise it again. A timeout was rejected on reading: a pole that uploads may send its hellos only to the third
replica, which may be the one that lags.

**Cost.** After a reply with a lower revision, a pole does not skip its next hello slot. The protocol is unchanged. Agents of
earlier releases keep the old rule, and need a restart after such a restore. So does a pole that knows none of the restored replicas.

**Test.** `test_poles_follow_a_move_after_a_restore_has_lowered_the_revision` in `tests/sector/test_restored_sites.py`, and `tests/pole/test_site_revision.py`.
