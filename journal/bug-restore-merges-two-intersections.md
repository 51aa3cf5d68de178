# An intersection inherited the ID of one that a restore had forgotten

**Found by** a tester, a model, on real processes (`archive/restore-merges-two-intersections`).

**Symptom.** The archive listed one street's counts under another's name.

**Cause.** Additions continued from the highest ID that the restored site knew.

**Fix.** Each generation [has its own IDs](restore-from-data.md#ids-that-nothing-remembers).

The script was run with the archive's `shard=` paths in its harness.

**Cost.** Additions after a restore have IDs of 7 or 8 digits, and a repeated one needs the column `former_intersection_id`.

**Test.** `test_pole_added_after_a_restore_gets_no_lost_pole_s_key` now also compares the intersections' IDs. The tests of reused IDs force the reuse with that column.
