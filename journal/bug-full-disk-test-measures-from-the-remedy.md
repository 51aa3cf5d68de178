# The full-disk test measured retention from the wrong moment

**Found by** a developer (a model), in a test run under heavy load. The fault was in the test.

**How it showed.** `test_runbook_remedy_works_when_all_disks_are_full` got HTTP 410 for a result 9.6 s
after it started `site apply --yes`, and required over 13 s.

**Cause.** The test assumed that no frame is served before that command. Its earlier `keys revoke-pole`
deletes each node's `reserve`, as documented, which on a 32 MiB disk frees the whole headroom of 1.6 MiB.
After a failed write, a replica also recreates its vote files, which frees up to 0.7 MiB more. Two replicas then have
room for history, and resume. Those frames rightly count towards retention, and slow commands
add more of them. Nothing expired early: the first 410 came after 151 served frames, with a period of 150.

**Fix.** The test counts the served frames in a replay, and polls five results from before the
commands and three from after them until they expire. Each 410 needs 150 served frames after its frame, where 13 s allowed 130.
The first read after the remedy may now answer 503, as a lagging replica does, but only within 30 frames of the expiry.

**Test.** It passes with delays before the commands that fail the old version. It fails if results
expire 10 frames early, or if outages count as served.

**Cost.** The test waits about 15 s longer, for the expiry.

**Limit.** An `overload` abstain that was saved afterwards looks like a served one, so the test counts it.
On an overloaded machine that can hide a counted outage, but it cannot fail a correct system.
