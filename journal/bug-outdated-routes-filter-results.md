# A sector's history omitted a new intersection on a node with an old site file

**Found by** a tester model, which stopped a node's supervisor during `site add-intersections`.

**Symptom.** `export sector:0` wrote 30 of 60 rows and exited 0.

**Cause.** A shard's outcome was filtered by the routes of the node's site file, but a replica follows its group's epochs without that file. The live stream had the same fault.
So did the test of whether a shard has other sectors: after another one had joined, such a node served that one's results too.

**Fix.** Both use the epoch of each frame as well as the routes. An intersection never changes its sector, so the two cannot disagree. Live streams are updated before an epoch's first frame is published.
Answering 503 would have been simpler, but the replica has the right answer.

**Test.** `test_sector_has_the_intersections_of_each_frames_epoch`.
