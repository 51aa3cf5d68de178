# A new intersection's history holds the results of a forgotten one

**Found by** a tester model, on real processes.

**Symptom.** A restore with an old site directory forgot an intersection, and a new one got its ID. After an original volume had returned,
reads of the new intersection's earlier frames returned the results of the forgotten one.

**Cause.** The returning disk replaces the lost frames with their outcomes, and a read selects the row by ID alone.

**Open.** The same read is right if the forgotten intersection was added again, or if the site directory had it. Three fixes were prototyped and run
on real processes, and none was kept. The first two changed only the read of a single result.

1. *Return no row if the frame's epoch lacks the ID.* No effect: all nodes still answered 200. The returning disk also brings back the given-up
   epochs, so the frame's epoch has the ID.
2. *Compare the name in the frame's epoch with the current one.* All nodes answered 404 for the tested frame. But only the three newest epochs keep
   their payload, which holds the names. The restore and the addition take two, so the epoch that added the forgotten intersection had already lost
   it, and one more change would drop the last. A complete fix must change which payloads the replicas store and exchange, and also filter histories,
   replays and packed outcomes. That was too large a change of the core to make without a review.
3. *Derive the ID of an added intersection from a hash of its name.* It passed both cases: the new intersection got another ID and read 404, and the one
   that was added again got its old ID and its results. But every addition, also on a site that is never restored, then gets an ID such as 5027667
   instead of the next one. Both existing tests that were run with it failed, because they expect the next ID. It also gives an intersection that an
   earlier release added another ID when it is added again, and refuses the name of a removed one. It is the most promising of the three, but changes
   the IDs that operators and subscribers use.

**Test.** `tests/known_issues/test_reused_intersection_ids.py`, an expected failure.
