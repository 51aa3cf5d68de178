# K12: a torn write could destroy acknowledged votes

**Found by** a reviewer model, as an unverified assumption.

**Symptom.** On a simulated disk that destroys every 4 KiB block of an interrupted write, the vote log lost the votes
before that write, and sometimes its checkpoint.

**Cause.** Votes were packed, so each write rewrote the block that held the end of the previous vote.

**Fix.** Each batch is padded to the end of its block, inside its checksum. Checkpoints already went to the other file.
This is storage format 3. Format 2 is read as it is, and 0.2.0 refuses the new headers.

**What stays.** Appends to history files still share a block with earlier records. Tearing it leaves corrupt records,
which are detected and copied from two other disks; unlike a vote, they cannot vanish unnoticed. Padding would multiply the
size of each index. No real machine has lost power in a test.

**Cost.** About 4 KiB more are written for each vote, since the end marker takes its own block. We did not measure the latency again.

**Test.** `test_write_that_destroys_whole_blocks_keeps_the_synced_votes`. The size limit in
`test_outage_of_days_is_filled_in_seconds_and_a_few_kilobytes` now leaves out the padding.
