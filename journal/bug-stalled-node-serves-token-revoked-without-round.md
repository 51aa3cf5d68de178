# A stalled node serves a token that was revoked without a round

**Found by** a tester model, on real processes.

**Symptom.** A node whose supervisor was stopped answered the revoked token with 200, although it reached its peers, and `status` named no problem. The bug came with 1271c4a.

**Cause.** A worker noticed that it was behind only by the access revision, which such a revocation leaves unchanged. A differing checksum of the revocations does not tell which node is behind.

**Fix.** Announcements carry a rank of the revocations, which grows with every merge that adds one. A higher rank proves that the receiver lacks a revocation, and counts as a newer access list. If two sets are incomparable, the healthy node merges both and then has the higher rank. Only announcements of the last 3 s count, so that a node that dies as the only holder of a revocation does not stop the others.

**Cost.** One more field in an announcement of the unreleased peer protocol 3. A node that hosts no replica gets no announcements, so the rule does not cover it; it serves no results.

**Test.** `tests/server/test_stalled_revocations.py`.

**A related regression** failed `test_revocation_outlives_a_data_directory[False]`. `has_serving_peer` compared tags that include the checksum of the merged
revocations, so a node recovered its lost revision one poll later, after its peer had stopped serving. It now compares the revisions and their checksum only.
Its test is `tests/server/test_configuration_sync.py`.
