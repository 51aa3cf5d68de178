# The results of a replacement disk were declared lost without a restore

**Found by** a model, in a scripted schedule.

**Symptom.** A replacement disk served with one peer. That peer lost its disk, and the original disk returned on a new machine. After 20 s, the
results in between read as HTTP 410, although nobody had accepted their loss and `status` had never asked for the disks.

**Cause.** No disk or host record knew of the replacement, so only one loss was counted. The poles reported later grants, but that only withheld the outage until the witness timeout.

**Fix.** One lost disk cannot erase both votes of a served frame. If a pole or a member shows that such a frame was served, and one voter is known to be lost,
a round declares it lost only with the permit of `site restore`. Heartbeats carry those frames, and every replica counts them as uncertain.
Rounds continue, so a disk or a witness that returns settles them. No rule for votes changes, so the models do not.

If the poles have rebooted too, the state is that of a power failure with one lost disk, which must end without an administrator. The frames then read as lost until a disk that holds them returns.

**What failed.** The first version made the frames uncertain in `DiskLosses.is_uncertain`. That also stopped the rounds that could find a returned vote, and `status` takes the lowest count of all replicas.

**Cost.** A list, usually empty, in each heartbeat. These frames read as HTTP 503, and block the retirement of a replica, until an administrator acts.

**Test.** `test_results_of_a_replacement_disk_are_not_declared_lost_without_a_restore` in `tests/replication/test_lost_votes.py`.
