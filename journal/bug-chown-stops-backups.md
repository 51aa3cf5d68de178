# After `chown -R`, a node's backups were refused

**Found by** a tester, a model, on real processes (`restore/chown-stops-backups`).

**Symptom.** Every later run exited 2.

**Cause.** A backup named its source by the change time of the identity file alone.

**Fix.** It also records that file's inode and modification time, and either record suffices. A node rewrites the file of a copy, so a reused inode does not match.

**Cost.** One more small file per sector. A backup has it from its first run with this release.

**Test.** `test_backup_continues_after_chown`.
