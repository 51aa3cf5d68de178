# K13: a replica without vote files rebuilt for days

**Found by** a reviewer model, in this journal.

**Symptom.** After both vote files were deleted, every frame was copied by the worker, at 1 MiB/s on a busy one.

**Cause.** The history process refused a segment whose file existed, since a copy must replace no record.

**Fix.** It verifies such a segment instead, at the rate of a copy. The worker appends the index rows again, because after a failed
fsync they may be only cached, and counts the frames as stored. The frames from the first damaged record of a segment on are copied by messages.

**Cost.** The index files of those segments double, to 230 kB each.

**Test.** `test_replica_that_lost_its_vote_files_keeps_its_segments`.
