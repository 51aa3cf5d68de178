# Two nodes with a damaged configuration.json accept a revoked token

**Found by** a tester model, as a lead that the test below confirms.

**Symptom.** With two damaged files, no copy in the cache directories and the third node down, a revoked token worked until `site pull`.

**Cause.** Each node started from its installed files and waited for any peer's configuration. The other's installed files satisfied that wait.

**Fix.** Such a node gives its peers no configuration, over the API or the peer links. One with a cached copy does so once it has recovered that copy.

**Cost.** Those nodes serve nothing until the third returns, or until `site pull`.

**Test.** `test_two_damaged_files_bring_back_no_revoked_token`.
