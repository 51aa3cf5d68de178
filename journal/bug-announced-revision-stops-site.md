# A revision that only a failed node announced stops the other nodes

**Found by** a tester model, on real processes. The fix of [revocation-ignored-by-primary](bug-revocation-ignored-by-primary.md) caused it.

**Symptom.** A node lost power 90 ms after it had saved a `keys` change, before the command had reached the others. Both of them then answered every token with 503 and dropped their pole keys until it returned.

**Cause.** The others knew of the revision from an announcement, but could only fetch it from the failed node. A poll that broke after its headers had the same effect.

**Fix.** Announcements and the answers to polls name the configuration's checksum, which shows that it is decided. A node that has accepted the proposal with that checksum adopts it from its own vote.
A quorum has done so, and nodes pass on the checksums that they lack, so a node without the proposal gets it from one that has it.
A timeout for announcements would have been wrong: a command exits 0 once one node has saved its change, so the others would have served a revoked token again.

**Cost.** Two more fields in an announcement of peer protocol 3, and one more response header between nodes. A node that also missed the proposal can answer 503 for a few seconds.

**Test.** `test_revocation_that_only_one_node_saved_is_enforced_and_stops_no_other`.
