# Filling a hole deleted the rows of another sector

A tester model found it in the new hole search. A restore forgets two sectors, and they are added again in the other order, so each gets the other's ID. The archiver then refilled a partly lost minute,
and replaced the rows of the ID's earlier intersections: 13 passages became 9.

**Cause.** A write owned frames, whatever the intersection.

**Fix.** It owns frames only for the intersections in its own coverage. Numbering new sectors from a new start, as for intersections, is not possible, because a sector's ID is also its UDP port.

**Test.** `test_refill_keeps_the_rows_of_other_intersections`.

**Still open.** A query reads only the shard of an intersection's newest description, so its earlier minutes read as unobserved (`counts_in_another_shard`). Reading both shards would count the imported frames twice,
so each frame must be taken from one of them. We made no attempt at that.
