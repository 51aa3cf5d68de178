# A cut-off node that restarts with a slow clock serves expired frames

**Found by** a tester model, on real processes. It is not a regression.

**Symptom.** A frame read HTTP 410 on two nodes, and then 200 on the third, which had restarted with a slow clock and reached no peer.
With a correct clock, that node answered 503.

**Cause.** `Learner.may_have_expired` bounds the peers' expiry by the current frame, even if the clock is not synchronized.

**Fix.** After a start, a replica answers 503 until a confirmed peer has reported what was served, or the clock is confirmed, by the poles or by a running group.

Refusing only if the clock is behind the newest served frame would miss a clock that is slow by less than the time that the node was down, as on a
machine that boots with the time of its shutdown. That node has the same state as one that was down only briefly.

**Cost.** A node that starts without any peer, and without poles that have kept the time, serves no history. Other starts wait for one heartbeat.
`test_lone_replica_serves_no_frame_that_may_have_expired_while_it_was_down` therefore gained a pole, and keeps its assertions.

**Test.** `test_lone_replica_with_a_slow_clock_serves_no_expired_frame` in `tests/replication/test_retention.py`.
