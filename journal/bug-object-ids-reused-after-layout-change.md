# After a sector gained an intersection, each failover reused object IDs

**Found by** a tester model, on real processes. Three cyclists got the IDs of three cars that had passed before the failover.

**Cause.** The ID counter is at least the frame times eight IDs per intersection, modulo 2³², so another count of intersections moves it arbitrarily.
In half of the cases the published IDs then led it, and `seed_slots` followed them. The counter no longer advanced with the frame, so each new owner
restarted just above the IDs of one result.

**Fix.** `seed_slots` follows only a lead below 2²⁴, which births can cause. Seeded objects keep their IDs.

**What remains.** The change still moves the counter to an arbitrary number, so it reaches the IDs of earlier days sooner than a whole wrap would.
In one change of 256 the lead is below that limit, and the bug lasts until the counter has caught up: at most 2.3 hours with 25 intersections, or 58 with one.

[A later design](object-ids.md) removed both.
