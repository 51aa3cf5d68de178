# Filling a hole deleted the rows of another sector

A tester model found it in the new hole search. A restore forgets two sectors, and they are added again in the other order, so each gets the other's ID. The archiver then refilled a partly lost minute,
and replaced the rows of the ID's earlier intersections: 13 passages became 9.

**Cause.** A write owned frames, whatever the intersection.

**Fix.** It owns frames only for the intersections in its own coverage. Numbering new sectors from a new start, as for intersections, is not possible, because a sector's ID is also its UDP port.

**Test.** `test_refill_keeps_the_rows_of_other_intersections`.

## Queries lost the earlier shard

A query read only the shard of an intersection's newest description, so its earlier minutes read as unobserved. Reading both would count the imported frames twice.
The catalog now keeps all shards of an intersection, and takes each frame from the earliest that has a result for it. That one saw the frames before the import's edge.
A quarter hour or a day with such duplicates is summed again from its passages and episodes. An archive without moved intersections reads the same files as before.

Moving the rows in the archiver was rejected: it rewrites the only copy of years of files. The files still have the imported frames in both shards, which SQL must allow for.

**Tests.** `test_intersection_keeps_its_counts_in_another_shard`, and `test_frames_in_two_shards_count_once`, which compares every query with an archive of one shard.
