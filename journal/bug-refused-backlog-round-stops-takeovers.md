# A refused round for a backlog stopped takeovers

**Found by** a model that read the code. It was not shown on real processes.

**Cause.** A member leaves all frames to a peer's round for a backlog, for up to 2 s. It did so even if it had refused that round, as it does when the sender has other epochs. With the owner dead, a frame then took 398 ms in virtual time.

**Fix.** Only a round for which the member has voted counts. **Cost.** None was measured.

**Test.** `test_backlog_round_that_no_peer_accepts_stops_no_takeover`.
