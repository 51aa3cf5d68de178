# A revocation sleeps for minutes after a voter has timed out

**Found by** a tester model, on real processes.

**Symptom.** With one supervisor stopped and another node without its cache directory, `keys revoke-token` printed nothing for over 150 s, and the token stayed valid.

**Cause.** After each of 8 attempts, the proposer slept for up to the whole elapsed time, which included the 20 s timeout of a voter that it had already excluded.

**Fix.** The elapsed time restarts when a voter is excluded, and no pause exceeds 8 s.

**Cost.** Competing commands whose ballots take several seconds each may preempt each other more often. That was not measured.

**Test.** `test_slow_vote_does_not_multiply_the_pauses`.
