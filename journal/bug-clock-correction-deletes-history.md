# A restart with corrected clocks deletes the history

**Found by** a tester model, on real processes. It is a regression of ad16da2.

**Symptom.** With a retention of 7 days, all nodes ran for 30 s with clocks 30 days ahead, and then restarted with correct clocks.
A result of one minute ago read HTTP 410 on every node, and its segment was deleted within 15 s.

**Cause.** `ServiceRecord.add_timed_frames` does not bound `timed_range` by the current frame. It extends over the saved frames of the future,
so all members count the false outage towards retention.

**Fix.** [That change](bug-outage-delays-expiry.md) was undone before any release. The cost is that results expire late after a pause again.

**Test.** `test_restart_with_corrected_clocks_expires_no_result` in `tests/replication/test_retention.py`.
