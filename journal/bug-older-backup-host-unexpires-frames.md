# Expired frames return with a newer backup (open)

**Found by** a tester model, on real processes.

**Symptom.** After a restore, 100 of 100 frames that had read 410 read 200. The one server that had kept its cache directory had the oldest backup.

**Cause,** from reading the code. `Learner.restore_expiry` caps the host record's expiry at the highest frame of its own backup, and never applies it to its peers' frames.

**Fix.** None has been tried yet.

**Test.** `test_expired_frame_stays_expired_if_the_surviving_host_has_the_older_backup` is expected to fail. It passes with backups of one age.
