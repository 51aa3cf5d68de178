# backup refuses a server whose disk is full

**Found by** a tester model as a lead, and reproduced on real nodes with a small file system.

**Symptom.** About a minute after the data volume was full, `backup` exited 2, called the directory rebuilt or restored, and advised a new `--output`.

**Cause.** A replica that cannot write its history evicts its unstored frames, and its manifest stops listing them as decided. The backup
had copied them from the vote log, so the source looked rolled back.

**Fix.** A frame on which the source still has a vote is no sign of a rollback. The command exits 1 while the running node saves nothing, as documented.

**Test.** `test_backup_continues_while_a_full_disk_holds_results_only_as_votes`.
