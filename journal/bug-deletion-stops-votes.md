# Lowering the retention period stopped all replicas

**Found by** a tester model: `limits/lower-retention-stops-site`.

**Symptom.** 49 s after a change from 30 to 23 days, all three replicas stopped voting for 34 s.

**Cause.** One request deleted all 1,477 expired segments, in the lane that writes history. A replica stops voting at 512 unstored frames, and all three expire together.

**Fix.** A request deletes at most eight files, and the replica asks for the next batch when it completes, so a history write waits for one batch. The batches share one listing of the directory.
A lane of its own would need a fourth thread per replica, and locks against a write to a segment that has just expired.

**The lane's other requests** were read for the same mistake. A copy writes at most 512 KiB, an installation renames one segment, and the repair of an unreadable block rewrites one. Each has one request in flight.
Scrubs and segment copies run in the history process, and the files of departed replicas are deleted outside the lanes.

**Cost.** At most 80 files a second are deleted, since a completion waits for the replica's next input.

**Test.** `test_slow_deletion_of_many_segments_delays_no_result`.
The script now has 0 of 1,000 frames without a result, against about 350.
