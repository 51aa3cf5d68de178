# A full backup disk stayed full, and `status` omitted corrupt records

**Found by** a tester model, as leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Once `backup` had failed for lack of space, every later run failed too, although results had expired. | A run first stored the results that the failed one had left in its vote log, and deleted expired segments only afterwards. | If space is short, it deletes them and tries again. | `test_full_backup_disk_is_freed_of_expired_results` |
| Only `/metrics` showed that a disk corrupts records. | `status` did not read the counter. | It prints a note. The exit status stays 0, because the records are repaired. | `test_corrupt_records_are_noted` |

**Cost.** None.
