# `site pull` exited 0 while a majority still served a revoked token

**Found by** a tester, a model, on real processes.

**Symptom.** Only a cut-off node had adopted a revocation. A pull that reached only that node exited 0, and the other two still accepted the token.

**Cause.** The pull waited for a majority only if it had learned of a change from the votes, not if the change was in the configuration that it fetched.

**Fix.** After writing the directory, a pull waits until a majority uses that configuration. Nodes whose data directories are all empty are still sent nothing.

**Cost.** Without a majority, a pull takes 10 s longer and exits 1, even if no change is pending. It still writes the directory.

**Test.** `test_pull_that_reaches_only_the_holder_of_a_revocation_saves_it_and_fails` in `tests/server/test_announced_decisions.py`.
