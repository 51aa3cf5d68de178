# A cut-off node that restarts with a slow clock serves expired frames

**Found by** a tester model, on real processes. It is not a regression.

**Symptom.** A frame read HTTP 410 on two nodes, and then 200 on the third, which had restarted with a slow clock and reached no peer.
With a correct clock, that node answered 503.

**Cause.** `Learner.may_have_expired` bounds the peers' expiry by the current frame, even if the clock is not synchronized.

**Open.** `tests/known_issues/test_slow_clock_expiry.py` is expected to fail.
