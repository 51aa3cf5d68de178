# The newest expired frame reads 200 on a node that has yet to learn a decision

**Found by** a developer model in virtual time, while testing [backward steps](bug-backward-step-revives-expired-frames.md). It needs no fault, and was a [recorded limit](bug-expired-frame-served-after-pause.md).

**Symptom.** A frame reads 410 on one node, and a few milliseconds later 200 on another.

**Cause.** Each decision expires one frame, and the replicas learn it at different times.

**Open** (`expiry_boundary`). The replicas disagree until the decision arrives or is overdue, which takes at most 300 ms.

**What failed.** We delayed the 410 for the three newest expired frames by 300 ms. That passed the test and all of `tests/replication`.
On real processes, a script that steps past each 410 to find the oldest frame never finished, because three more frames expired during each such answer. We undid it.
Delaying the 200 instead was not tried, since a replay of all saved frames would follow the expiry in the same way.

**Test.** `tests/known_issues/test_expiry_boundary.py`.
