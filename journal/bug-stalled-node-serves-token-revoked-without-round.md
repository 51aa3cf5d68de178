# A stalled node serves a token that was revoked without a round

**Found by** a tester model, on real processes.

**Symptom.** A node whose supervisor was stopped answered the revoked token with 200, although it reached its peers, and `status` named no problem. The bug came with 1271c4a.

**Cause.** A worker noticed that it was behind only by the access revision, which such a revocation leaves unchanged. A differing checksum of the revocations does not tell which node is behind.

**Fix.** Announcements carry a rank of the revocations, which grows with every merge that adds one. A higher rank proves that the receiver lacks a revocation, and counts as a newer access list. If two sets are incomparable, the healthy node merges both and then has the higher rank. Only announcements of the last 3 s count, so that a node that dies as the only holder of a revocation does not stop the others.

**Cost.** One more field in an announcement of the unreleased peer protocol 3. A node that hosts no replica gets no announcements, so the rule does not cover it; it serves no results.

**Test.** `tests/server/test_stalled_revocations.py`.

**Open.** With this change, `test_revocation_outlives_a_data_directory[False]` failed once on overloaded cores. Both nodes refused the token, but n2 closed the last status request. The logs show that n2 had the revocation and that n1 had not yet recovered its lost revision, for which n2 waits only 2 s. The suspected cause is older than the rank: `has_serving_peer` compares tags that include the checksum of the revocations, so n1 needs a second poll, 3 s later. That cause is not confirmed, but without this change the test failed in the same way in 2 of 2 runs.
