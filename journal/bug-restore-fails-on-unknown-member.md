# Backups that named a later node could not be restored

**Found by** a tester, a model, on real processes (`restore/restore-fails-on-unknown-member`).

**Symptom.** Every attempt ended with "replicas names unknown node 3", and the site stayed down.

**Cause.** The restore recalled each member of the copies' epoch, also one that the site file had never had.

**Fix.** Such a node counts as removed and destroyed; see [the merge of the epochs](restore-from-data.md).

**Cost.** Results that only that node holds need an import.

**Test.** `test_restore_takes_retention_sectors_and_members_from_the_data` in `tests/server/test_old_site_files.py`.
