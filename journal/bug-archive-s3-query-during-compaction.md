# A query on S3 fails during a merge

**Found by** a tester model, with `formats/s3-query-during-compaction`. `counts` exited with 2 if a minute was deleted between Arrow's HEAD and GET.

**Cause.** Arrow reports that 404 as a plain OSError, and only a missing file made the query list again.

**Fix.** After a failed read, the store looks the object up, and reports it as missing if it is.

**Test.** `test_object_that_is_deleted_while_it_is_read_is_missing` in `tests/archive/test_store.py`.

**Cost.** None.
