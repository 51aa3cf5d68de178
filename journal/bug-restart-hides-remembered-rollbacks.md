# One more restart hides a rollback from the member that remembers it

**Found by** a tester model, on real processes. The [earlier fix](bug-peers-forget-rolled-back-writes.md) was incomplete.

**Symptom.** Two members return to unmarked snapshots while the third is down, and the poles restart. The two serve, and one restarts again.
Once the third is back, delivered results reread as `outage`. Without that restart, they read as lost.

**Cause.** The third member compared the frame that it remembered only with the disk of each peer's latest start. By then, that disk held newer frames.

**Fix.** The manifest keeps the gap of every start: from the newest served frame on the disk to the start itself. A remembered frame in any gap proves a rollback.
A gap stays open until the clock is synchronized, so a restart before that merges it with the next. An earlier run's gap is dropped once all frames up to its end are decided.

An intact disk cannot be accused. A replica reports a frame only from a durable manifest whose gaps exclude it. The current gap only shrinks, and later ones begin after that frame.

**Not chosen.** Looking for the frame in the peer's served frames. Replicas merge those, so the evidence would vanish with the first heartbeat, even a third party's.

**Cost.** 18 bytes for each gap in manifests and heartbeats, normally one. No fence, quorum or confirmation changes, and neither do the Spin models.

**Test.** `test_later_restarts_hide_no_rollback_from_the_member_that_remembers_it` in `tests/replication/test_lost_votes.py`.
