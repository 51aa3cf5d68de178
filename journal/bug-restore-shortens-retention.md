# A restore with an old site file deleted unexpired results

**Found by** a tester, a model, on real processes (`restore/restore-shortens-retention`).

**Symptom.** The old file's lower `retention_days` applied unasked, and 314 of 314 backed-up results expired.

**Cause.** The restore's revision exceeds every epoch's, so its period won.

**Fix.** See [the merge of the epochs](restore-from-data.md). The script passes as soon as the command names the period, so a stricter copy without that exit was run too.

**Cost.** A period that was lowered after the backups must be lowered again.

**Test.** `test_restore_takes_retention_sectors_and_members_from_the_data` in `tests/server/test_old_site_files.py`.
