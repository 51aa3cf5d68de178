# Replicas serve abstains of a removed intersection, and disagree

**Found by** the model that wrote [the previous fix](bug-replay-of-removed-intersection-never-ends.md), and reproduced on real processes.

**Symptom.** After a sector lost its last intersection, a later frame read 404 on one replica and an abstain on another.
That took a restart, a pause, a partition or three more changes.

**Cause.** An empty sector saved abstains under the removed ID, and the API hid them by the frame's epoch. A replica states no epoch
for the frames before a gap in its stream, and keeps the settings of only three epochs. So the answer depended on the replica's past.

**Fix.** An empty sector saves outcomes without rows, also for outages and overloads. An answer depends only on the stored bytes, and the
filters in the API and in the totals are gone. A served frame has no model hash, because recovery tells served frames from outages by their bytes.

**Rejected.** Hiding frames by their unverified epoch would hide real results that two members delivered while they lacked that epoch.

**Cost.** None at run time. Release 0a1ea26 delivered such abstains, so those that it saved reread as they were delivered, on every replica.
A sector that was already empty at the upgrade kept that release's outage outcome, which was [a bug](bug-upgraded-empty-sector-publishes-abstains.md).

**Tests.** `tests/server/test_placeholders.py`, and `test_frames_of_a_sector_without_intersections_reread_without_results`. The scripted replica of
`tests/client/test_removed_intersections.py` now stores what an empty sector stores, and so publishes frame 110 after the removal; the assertions are unchanged.
