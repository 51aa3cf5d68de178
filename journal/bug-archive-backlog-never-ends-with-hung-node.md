# An archiver behind the expiry never overtakes it

**Found by** a tester model, with `archive/backlog-never-ends-with-hung-node`. With one node paused, it recorded 600 of 600 servable results as expired, each just after the nodes had deleted it.

**Cause.** The reader continued exactly at the end of an expired gap. If one round over the replicas takes longer than a step of the expiry, that frame has expired too. Slow nodes do the same without any fault.

**Fix.** Once two replicas call a frame expired, the reader skips a replica whose last request has failed. After an expired gap, the rest of the minute is read newest first, so only the last request races with the expiry. Jumping ahead by a margin was rejected: it would call frames expired that are not.

**Test.** `test_replica_that_has_failed_is_not_asked_for_each_expired_frame` and `test_expiry_that_outruns_each_request_takes_only_its_own_frames` in `tests/archive/test_follower.py`.

**Cost.** A hung replica still costs a timeout of 3 s a minute for the history, and one for the map.
