# A stalled node without replicas serves a token that was revoked without a round

**Found by** a tester model, on real processes.

**Symptom.** One voter was down and another had lost its cache directory, so a revocation got no revision. A spare node whose
supervisor was stalled answered the token with HTTP 200 until the stall ended. It has no results, but serves the topology.

**Cause.** The rank of the revocations travels only over the peer links, which such a node lacks. Its polls compare only revisions.

**Fix.** Answers to polls carry the rank in a header. A higher rank in a document that the node has fetched, but not adopted, counts
as a missing revision. That ends with the adoption, or 20 s after the last such poll.

**Cost.** One more response header between nodes.

**Test.** `test_stalled_spare_stops_serving_a_token_that_was_revoked_without_a_round`.
