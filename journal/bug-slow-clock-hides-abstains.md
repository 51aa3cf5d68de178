# A node with a slow clock called delivered abstains future frames

**Found by** a tester model, on real processes. After a restart with its clock an hour behind, and until it heard a peer, a node answered 200 for a saved result and 404 for a saved abstain.

**Cause.** The rule that [hides a shed frame until its capture](bug-early-abstain-read-from-a-peer.md) trusted a clock that no peer had confirmed.

**Fix.** Until then, an abstain that is over a second ahead shows that the clock is behind, and is served. A nearer one reads 503. It costs nothing.

**Test.** `tests/sector/test_lone_slow_clock.py`.
