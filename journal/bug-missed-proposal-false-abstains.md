# A primary that missed a proposal publishes false abstains

**Found by** a tester model, on real processes.

**Symptom.** No request of a revocation reached the primary, and the only node that saved it paused after announcing it. In one attempt of six, 1 to 9 frames were saved as `no_evidence` although the pole worked.

**Cause.** A node fetched from one source at a time. The paused one took 2 s to time out, and a retry interval of 2 s followed. The primary dropped its pole keys after 2 s, while the third node had long adopted the change from its vote.

**Fix.** Each source, including the node's own vote, has its own task and retry interval. A transfer takes the node's lease only with its first chunk, and loses it 250 ms after its last.
A node also relays a decision that it lacks at its next check, instead of up to 1 s later.

**Cost.** A node that is behind gets one chunk of at most 16 KiB on every link to a newer peer. With round trips over 250 ms, transfers can overlap.

**Test.** `test_node_that_missed_the_proposal_serves_while_one_source_is_silent`.
