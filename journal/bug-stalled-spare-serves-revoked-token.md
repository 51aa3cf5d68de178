# A stalled node without replicas serves a token that was revoked without a round

**Found by** a tester model, on real processes.

**Symptom.** One voter was down and another had lost its cache directory, so a revocation got no revision. A spare node whose
supervisor was stalled answered the token with HTTP 200 until the stall ended. It has no results, but serves the topology.

**Cause.** The rank of the revocations travels only over the peer links, which such a node lacks. Its polls compare only revisions.

**Open.** No fix has been attempted. A candidate is to send the rank in a header of the answers to polls.

**Test.** `tests/known_issues/test_stalled_spare.py`, an expected failure.
