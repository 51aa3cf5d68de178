# A limited token reads another intersection that gets a forgotten ID

**Found by** a tester model, on real processes.

**Symptom.** An intersection and its token were added after the backups. A restore forgot the intersection, and a second one took over
the later `access.json`. The next new intersection got the same ID, and the token read its results.

**Cause.** A token's scope holds only IDs, and the access list and the site can come from different lines of changes.

**Fix.** A change that adds an intersection first removes its ID from every token, and revokes a token that has no other. For the opposite
order, a restore that takes over a given-up access list revokes those of its additional limited tokens that name an intersection added since `init`.
Both commands name the tokens.

**Cost.** Such a token must be created again even if its ID still means the same intersection, since nothing records which one it meant.

**Open.** The second restore recognizes an added intersection by its poles. It misses one whose poles were all moved there from intersections of `init`
(`test_limited_token_reads_no_new_intersection_with_only_moved_poles`, an expected failure, found by the fixing model),
and [revokes too much](bug-added-pole-revokes-limited-token.md) where a pole was added.

**Tests.** `test_limited_token_reads_no_intersection_that_reuses_its_id` in `tests/server/test_reused_ids.py`.
